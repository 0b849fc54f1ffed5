// Polls the API and fills the page. The URL fragment may hold token=TOKEN, which is removed at once, and job=ID.
import {
  createElement, describeNode, drawHeatMap, drawUtilization, formatDuration, formatPercent, formatSize,
} from './charts.js';

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_HISTORY_ROW_COUNT = 200;

const getElement = (id) => document.getElementById(id);
const isUnfinished = (job) => job.state === 'queued' || job.state === 'running';
const formatTime = (unixMs) => new Date(unixMs).toLocaleString([], {dateStyle: 'short', timeStyle: 'short'});
const createBadge = (state) => createElement('b', state, state);

let nodes = [];
let selectedNodeName = null;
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

function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement('tr', '', ...cells.map((cell) => createElement(tag, '', cell)));
  getElement(id).replaceChildren(...(rows.length > 0 ?
    [createRow('th', headings), ...rows.map((row) => createRow('td', row))] :
    [createElement('tr', 'empty', createElement('td', '', 'None'))]));
}

function createJobLink(job) {
  const link = createElement('a', '', job.job_id);
  link.href = `#${new URLSearchParams({job: job.job_id})}`;
  return link;
}

function describeDeadline(job) {
  const deadline = job.request?.deadline_seconds;
  if (!deadline) return 'none';
  if (job.deadline_at_risk || job.elapsed_seconds > deadline) {
    return createElement('span', 'failed', `${formatDuration(deadline)}, ${isUnfinished(job) ? 'at risk' : 'missed'}`);
  }
  if (job.state !== 'running') return formatDuration(deadline);
  const slack = Math.max(deadline - job.elapsed_seconds - job.remaining_seconds, 0);
  return `${formatDuration(deadline)}, ${formatDuration(slack)} of slack`;
}

function showJob(job) {
  getElement('job').hidden = !job;
  if (!job) return;
  const sort = job.request?.sort;
  getElement('job-title').textContent = `${job.job_id}: ${job.kind}${sort ? ` ${sort.input} → ${sort.output}` : ''}`;
  getElement('job-state').replaceChildren(createBadge(job.state));
  getElement('job-error').textContent = job.error?.message ?? '';
  getElement('job-progress').value = job.progress;
  const facts = {
    'Phase': isUnfinished(job) && `${job.phase || job.state}, ${formatPercent(job.progress)}`,
    'Elapsed': formatDuration(job.elapsed_seconds),
    'ETA': isUnfinished(job) && job.remaining_seconds > 0 && `in ${formatDuration(job.remaining_seconds)}`,
    'Deadline': describeDeadline(job),
    'Records': job.record_count.toLocaleString(),
    'Bottleneck': job.bottleneck,
    'Slowest': job.stragglers.length > 0 && createElement('span', 'warning', job.stragglers[0]),
    'Recovery rounds': `${job.recovery_round_count}`,
    'Time by phase': Object.entries(job.phases).map(([name, seconds]) => `${name} ${formatDuration(seconds)}`).join(', '),
  };
  getElement('job-facts').replaceChildren(...Object.entries(facts).filter(([, value]) => value).map(([name, value]) =>
    createElement('div', '', createElement('dt', '', name), createElement('dd', '', value))));
  drawUtilization(getElement('utilization'), job.utilization);
  fillTable('events', ['At', 'Event', 'Details'],
    job.events.map((event) => [formatDuration(event.elapsed_seconds), event.kind, event.message]).reverse());
}

function showJobLists(jobs) {
  const queue = jobs.filter(isUnfinished).sort((first, second) =>
    (second.state === 'running') - (first.state === 'running') || second.request.priority - first.request.priority);
  fillTable('queue', ['Job', 'Kind', 'State', 'Priority', 'Progress', 'Deadline'], queue.map((job) => [
    createJobLink(job), job.kind, createBadge(job.state), job.request.priority, formatPercent(job.progress),
    describeDeadline(job)]));
  const history = jobs.filter((job) => !isUnfinished(job)).slice(-MAX_HISTORY_ROW_COUNT).reverse();
  fillTable('history', ['Job', 'Kind', 'State', 'Submitted', 'Elapsed'], history.map((job) => [
    createJobLink(job), job.kind, createBadge(job.state), formatTime(job.submitted_unix_ms),
    formatDuration(job.elapsed_seconds)]));
}

