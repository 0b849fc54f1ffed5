// Polls the API and fills the page. The URL fragment may hold token=TOKEN, which is removed at once, and job=ID.
import {
  describeWorkerTimeline, drawTimeline, listBreakdownFacts, listTailWorkerRows, listPhaseRows, PHASE_HEADINGS,
} from './breakdown.js';
import {
  describeDiskSpace, describeNode, drawHeatMap, drawUtilization, formatDuration, formatPercent, formatSize,
} from './charts.js';
import {createElement, setKey, updateChildren} from './dom.js';
import {
  describeDatasets, describeDeadline, describePhases, describeRemainingTime, describeSize, describeSlowdown,
  getJobReference, getPredictedTimes, isAutomatic, isUnfinished, listEarlierJobs, listSignificantPhases,
} from './jobs.js';

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_HISTORY_ROW_COUNT = 200;
// Anything else could not be sent in a header.
const TOKEN_PATTERN = /^[!-~]{1,1024}$/;

const getElement = (id) => document.getElementById(id);
const setContent = (id, ...children) => updateChildren(getElement(id), ...children);
const formatTime = (unixMs) => new Date(unixMs).toLocaleString([], {dateStyle: 'short', timeStyle: 'short'});
const createBadge = (state) => createElement('b', state, state);
const createName = (name) => createElement('span', 'name', name);

const emptyDashboard = getElement('dashboard').cloneNode(true);
let nodes = [];
let coordinatorAddresses = [];
let shownJob = null;
let selectedNodeName = null;
let selectedTimelineWorker = null;
let findTimelineWorker = null;
let latestRefreshId = 0;
let refreshTimer = 0;

async function fetchDocument(path) {
  const response = await fetch(path, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem('token')}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), {status: response.status});
  return body;
}

// The text of its first cell identifies a row.
function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => {
    const row = createElement('tr', '', ...cells.map((cell) => createElement(tag, '', cell)));
    headings.forEach((heading, index) => row.children[index].setAttribute('data-heading', heading));
    return setKey(row, row.firstChild.textContent);
  };
  setContent(id, ...(rows.length > 0 ?
    [createRow('th', headings), ...rows.map((row) => createRow('td', row))] :
    [createElement('tr', 'empty', createElement('td', '', 'None'))]));
}

function createJobLink(job) {
  const link = createElement('a', 'name', job.job_id);
  link.href = `#${new URLSearchParams({job: getJobReference(job)})}`;
  return link;
}

function showChart() {
  const samples = shownJob?.utilization ?? [];
  getElement('chart').hidden = samples.length === 0;
  getElement('no-chart').hidden = samples.length > 0;
  if (samples.length > 0) drawUtilization(getElement('utilization'), samples, shownJob.slowdowns);
}

// Leaves out the facts without a value.
function showFacts(id, facts) {
  setContent(id, ...Object.entries(facts).filter(([, value]) => value).map(([name, value]) =>
    setKey(createElement('div', '', createElement('dt', '', name), createElement('dd', '', value)), name)));
}

function showBreakdown() {
  const breakdown = shownJob?.breakdown;
  getElement('breakdown').hidden = !breakdown;
  if (!breakdown) return setContent('timeline');
  showFacts('breakdown-facts', listBreakdownFacts(shownJob));
  findTimelineWorker = drawTimeline(getElement('timeline'), shownJob);
  setContent('timeline-detail',
    describeWorkerTimeline(breakdown, selectedTimelineWorker) || 'Select a row for the times of its worker.');
  fillTable('phases', PHASE_HEADINGS, listPhaseRows(breakdown));
  const tailWorkerRows = listTailWorkerRows(breakdown).map(([phase, worker, lag, cause, evidence]) =>
    [phase, createName(worker), lag, cause, createElement('span', 'text', evidence)]);
  getElement('tail-worker-section').hidden = tailWorkerRows.length === 0;
  fillTable('tail-workers', ['Phase', 'Tail worker', 'Lag', 'Cause', 'Evidence'], tailWorkerRows);
}

function showComparison(job, jobs) {
  const describeJob = (other, name) =>
    ({...other, cells: [name, formatTime(other.submitted_unix_ms), describeSize(other)]});
  const rows = [
    describeJob(job, createName(job.job_id)),
    ...(job.prediction ? [{...getPredictedTimes(job), cells: [createName('(predicted)'), '', '']}] : []),
    ...listEarlierJobs(job, jobs).map((other) => describeJob(other, createJobLink(other)))];
  const phases = listSignificantPhases(rows, job.kind);
  getElement('comparison-section').hidden = rows.length === 1;
  fillTable('comparison', ['Job', 'Submitted', 'Size', ...phases, 'Total', 'Deadline'], rows.map((row) => [
    ...row.cells, ...phases.map((name) => (name in row.phases ? formatDuration(row.phases[name]) : '')),
    formatDuration(row.elapsed_seconds), describeDeadline(row)]));
}

