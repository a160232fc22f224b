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
  return (tiles) => container.replaceChildren(...tiles.map(createTile));
}

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {},
    createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

const MISSING_VALUE = "\u2013";

function formatCount(count) {
  return count == null ? MISSING_VALUE : count.toLocaleString("en-US");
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

function formatBytes(bytes) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${roundToThreeDigits(bytes / 1000 ** exponent)} ${["B", "kB", "MB", "GB"][exponent]}`;
}

// Math.max(...values) overflows the stack on long runs.
function findMaximum(values) {
  return values.reduce((maximum, value) => Math.max(maximum, value), 0);
}
