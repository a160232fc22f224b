// Builds DOM nodes and formats numbers. Strings become text nodes and are never parsed as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

// Makes the children of `parent` equal to `children`, and keeps the nodes that it can. Unlike
// replaceChildren, it keeps tooltips open, and selected text stays as it is until it is deselected.
function updateChildren(parent, ...children) {
  const oldNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = child instanceof Node ? child : document.createTextNode(child);
    const oldNode = oldNodes[index];
    if (oldNode === undefined) {
      parent.append(node);
    } else if (oldNode.nodeName !== node.nodeName) {
      oldNode.replaceWith(node);
    } else if (node instanceof Text) {
      if (oldNode.data !== node.data && !isSelected(oldNode)) oldNode.data = node.data;
    } else {
      updateAttributes(oldNode, node);
      updateChildren(oldNode, ...node.childNodes);
    }
  });
  for (const oldNode of oldNodes.slice(children.length)) oldNode.remove();
}

function updateAttributes(element, model) {
  for (const name of element.getAttributeNames()) {
    if (!model.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
}

// Appends a titled section to the page. The caller fills `note` and `body`.
function addPanel(id, title, className = "") {
  const note = createElement("p", { class: "note" });
  const body = createElement("div");
  const heading = createElement("h2", {}, title);
  const section = createElement("section", { id, class: className }, heading, note, body);
  document.querySelector("main").append(section);
  return { section, note, body };
}

// Returns a function that shows a list of {value, label, isAlert}.
function addTiles() {
  const container = createElement("div", { id: "tiles", class: "tiles" });
  document.querySelector("main").append(container);
  const createTile = ({ value, label, isAlert }) =>
    createElement("div", { class: isAlert ? "tile alert" : "tile" },
      createElement("b", {}, value), createElement("span", {}, label));
  return (tiles) => updateChildren(container, ...tiles.map(createTile));
}

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {},
    createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

// Returns a table of at most `maxRowCount` rows, and a line that counts the others.
function createLimitedTable(headings, rows, maxRowCount) {
  const omittedCount = rows.length - maxRowCount;
  return createElement("div", {}, createTable(headings, rows.slice(0, maxRowCount)),
    createElement("p", { class: "note" }, omittedCount > 0 ? `and ${omittedCount} more` : ""));
}

const MISSING_VALUE = "\u2013";

function formatCount(count) {
  return count == null ? MISSING_VALUE : count.toLocaleString("en-US");
}

function formatList(items, maxCount = 12) {
  const omittedCount = items.length - maxCount;
  return items.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

function formatRatio(ratio) {
  return ratio == null ? MISSING_VALUE : `${ratio.toFixed(2)}\u00d7`;
}

function formatPercent(fraction) {
  return `${Math.round(100 * fraction)}%`;
}

function roundToThreeDigits(value) {
  return Number(value.toPrecision(3));
}

function formatSeconds(seconds) {
  if (seconds == null) return MISSING_VALUE;
  return seconds < 1 && seconds > 0
    ? `${roundToThreeDigits(1e3 * seconds)} ms`
    : `${roundToThreeDigits(seconds)} s`;
}

// Returns a sentence that counts the steps by their limit, the most frequent first.
function describeLimits(steps) {
  const names = { cpu: "CPUs", late_rank: "a late rank", job_start: "the start of a job", commit: "the commit",
    latency: "round trips or stalls", unknown: "links or experts" };
  const counts = new Map();
  for (const { limit } of steps) if (limit) counts.set(limit, (counts.get(limit) ?? 0) + 1);
  const parts = [...counts].sort((left, right) => right[1] - left[1])
    .map(([limit, count]) => `${names[limit] ?? `a ${limit}`} in ${formatCount(count)}`);
  return parts.length === 0 ? "" : `Of ${formatCount(steps.length)} steps, the limit was ${parts.join(", ")}. `;
}

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${roundToThreeDigits(bytes / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

// Math.max(...values) overflows the stack on long runs.
function findMaximum(values) {
  return values.reduce((maximum, value) => Math.max(maximum, value), 0);
}