function showJob(job, jobs) {
  shownJob = job;
  getElement('job').hidden = !job;
  if (!job) return;
  setContent('job-title', `${job.job_id}: ${job.kind} ${describeDatasets(job)}`);
  setContent('job-state', createBadge(job.state));
  setContent('job-error', ...(job.error ? [job.error.message] : []));
  setContent('job-advice', ...(job.advice ? [`Next step: ${job.advice}`] : []));
  getElement('job-progress').value = job.progress;
  const facts = {
    'Phase': isUnfinished(job) && `${job.phase || job.state}, ${formatPercent(job.progress)}`,
    'Elapsed': formatDuration(job.elapsed_seconds),
    'ETA': describeRemainingTime(job),
    'Deadline': describeDeadline(job) || 'none',
    'Records': job.record_count.toLocaleString(),
    'Bottleneck': job.bottleneck,
    'Slowest': isUnfinished(job) && job.stragglers.length > 0 && createElement('span', 'warning', job.stragglers[0]),
    'Recovery rounds': `${job.recovery_round_count}`,
    'Time by phase': describePhases(job),
  };
  showFacts('job-facts', facts);
  setContent('job-slowdowns', ...job.slowdowns.map((slowdown) => createElement('li', '', describeSlowdown(slowdown))));
  showComparison(job, jobs);
  showChart();
  showBreakdown();
  let eventCount = 0;
  const events = job.events.flatMap((event) => {
    const omittedCount = event.omitted_event_count;
    eventCount += omittedCount + 1;
    const message = createElement('span', 'text', event.message);
    const row = [eventCount, formatDuration(event.elapsed_seconds), event.kind, message];
    return omittedCount > 0 ? [['', '', '', `${omittedCount} omitted`], row] : [row];
  });
  fillTable('events', ['No.', 'At', 'Event', 'Details'], events.reverse());
}

// Says that the linked job does not exist, and what is running if the page shows another job.
function showNotices({jobs, job, linkedJobId}) {
  const notices = [];
  if (linkedJobId && !job) {
    notices.push(createElement('p', 'failed', `Job ${linkedJobId} does not exist, or has left the history.`));
  }
  const runningJob = findRunningJob(jobs);
  if (runningJob && (!job || getJobReference(runningJob) !== getJobReference(job))) {
    const warnings = [runningJob.deadline_at_risk && 'deadline at risk', runningJob.stragglers[0]].filter(Boolean);
    notices.push(setKey(createElement('p', '', 'Running now: ', createJobLink(runningJob),
      `, ${formatPercent(runningJob.progress)} `, createElement('b', 'warning', warnings.join(', '))), runningJob.job_id));
  }
  getElement('notices').hidden = notices.length === 0;
  setContent('notices', ...notices);
}

function showJobLists(jobs) {
  const queue = jobs.filter(isUnfinished).sort((first, second) =>
    (second.state === 'running') - (first.state === 'running') || second.request.priority - first.request.priority);
  fillTable('queue', ['Job', 'Kind', 'State', 'Priority', 'Progress', 'ETA', 'Deadline'], queue.map((job) => [
    createJobLink(job), job.kind, createBadge(job.state), isAutomatic(job) ? 'lowest' : job.request.priority,
    formatPercent(job.progress), describeRemainingTime(job), describeDeadline(job)]));
  const history = jobs.filter((job) => !isUnfinished(job)).slice(-MAX_HISTORY_ROW_COUNT).reverse();
  const columns = ['Job', 'Kind', 'State', 'Datasets', 'Size', 'Submitted', 'Elapsed', 'Deadline'];
  fillTable('history', columns, history.map((job) => [
    createJobLink(job), job.kind, createBadge(job.state), createName(describeDatasets(job)), describeSize(job),
    formatTime(job.submitted_unix_ms), formatDuration(job.elapsed_seconds), describeDeadline(job)]));
}

function showDatasets(datasets) {
  const unhealthyFirst = [...datasets].sort((first, second) =>
    (first.health === 'healthy') - (second.health === 'healthy'));
  const columns = ['Name', 'Health', 'Size', 'Replicas', 'Parity', 'Survives', 'Sorted', 'Created'];
  fillTable('datasets', columns, unhealthyFirst.map((dataset) => [
    createName(dataset.name), createBadge(dataset.health), formatSize(dataset.record_count * dataset.record_size),
    dataset.replica_count, dataset.parity_count, dataset.tolerated_loss_count,
    dataset.key.length > 0 ? 'yes' : 'no', formatTime(dataset.created_unix_ms)]));
}

function showSelectedNode() {
  const node = nodes.find((candidate) => candidate.name === selectedNodeName);
  if (node) setContent('node-detail', describeNode(node));
}

function showNodes(stragglers) {
  const downCount = nodes.filter((node) => node.state === 'down').length;
  setContent('summary', `${nodes.length - downCount} of ${nodes.length} workers up, ` +
    `${coordinatorAddresses.length} coordinator(s), updated at ${new Date().toLocaleTimeString()}`);
  drawHeatMap(getElement('heat-map'), nodes, stragglers);
  setContent('disk-space', describeDiskSpace(nodes));
  showSelectedNode();
}

function findRunningJob(jobs) {
  const runningJobs = jobs.filter((job) => job.state === 'running' && job.kind !== 'put');
  return runningJobs.find((job) => !job.reserve_bytes) ?? runningJobs[0];
}

