// The breakdown of a sort: the timeline of its workers, and the rows of its tables.
import {createSvgElement, formatDuration, formatPercent} from './charts.js';
import {updateChildren} from './dom.js';

const MAX_LABELED_WORKER_COUNT = 32;
const LABELED_ROW_HEIGHT = 16;
const DENSE_HEIGHT = 400;
const MAX_LABEL_LENGTH = 12;
const [TOP_MARGIN, BOTTOM_MARGIN] = [20, 24];
// Smaller shares would be shown as 0%.
const MIN_SHOWN_SHARE = 0.005;

// Returns the intervals of one WorkerTimeline, as {name, start, end}.
function listIntervals(round, timeline) {
  const intervals = [];
  let start = round.start_seconds;
  for (const [index, {name}] of round.phases.entries()) {
    const endMs = timeline.end_ms[index];
    const end = endMs === 0 ? round.resumed_seconds : (endMs ?? timeline.left_ms) / 1000 || round.end_seconds;
    // Of a phase that was under way at a failover, only the end is known.
    if (start < round.resumed_seconds) {
      intervals.push({name: 'unmeasured', start, end: round.resumed_seconds});
      start = round.resumed_seconds;
    }
    if (endMs !== 0) intervals.push({name, start, end});
    if (endMs === undefined) break;
    start = end;
  }
  return intervals;
}

// Few workers are in the order of their names. Many are in the order in which they ended the scan of the longest round,
// so that its spread becomes a curve.
function listWorkers(rounds) {
  const names = [...new Set(rounds.flatMap((round) => round.timelines.map((timeline) => timeline.worker)))];
  names.sort(new Intl.Collator('en', {numeric: true}).compare);
  if (names.length <= MAX_LABELED_WORKER_COUNT) return names;
  const getDuration = (round) => round.end_seconds - round.start_seconds;
  const findScan = (round) => round.phases.findIndex((phase) => phase.name === 'scan');
  const [longest] = rounds.filter((round) => findScan(round) >= 0)
    .sort((first, second) => getDuration(second) - getDuration(first));
  if (!longest) return names;
  const index = findScan(longest);
  const ends = new Map(longest.timelines.map((timeline) => [timeline.worker, timeline.end_ms[index]]));
  const getEnd = (name) => ends.get(name) ?? Number.MAX_SAFE_INTEGER;
  return names.sort((first, second) => getEnd(first) - getEnd(second));
}

function formatCause(tailWorker) {
  return tailWorker.cause.replace('_', ' ');
}

// Maps times and workers to pixels.
class TimelineLayout {
  constructor(svg, job) {
    this.workers = listWorkers(job.breakdown.rounds);
    this.rowIndexes = new Map(this.workers.map((name, index) => [name, index]));
    this.isLabeled = this.workers.length <= MAX_LABELED_WORKER_COUNT;
    this.rowHeight = this.isLabeled ? LABELED_ROW_HEIGHT : DENSE_HEIGHT / this.workers.length;
    this.left = this.isLabeled ? 92 : 24;
    this.right = svg.clientWidth - 28;
    this.bottom = TOP_MARGIN + this.rowHeight * this.workers.length;
    this.start = job.breakdown.queued_seconds;
    this.duration = Math.max(job.elapsed_seconds - this.start, 0.001);
  }

  getX(seconds) {
    return this.left + ((this.right - this.left) * (seconds - this.start)) / this.duration;
  }

  getY(worker) {
    return TOP_MARGIN + this.rowHeight * this.rowIndexes.get(worker);
  }
}

// A band behind the rows, with its label above them if that fits.
function createBand(layout, className, label, start, end) {
  const [x, width] = [layout.getX(start), layout.getX(end) - layout.getX(start)];
  const band = createSvgElement('rect', {class: className, x, y: TOP_MARGIN, width, height: layout.bottom - TOP_MARGIN});
  band.append(createSvgElement('title', {}, label));
  return [band, ...(width > 7 * label.length ? [createSvgElement('text', {x: x + 2, y: TOP_MARGIN - 6}, label)] : [])];
}

// One path for each phase keeps the document small with 1,000 workers.
function createPhasePaths(layout, round) {
  const outlines = new Map();
  const height = layout.isLabeled ? layout.rowHeight - 3 : layout.rowHeight;
  for (const timeline of round.timelines) {
    for (const {name, start, end} of listIntervals(round, timeline)) {
      const [left, right] = [start, end].map((seconds) => layout.getX(seconds).toFixed(1));
      const outline = `M${left} ${layout.getY(timeline.worker).toFixed(2)}H${right}v${height.toFixed(2)}H${left}z`;
      outlines.set(name, (outlines.get(name) ?? '') + outline);
    }
  }
  return [...outlines].map(([name, outline]) => createSvgElement('path', {class: `${name} ${round.outcome}-round`, d: outline}));
}

function createTailWorkerMarkers(layout, round) {
  return round.phases.flatMap((phase, index) => phase.tail_workers.flatMap((tailWorker) => {
    const timeline = round.timelines.find(({worker}) => worker === tailWorker.worker);
    if (!timeline) return [];
    const seconds = (timeline.end_ms[index] || timeline.left_ms) / 1000 || round.end_seconds;
    const y = layout.getY(tailWorker.worker) + (layout.isLabeled ? layout.rowHeight - 3 : layout.rowHeight) / 2;
    const marker = createSvgElement('circle', {class: tailWorker.cause, cx: layout.getX(seconds), cy: y, r: 4});
    const title = `${tailWorker.worker}, ${formatCause(tailWorker)}: ${tailWorker.evidence}`;
    marker.append(createSvgElement('title', {}, title));
    return [marker];
  }));
}

