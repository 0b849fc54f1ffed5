// Builds elements, and merges them into the document. Text from the API only ever becomes text nodes.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// Gives `element` an identity among its siblings, by which updateChildren() finds it after the list has changed.
export function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

// Returns `nodes` by their key. The nodes without one are numbered, separately for each tag.
function indexNodes(nodes) {
  const counts = new Map();
  return new Map(nodes.map((node) => {
    const key = `${node.nodeName} ${node.dataset?.key ?? ''}`;
    counts.set(key, (counts.get(key) ?? 0) + 1);
    return [`${key} ${counts.get(key)}`, node];
  }));
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(node);
}

function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    if (!isSelected(node)) node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const {name, value} of source.attributes) {
    if (node.getAttribute(name) === value) continue;
    // The content security policy forbids setting the style attribute itself.
    if (name === 'style') node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, ...source.childNodes);
}

// Like parent.replaceChildren(...children), but keeps the nodes that exist already, and with them the focus, a tooltip
// and a click in progress. Selected text keeps its value until it is deselected.
export function updateChildren(parent, ...children) {
  const sources = indexNodes(children.map((child) => (child instanceof Node ? child : new Text(child))));
  const existingNodes = indexNodes([...parent.childNodes]);
  for (const [key, node] of existingNodes) {
    if (!sources.has(key)) node.remove();
  }
  let nextNode = parent.firstChild;
  for (const [key, source] of sources) {
    const node = existingNodes.get(key) ?? source;
    if (node !== source) updateNode(node, source);
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}