function showDatasets(datasets) {
  const unhealthyFirst = [...datasets].sort((first, second) =>
    (first.health === 'healthy') - (second.health === 'healthy'));
  const columns = ['Name', 'Health', 'Size', 'Replicas', 'Parity', 'Survives', 'Sorted', 'Created'];
  fillTable('datasets', columns, unhealthyFirst.map((dataset) => [
    dataset.name, createBadge(dataset.health), formatSize(dataset.record_count * dataset.record_size),
    dataset.replica_count, dataset.parity_count, dataset.tolerated_loss_count,
    dataset.key.length > 0 ? 'yes' : 'no', formatTime(dataset.created_unix_ms)]));
}

function showSelectedNode() {
  const node = nodes.find((candidate) => candidate.name === selectedNodeName);
  if (node) getElement('node-detail').textContent = describeNode(node);
}

function showNodes(stragglers) {
  const downCount = nodes.filter((node) => node.state === 'down').length;
  getElement('summary').textContent =
    `${nodes.length - downCount} of ${nodes.length} workers up, updated at ${new Date().toLocaleTimeString()}`;
  drawHeatMap(getElement('heat-map'), nodes, stragglers);
  showSelectedNode();
}

// Returns the job in the URL, or else the running data job, or else the latest job.
function selectJob(jobs) {
  const jobId = new URLSearchParams(location.hash.slice(1)).get('job');
  return jobs.find((job) => job.job_id === jobId) ??
    jobs.find((job) => job.state === 'running' && job.kind !== 'put') ?? jobs.at(-1);
}

async function fetchState() {
  const lists = Object.assign({}, ...await Promise.all(['v1/jobs', 'v1/nodes', 'v1/datasets'].map(fetchDocument)));
  const selectedJob = selectJob(lists.jobs);
  return {...lists, job: selectedJob && await fetchDocument(`v1/jobs/${encodeURIComponent(selectedJob.job_id)}`)};
}

function showLogin(isVisible) {
  getElement('login').hidden = !isVisible;
  getElement('dashboard').hidden = isVisible;
}

async function refresh() {
  clearTimeout(refreshTimer);
  if (!sessionStorage.getItem('token')) return showLogin(true);
  const refreshId = ++latestRefreshId;
  const state = await fetchState().catch((error) => ({error}));
  if (refreshId !== latestRefreshId) return;
  getElement('error').textContent = state.error?.message ?? '';
  getElement('dashboard').classList.toggle('stale', Boolean(state.error));
  if (state.error?.status === 401) return showLogin(true);
  refreshTimer = setTimeout(refresh, REFRESH_INTERVAL_MS);
  if (state.error) return;
  showLogin(false);
  nodes = state.nodes.sort((first, second) => first.name.localeCompare(second.name, 'en', {numeric: true}));
  showJob(state.job);
  showJobLists(state.jobs);
  showNodes(state.job?.state === 'running' ? state.job.stragglers : []);
  showDatasets(state.datasets);
}

function applyUrlFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has('token')) {
    sessionStorage.setItem('token', parameters.get('token'));
    parameters.delete('token');
    history.replaceState(null, '', `#${parameters}`);
  }
  refresh();
}

getElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', getElement('token').value.trim());
  refresh();
});
getElement('heat-map').addEventListener('click', (event) => {
  selectedNodeName = event.target.closest('button')?.value;
  showSelectedNode();
});
window.addEventListener('hashchange', applyUrlFragment);
applyUrlFragment();
