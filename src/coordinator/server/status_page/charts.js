// Formatting, the utilization chart and the heat map. Text from the API only ever becomes text nodes.

const MAX_LABELED_NODE_COUNT = 48;

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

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

function createSvgElement(tag, attributes, text = '') {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Draws the UtilizationSample array `samples` into an SVG element of 640 x 190 units.
export function drawUtilization(svg, samples) {
  const start = samples[0]?.elapsed_seconds ?? 0;
  const duration = Math.max((samples.at(-1)?.elapsed_seconds ?? 0) - start, 1);
  const getX = (seconds) => 40 + (570 * (seconds - start)) / duration;
  const getY = (ratio) => 168 - 160 * ratio;
  svg.replaceChildren();
  for (const ratio of [0, 0.25, 0.5, 0.75, 1]) {
    const seconds = start + ratio * duration;
    svg.append(
      createSvgElement('line', {x1: 40, x2: 610, y1: getY(ratio), y2: getY(ratio)}),
      createSvgElement('text', {x: 34, y: getY(ratio) + 4, 'text-anchor': 'end'}, formatPercent(ratio)),
      createSvgElement('text', {x: getX(seconds), y: 185, 'text-anchor': 'middle'}, formatDuration(seconds)));
  }
  for (const resource of ['cpu', 'link', 'disk']) {
    const points = samples.map((sample) => `${getX(sample.elapsed_seconds)},${getY(sample[resource])}`);
    svg.append(createSvgElement('polyline', {class: resource, points: points.join(' ')}));
  }
}

export function describeNode(node) {
  const disks = node.disks.map((disk, index) => `disk ${index} (${disk.directory}): ` + (disk.failure ||
    `${formatPercent(node.disk_utilization[index] ?? 0)} busy, ${formatSize(disk.current_bytes_per_second)}/s, ` +
    `${formatSize(disk.available_bytes)} free`));
  const summary = `${node.name} on ${node.host}: ${node.state}, link ${formatPercent(node.link_utilization)}, ` +
    `CPU ${formatPercent(node.cpu_utilization)}`;
  return [summary, ...disks].join('\n');
}

function createCell(utilization, isDown) {
  const cell = createElement('i', isDown ? 'down' : '');
  cell.style.setProperty('--utilization', formatPercent(utilization));
  return cell;
}

// Draws one button for each NodeStatus. The buttons are reused, so that focus and tooltips survive an update.
export function drawHeatMap(container, nodes, stragglers) {
  const stragglerNames = new Set(stragglers.map((description) => description.split(' ')[0]));
  container.classList.toggle('dense', nodes.length > MAX_LABELED_NODE_COUNT);
  while (container.childElementCount > nodes.length) container.lastChild.remove();
  while (container.childElementCount < nodes.length) container.append(createElement('button', ''));
  const buttons = [...container.children];
  nodes.forEach((node, index) => {
    const isDown = node.state === 'down';
    const diskCells = node.disks.map((disk, diskIndex) =>
      createCell(node.disk_utilization[diskIndex] ?? 0, isDown || disk.failure !== ''));
    const cells = createElement('span', 'cells', ...diskCells,
      createCell(node.link_utilization, isDown), createCell(node.cpu_utilization, isDown));
    const label = node.state === 'up' ? node.name : `${node.name} (${node.state})`;
    const button = buttons[index];
    button.replaceChildren(createElement('span', 'name', label), cells);
    button.className = isDown ? 'down' : stragglerNames.has(node.name) ? 'straggler' : '';
    button.value = node.name;
    button.title = describeNode(node);
  });
}
