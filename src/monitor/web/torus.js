// The heat map of link load. A link is {machine, port, bytes, capacity}, where `capacity` is the
// fraction of the nominal rate and 0 for a link that is down.

const DIRECTIONS = ["+x", "-x", "+y", "-y", "+z", "-z"];
// Per port: the far end of the link's line, in grid cells. The z links are diagonal.
const LINK_OFFSETS = [[0.5, 0], [-0.5, 0], [0, -0.5], [0, 0.5], [0.31, -0.31], [-0.31, 0.31]];
// Cool up to 70% of the highest load, so that the few links that limit a step stand out.
const HEAT_COLORS = [
  [240, 243, 248], [226, 234, 244], [210, 223, 239], [192, 211, 234], [166, 194, 226],
  [128, 168, 214], [240, 150, 50], [150, 18, 48],
];
const PLANE_PIXELS = 300;
const MAX_CELL_PIXELS = 64;
const MIN_CELL_PIXELS = 20;
const CAPTION_PIXELS = 16;

function isLinkLive(link) {
  return link.capacity > 0;
}

// The bytes that would keep a link at the nominal rate busy for the same time.
function getLinkLoad(link) {
  return link.bytes / link.capacity;
}

function getHeatColor(fraction) {
  const position = fraction * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const [low, high] = HEAT_COLORS.slice(index);
  const channels = low.map((value, channel) => value + (high[channel] - value) * (position - index));
  return `rgb(${channels.map(Math.round)})`;
}

// Positions the machines in one drawing per z. A graph without coordinates is drawn in index order.
function createPlaneLayout(shape, machineCount) {
  const hasCoordinates = shape[0] > 0;
  const width = hasCoordinates ? shape[0] : Math.ceil(Math.sqrt(machineCount));
  const height = hasCoordinates ? shape[1] : Math.ceil(machineCount / width);
  const cellPixels = Math.max(MIN_CELL_PIXELS,
    Math.min(MAX_CELL_PIXELS, PLANE_PIXELS / Math.max(width, height)));
  const size = { width: width * cellPixels, height: height * cellPixels + CAPTION_PIXELS };
  const planes = Array.from({ length: hasCoordinates ? shape[2] : 1 }, (_, z) =>
    createSvgElement("svg", { ...size, viewBox: `0 0 ${size.width} ${size.height}` },
      createSvgElement("text", { x: 0, y: 11 }, hasCoordinates ? `z = ${z}` : "by index")));
  const locateMachine = (machine) => ({
    plane: planes[Math.floor(machine / (width * height))],
    x: ((machine % width) + 0.5) * cellPixels,
    y: (height - (Math.floor(machine / width) % height) - 0.5) * cellPixels + CAPTION_PIXELS,
  });
  return { planes, cellPixels, locateMachine };
}

function describeLink(link) {
  const rate = isLinkLive(link) ? `at ${formatPercent(link.capacity)} of its rate` : "down";
  return `machine ${link.machine} ${DIRECTIONS[link.port]}: ${formatBytes(link.bytes)}, ${rate}`;
}

function drawLink({ cellPixels, locateMachine }, link, maxLoad) {
  const { plane, x, y } = locateMachine(link.machine);
  const [dx, dy] = LINK_OFFSETS[link.port].map((offset) => offset * cellPixels);
  const fraction = isLinkLive(link) ? getLinkLoad(link) / maxLoad : 0;
  const stroke = isLinkLive(link)
    ? { stroke: getHeatColor(fraction), "stroke-width": cellPixels * (0.08 + 0.1 * fraction) }
    : { stroke: ALERT_COLOR, "stroke-width": 1.5, "stroke-dasharray": "2 2" };
  plane.append(createSvgElement("line",
    { class: "link", x1: x, y1: y, x2: x + dx, y2: y + dy, ...stroke },
    createSvgElement("title", {}, describeLink(link))));
}

function drawDegradedMarker({ cellPixels, locateMachine }, link) {
  const { plane, x, y } = locateMachine(link.machine);
  const [dx, dy] = LINK_OFFSETS[link.port].map((offset) => offset * cellPixels);
  plane.append(createSvgElement("circle", {
    class: "degraded", cx: x + 0.8 * dx, cy: y + 0.8 * dy, r: 0.27 * cellPixels,
    fill: "none", stroke: ALERT_COLOR, "stroke-width": 2,
  }, createSvgElement("title", {}, describeLink(link))));
}

function drawMachine({ cellPixels, locateMachine }, machine, isDead) {
  const { plane, x, y } = locateMachine(machine);
  plane.append(createSvgElement("circle", {
    class: isDead ? "dead" : "machine", cx: x, cy: y, r: cellPixels * (isDead ? 0.2 : 0.1),
    fill: isDead ? ALERT_COLOR : "#fff", stroke: isDead ? ALERT_COLOR : "#8994a5",
  }, createSvgElement("title", {}, `machine ${machine}${isDead ? ", dead" : ""}`)));
}

function createHeatLegend(maxLoad) {
  const gradient = `linear-gradient(90deg, ${HEAT_COLORS.map((color) => `rgb(${color})`)})`;
  return createElement("div", { class: "legend" },
    "0", createElement("div", { class: "ramp", style: `background: ${gradient}` }),
    createElement("span", { style: "flex: 1" }, formatBytes(maxLoad)),
    "Lines leave their sender: +x right, +y up, +z diagonally up. " +
    "Red ring: degraded. Red dashes: down. Red dot: dead machine.");
}

function drawHeatMap(container, shape, machineCount, links, deadMachines) {
  const layout = createPlaneLayout(shape, machineCount);
  const liveLinks = links.filter(isLinkLive);
  const maxLoad = Math.max(1, findMaximum(liveLinks.map(getLinkLoad)));
  for (const link of links) drawLink(layout, link, maxLoad);
  for (const link of liveLinks) if (link.capacity < 1) drawDegradedMarker(layout, link);
  for (let machine = 0; machine < machineCount; ++machine) {
    drawMachine(layout, machine, deadMachines.includes(machine));
  }
  container.replaceChildren(
    createElement("div", { class: "planes" }, ...layout.planes), createHeatLegend(maxLoad));
}