function createAxes(layout, limitSeconds) {
  const ratios = layout.right - layout.left < 320 ? [0, 0.5, 1] : [0, 0.25, 0.5, 0.75, 1];
  const elements = ratios.map((ratio) => layout.start + ratio * layout.duration).map((seconds) => createSvgElement(
    'text', {x: layout.getX(seconds), y: layout.bottom + 18, 'text-anchor': 'middle'}, formatDuration(seconds)));
  for (const name of layout.isLabeled ? layout.workers : []) {
    const label = name.length > MAX_LABEL_LENGTH ? `…${name.slice(1 - MAX_LABEL_LENGTH)}` : name;
    elements.push(createSvgElement('text', {x: layout.left - 6, y: layout.getY(name) + 11, 'text-anchor': 'end'}, label));
  }
  if (limitSeconds > 0 && limitSeconds < layout.duration) {
    const x = layout.getX(layout.start + limitSeconds);
    elements.push(createSvgElement('line', {class: 'limit', x1: x, x2: x, y1: TOP_MARGIN - 3, y2: layout.bottom + 3}));
  }
  return elements;
}

// Draws one row for each worker of `job`, which has a breakdown. One unit of `svg` is one pixel. Returns a function
// that gives the name of the worker at a distance from the top of `svg`, or undefined.
export function drawTimeline(svg, job) {
  const {rounds, before_commit_seconds: commitSeconds, limit_seconds: limitSeconds} = job.breakdown;
  const layout = new TimelineLayout(svg, job);
  svg.style.height = `${layout.bottom + BOTTOM_MARGIN}px`;
  const getLabel = (round) =>
    [`round ${round.number}`, round.kind, round.outcome].filter((word) => !['direct', 'complete'].includes(word)).join(', ');
  updateChildren(svg,
    ...rounds.flatMap((round) => createBand(layout, 'round', getLabel(round), round.start_seconds, round.end_seconds)),
    ...createBand(layout, 'commit', 'commit', job.elapsed_seconds - commitSeconds, job.elapsed_seconds),
    ...rounds.flatMap((round) => createPhasePaths(layout, round)),
    ...createAxes(layout, limitSeconds),
    ...rounds.flatMap((round) => createTailWorkerMarkers(layout, round)));
  return (y) => layout.workers[Math.floor((y - TOP_MARGIN) / layout.rowHeight)];
}

// Returns a line for each round of `worker`, with the times at which it ended the phases.
export function describeWorkerTimeline(breakdown, worker) {
  return breakdown.rounds.flatMap((round) => round.timelines.filter((timeline) => timeline.worker === worker).map(
    (timeline) => `${worker} in round ${round.number}: ` + listIntervals(round, timeline).map(
      ({name, end}) => `${name} to ${formatDuration(end)}`).join(', ') + (timeline.left_ms ? ', then it left' : ''),
  )).join('\n');
}

export function listBreakdownFacts(job) {
  const {breakdown} = job;
  const limit = breakdown.limits.find(({seconds}) => seconds === breakdown.limit_seconds);
  const formatPositive = (seconds) => seconds >= 0.05 && formatDuration(seconds);
  const factors = breakdown.bytes_per_input_byte;
  return {
    'Limit': limit ? `${formatDuration(limit.seconds)} (${limit.resource})` : 'unknown',
    'Time': limit && job.state === 'succeeded' && `${(job.elapsed_seconds / limit.seconds).toFixed(2)} × the limit`,
    'Tails': formatPositive(breakdown.tail_seconds),
    'Discarded rounds': formatPositive(breakdown.discarded_round_seconds),
    'Between rounds': formatPositive(breakdown.between_rounds_seconds),
    'Before the commit': formatPositive(breakdown.before_commit_seconds),
    'Bytes per input byte': `disks ${(factors.disk_read + factors.disk_written).toFixed(2)}, links ${factors.links.toFixed(2)}`,
    'Incomplete': breakdown.is_incomplete && 'the leader has changed',
  };
}

export const PHASE_HEADINGS =
  ['Phase', 'First', 'Half', '90%', 'All', 'CPU', 'Disks', 'Links', 'Uplinks', 'Waiting', 'For'];

export function listPhaseRows(breakdown) {
  const formatOptional = (format) => (value) => (value === undefined ? '' : format(value));
  const describeWaits = (waits) => Object.entries(waits).filter(([, share]) => share >= MIN_SHOWN_SHARE)
    .sort((first, second) => second[1] - first[1]).map(([cause, share]) => `${cause} ${formatPercent(share)}`).join(', ');
  return breakdown.rounds.flatMap((round) => round.phases.map(({shares = {}, ...phase}) => [
    `${round.number} ${phase.name}`,
    ...[phase.first_seconds, phase.half_seconds, phase.ninety_percent_seconds, phase.all_seconds]
      .map(formatOptional(formatDuration)),
    ...[shares.cpu, shares.disks, shares.links, shares.uplinks, shares.waiting].map(formatOptional(formatPercent)),
    describeWaits(shares.waiting_for ?? {})]));
}

// Returns [phase, worker, lag, cause, evidence] for each tail worker.
export function listTailWorkerRows(breakdown) {
  return breakdown.rounds.flatMap((round) => round.phases.flatMap((phase) => phase.tail_workers.map((tailWorker) => [
    `${round.number} ${phase.name}`, tailWorker.worker,
    tailWorker.lag_seconds > 0 ? formatDuration(tailWorker.lag_seconds) : '',
    formatCause(tailWorker), tailWorker.evidence])));
}