// Returns the job to show if the URL names none. An automatic repair often follows a failure, and must not hide it.
function selectJob(jobs) {
  const submittedJobs = jobs.filter((job) => !isAutomatic(job));
  return findRunningJob(submittedJobs) ?? submittedJobs.at(-1) ?? jobs.at(-1);
}

async function fetchState() {
  const paths = ['v1/jobs', 'v1/nodes', 'v1/datasets', 'v1/coordinators'];
  const lists = Object.assign({}, ...await Promise.all(paths.map(fetchDocument)));
  const linkedJobId = new URLSearchParams(location.hash.slice(1)).get('job');
  const isLinked = (job) => job.job_id === linkedJobId || getJobReference(job) === linkedJobId;
  const listedJob = linkedJobId ? lists.jobs.filter(isLinked).at(-1) : selectJob(lists.jobs);
  const job = listedJob && await fetchDocument(`v1/jobs/${encodeURIComponent(getJobReference(listedJob))}`);
  return {...lists, linkedJobId, job};
}

function showState(state) {
  getElement('dashboard').hidden = false;
  nodes = state.nodes.sort((first, second) => first.name.localeCompare(second.name, 'en', {numeric: true}));
  coordinatorAddresses = state.api_addresses;
  showNotices(state);
  showJob(state.job, state.jobs);
  showJobLists(state.jobs);
  showNodes(findRunningJob(state.jobs)?.stragglers ?? []);
  showDatasets(state.datasets);
}

// Forgets the token, and everything that was fetched with it.
function signOut(reason) {
  sessionStorage.removeItem('token');
  clearTimeout(refreshTimer);
  ++latestRefreshId;
  [nodes, coordinatorAddresses, shownJob, findTimelineWorker] = [[], [], null, null];
  getElement('dashboard').replaceChildren(...emptyDashboard.cloneNode(true).childNodes);
  setContent('summary');
  setContent('error', reason);
  getElement('dashboard').hidden = getElement('sign-out').hidden = true;
  getElement('login').hidden = false;
  getElement('token').focus();
}

// Resolves to `origin` if the browser can reach it, and trusts its certificate.
async function probeOrigin(origin) {
  await fetch(`${origin}/healthz`, {mode: 'no-cors', signal: AbortSignal.timeout(REFRESH_INTERVAL_MS)});
  return origin;
}

// If this page's coordinator is unreachable, opens the same view on another that is not.
async function switchCoordinator() {
  if (await probeOrigin(location.origin).catch(() => null)) return;
  const origins = coordinatorAddresses.map((address) => `${location.protocol}//${address}`);
  const origin = await Promise.any(origins.map(probeOrigin)).catch(() => null);
  const token = sessionStorage.getItem('token');
  if (!origin || origin === location.origin || token === null) return;
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.set('token', token);
  // Otherwise it would outlast a sign-out on the other origin.
  sessionStorage.removeItem('token');
  clearTimeout(refreshTimer);
  location.replace(`${origin}/#${parameters}`);
}

async function refresh() {
  clearTimeout(refreshTimer);
  const token = sessionStorage.getItem('token');
  if (token === null) return signOut('');
  if (!TOKEN_PATTERN.test(token)) return signOut('A token has 1 to 1024 ASCII characters, and no spaces.');
  getElement('login').hidden = true;
  getElement('sign-out').hidden = false;
  const refreshId = ++latestRefreshId;
  const state = await fetchState().catch((error) => ({error}));
  if (refreshId !== latestRefreshId) return;
  if (state.error?.status === 401) return signOut(state.error.message);
  refreshTimer = setTimeout(refresh, REFRESH_INTERVAL_MS);
  setContent('error', state.error ? describeError(state.error) : '');
  getElement('dashboard').classList.toggle('stale', Boolean(state.error));
  if (!state.error) showState(state);
  else if (!state.error.status) switchCoordinator();
}

function describeError(error) {
  return `${error.status ? error.message : `The coordinator at ${location.host} does not answer`}. Retrying.`;
}

function applyUrlFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has('token')) {
    sessionStorage.setItem('token', parameters.get('token'));
    parameters.delete('token');
    history.replaceState(null, '', `#${parameters}`);
  }
  scrollTo(0, 0);
  refresh();
}

getElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', getElement('token').value.trim());
  event.target.reset();
  refresh();
});
getElement('sign-out').addEventListener('click', () => signOut(''));
getElement('dashboard').addEventListener('click', (event) => {
  const button = event.target.closest('#heat-map button');
  if (!button) return;
  selectedNodeName = button.value;
  showSelectedNode();
});
getElement('dashboard').addEventListener('click', (event) => {
  const timeline = event.target.closest('#timeline');
  if (!timeline) return;
  selectedTimelineWorker = findTimelineWorker(event.clientY - timeline.getBoundingClientRect().top);
  showBreakdown();
});
window.addEventListener('resize', showChart);
window.addEventListener('resize', showBreakdown);
window.addEventListener('hashchange', applyUrlFragment);
applyUrlFragment();
