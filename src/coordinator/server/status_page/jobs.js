// Describes a JobStatus, and compares it with earlier ones.
import {formatDuration, formatSize} from './charts.js';
import {createElement} from './dom.js';

const MAX_EARLIER_JOB_COUNT = 7;
// A phase that takes less of each compared job gets no column.
const MIN_PHASE_FRACTION = 0.01;
const AUTOMATIC_PRIORITY = -(2 ** 31);
// The phases of all kinds of jobs, as they follow each other.
const PHASE_ORDER = [
  'disks', 'links', 'list', 'compare', 'upload', 'scan', 'scan_input', 'check',
  'inspect', 'prepare', 'write', 'publish', 'complete', 'sample', 'exchange', 'merge', 'sync',
  'waiting_for_input', 'recovery_sample', 'recovery_exchange', 'recovery_merge', 'recovery_sync',
  'waiting_to_encode', 'replicate', 'encode', 'commit',
];

// Names one attempt. All attempts of a job, and the jobs of other clients, can have the same ID.
export const getJobReference = (job) => `${job.owner}~${job.job_id}~${job.attempt}`;

export const isUnfinished = (job) => job.state === 'queued' || job.state === 'running';
export const isAutomatic = (job) => job.kind === 'repair' && job.request.priority === AUTOMATIC_PRIORITY;

export function describeDatasets(job) {
  const request = job.request?.[job.kind] ?? {};
  if (job.kind !== 'sort') return request.name ?? '';
  return `${request.inputs?.join(', ') || request.input} → ${request.output}`;
}

export function describeSize(job) {
  const bytes = job.record_count * job.record_size;
  return bytes > 0 ? formatSize(bytes) : '';
}

export function describeRemainingTime(job) {
  if (!isUnfinished(job)) return '';
  if (job.remaining_seconds === 0) return 'unknown';
  return `in ${job.remaining_is_lower_bound ? 'at least ' : ''}${formatDuration(job.remaining_seconds)}`;
}

function describeDeadlineOutcome(job) {
  const lateness = formatDuration(job.lateness_seconds);
  if (!isUnfinished(job)) {
    if (job.lateness_seconds > 0) return `missed by ${lateness}`;
    return job.state === 'succeeded' ? 'met' : 'not met';
  }
  if (job.deadline_at_risk) return job.lateness_seconds > 0 ? `at risk, ${lateness} late` : 'at risk';
  if (job.remaining_is_lower_bound) return 'slack unknown';
  return `${formatDuration(job.request.deadline_seconds - job.elapsed_seconds - job.remaining_seconds)} of slack`;
}

export function describeDeadline(job) {
  const deadline = job.request?.deadline_seconds;
  if (!deadline) return '';
  const text = `${formatDuration(deadline)}, ${describeDeadlineOutcome(job)}`;
  return job.deadline_at_risk ? createElement('span', 'failed', text) : text;
}

export function describeSlowdown(slowdown) {
  return `${slowdown.resource}: ${slowdown.description}, ` +
    `from ${formatDuration(slowdown.start_seconds)} to ${formatDuration(slowdown.end_seconds)}, ` +
    `mean ${formatSize(slowdown.mean_bytes_per_second)}/s`;
}

function sortPhases(names, kind) {
  const order = ['queued', kind, ...PHASE_ORDER];
  // An unlisted phase precedes the last one.
  const getIndex = (name) => (order.includes(name) ? order.indexOf(name) : order.length - 1.5);
  return [...names].sort((first, second) => getIndex(first) - getIndex(second));
}

export function describePhases(job) {
  return sortPhases(Object.keys(job.phases), job.kind)
    .map((name) => `${name} ${formatDuration(job.phases[name])}`).join(', ');
}

// Returns the latest successful jobs before `job`, newest first, whose ID or datasets differ from its only in numbers.
export function listEarlierJobs(job, jobs) {
  const removeNumbers = (text) => text.replace(/[\d._:-]+/g, '');
  const isSimilar = (first, second) => first !== '' && removeNumbers(first) === removeNumbers(second);
  return jobs.slice(0, jobs.findIndex((other) => getJobReference(other) === getJobReference(job)))
    .filter((other) => !other.is_unchanged)
    .filter((other) => other.kind === job.kind && other.state === 'succeeded' &&
      (isSimilar(job.job_id, other.job_id) || isSimilar(describeDatasets(job), describeDatasets(other))))
    .slice(-MAX_EARLIER_JOB_COUNT).reverse();
}

// Returns the prediction of `job` in the shape of a job's times.
export function getPredictedTimes(job) {
  const phases = Object.fromEntries(job.prediction.phases.map((phase) => [phase.name, phase.seconds]));
  return {phases, elapsed_seconds: job.prediction.seconds};
}

export function listSignificantPhases(jobs, kind) {
  const names = jobs.flatMap((job) =>
    Object.keys(job.phases).filter((name) => job.phases[name] >= MIN_PHASE_FRACTION * job.elapsed_seconds));
  return sortPhases(new Set(names), kind);
}
