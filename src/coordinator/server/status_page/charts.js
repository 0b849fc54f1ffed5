// Formatting, the utilization chart and the heat map.
import {createElement, setKey, updateChildren} from './dom.js';

const MAX_LABELED_NODE_COUNT = 48;
// The threshold of the alert PipesortDiskAlmostFull.
const FULL_DISK_RATIO = 0.9;

export function formatPercent(ratio) {
  return `${Math.round(100 * ratio)}%`;
}

export function formatDuration(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  const rounded = Math.round(seconds);
  if (rounded < 60) return `${rounded} s`;
  if (rounded < 3600) return `${Math.floor(rounded / 60)}m ${rounded % 60}s`;
  return `${Math.floor(rounded / 3600)}h ${Math.floor((rounded % 3600) / 60)}m`;
}

export function formatSize(bytes) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), units.length - 1);
  return `${Number((bytes / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

export function createSvgElement(tag, attributes, text = '') {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Draws the UtilizationSample array `samples`, and shades the intervals of `slowdowns`. One unit of `svg` is one pixel,
// so that labels keep their size.
export function drawUtilization(svg, samples, slowdowns) {
  const [left, right, top, bottom] = [44, svg.clientWidth - 28, 8, svg.clientHeight - 22];
  const start = samples[0]?.elapsed_seconds ?? 0;
  const duration = Math.max((samples.at(-1)?.elapsed_seconds ?? 0) - start, 1);
  const getX = (seconds) => left + ((right - left) * (seconds - start)) / duration;
  const getY = (ratio) => bottom - (bottom - top) * ratio;
  const ratios = [0, 0.25, 0.5, 0.75, 1];
  const times = (right - left < 320 ? [0, 0.5, 1] : ratios).map((ratio) => start + ratio * duration);
  const clampX = (seconds) => Math.min(Math.max(getX(seconds), left), right);
  updateChildren(svg,
    ...slowdowns.map(({start_seconds: from, end_seconds: to}) =>
      createSvgElement('rect', {x: clampX(from), y: top, width: clampX(to) - clampX(from), height: bottom - top})),
    ...ratios.flatMap((ratio) => [
      createSvgElement('line', {x1: left, x2: right, y1: getY(ratio), y2: getY(ratio)}),
      createSvgElement('text', {x: left - 6, y: getY(ratio) + 4, 'text-anchor': 'end'}, formatPercent(ratio))]),
    ...times.map((seconds) =>
      createSvgElement('text', {x: getX(seconds), y: bottom + 18, 'text-anchor': 'middle'}, formatDuration(seconds))),
    ...['cpu', 'link', 'disk'].map((resource) => createSvgElement('polyline', {
      class: resource,
      points: samples.map((sample) => `${getX(sample.elapsed_seconds)},${getY(sample[resource])}`).join(' '),
    })));
}

// A disk that takes no writes reports no available bytes, and is not full for that reason.
function getUsedRatio(disk) {
  return disk.total_bytes > 0 && !disk.failure && !disk.write_failure ? 1 - disk.available_bytes / disk.total_bytes : 0;
}

export function describeDiskSpace(nodes) {
  const disks = nodes.filter((node) => node.state !== 'down').flatMap((node) =>
    node.disks.map((disk, index) => ({name: `${node.name} disk ${index}`, ratio: getUsedRatio(disk)})));
  if (disks.length === 0) return '';
  const fullest = disks.reduce((first, second) => (second.ratio > first.ratio ? second : first));
  const fullCount = disks.filter((disk) => disk.ratio > FULL_DISK_RATIO).length;
  const text = `Fullest: ${fullest.name}, ${formatPercent(fullest.ratio)}.`;
  return fullCount === 0 ? text : createElement('b', 'warning',
    `${text} ${fullCount} of ${disks.length} disks are over ${formatPercent(FULL_DISK_RATIO)} full.`);
}

export function describeNode(node) {
  const disks = node.disks.map((disk, index) => `disk ${index} (${disk.directory}): ` + (disk.failure ||
    `${formatPercent(node.disk_utilization[index] ?? 0)} busy, ${formatSize(disk.current_bytes_per_second)}/s, ` +
    (disk.write_failure ? `read-only: ${disk.write_failure}` :
      `${formatPercent(getUsedRatio(disk))} full, ${formatSize(disk.available_bytes)} free`)));
  const summary = `${node.name} on ${node.host}: ${node.state}, link ${formatPercent(node.link_utilization)}, ` +
    `CPU ${formatPercent(node.cpu_utilization)}, version ${node.version || 'unknown'}`;
  return [summary, ...(node.slowness ? [`avoided by sorts, slow ${node.slowness}`] : []), ...disks].join('\n');
}

function createCell(utilization, isDown) {
  const cell = createElement('i', isDown ? 'down' : '');
  cell.style.setProperty('--utilization', formatPercent(utilization));
  return cell;
}

function createDiskCell(disk, utilization, isDown) {
  const cell = createCell(utilization, isDown || disk.failure !== '' || disk.write_failure !== '');
  cell.style.setProperty('--used', formatPercent(getUsedRatio(disk)));
  cell.classList.toggle('full', !isDown && getUsedRatio(disk) > FULL_DISK_RATIO);
  return cell;
}

function createNodeButton(node, isStraggler) {
  const isDown = node.state === 'down';
  const diskCells = node.disks.map((disk, index) => createDiskCell(disk, node.disk_utilization[index] ?? 0, isDown));
  const cells = createElement('span', 'cells', ...diskCells,
    createCell(node.link_utilization, isDown), createCell(node.cpu_utilization, isDown));
  const label = createElement('span', 'name', node.state === 'up' ? node.name : `${node.name} (${node.state})`);
  const button = createElement('button', isDown ? 'down' : isStraggler || node.slowness ? 'straggler' : '', label, cells);
  button.value = node.name;
  button.title = describeNode(node);
  return setKey(button, node.name);
}

// Draws one button for each NodeStatus.
export function drawHeatMap(container, nodes, stragglers) {
  const stragglerNames = new Set(stragglers.map((description) => description.split(' ')[0]));
  container.classList.toggle('dense', nodes.length > MAX_LABELED_NODE_COUNT);
  updateChildren(container, ...nodes.map((node) => createNodeButton(node, stragglerNames.has(node.name))));
}
