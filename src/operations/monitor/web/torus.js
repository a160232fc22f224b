// The heat map of link load. A link is {machine, port, neighbor, bytes, capacity}, where `capacity`
// is the fraction of the nominal rate and 0 for a link that is down. If the rate may have changed
// since the link sent `bytes`, `step_fraction` is the fraction at that time.

const DIRECTIONS = ["+x", "-x", "+y", "-y", "+z", "-z"];
// Per port: the far end of the link's line, in grid cells. The z links are diagonal.
const LINK_OFFSETS = [[0.5, 0], [-0.5, 0], [0, -0.5], [0, 0.5], [0.31, -0.31], [-0.31, 0.31]];
// Cool up to COOL_FRACTION, so that the few links that limit a step stand out.
const COOL_FRACTION = 0.7;
const HEAT_COLORS = [
  [240, 243, 248], [226, 234, 244], [210, 223, 239], [192, 211, 234], [166, 194, 226],
  [128, 168, 214], [240, 150, 50], [150, 18, 48],
];
const PLANE_PIXELS = 300;
const MAX_CELL_PIXELS = 64;
const MIN_CELL_PIXELS = 32;
const RING_CELL_PIXELS = 26;
const PARALLEL_LINK_PIXELS = 10;
const CAPTION_PIXELS = 16;

function isLinkLive(link) {
  return link.capacity > 0;
}

// The bytes that would keep a link at the nominal rate busy for the same time.
function getLinkLoad(link) {
  return link.bytes / (link.step_fraction ?? link.capacity);
}

function getHeatColor(fraction) {
  const position = fraction * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const [low, high] = HEAT_COLORS.slice(index);
  const channels = low.map((value, channel) => value + (high[channel] - value) * (position - index));
  return `rgb(${channels.map(Math.round)})`;
}

// Returns whether each link leads to the next machine along its axis, as on a torus or a mesh.
function followsGrid(shape, links) {
  return shape[0] > 0 && links.every(({ machine, port, neighbor }) => {
    const axis = Math.floor(port / 2);
    const stride = [1, shape[0], shape[0] * shape[1]][axis];
    const coordinate = Math.floor(machine / stride) % shape[axis];
    const next = (coordinate + (port % 2 === 0 ? 1 : shape[axis] - 1)) % shape[axis];
    return neighbor === machine + (next - coordinate) * stride;
  });
}

function createDrawing(width, height, ...children) {
  return createSvgElement("svg", { width, height, viewBox: `0 0 ${width} ${height}` }, ...children);
}

// A layout has `drawings`, `cellPixels`, `legend`, and two functions. `locateMachine` returns a
// machine's drawing, center and label position, and `getOffset` the extent of a link's line.
function createGridLayout([width, height, depth]) {
  const cellPixels = Math.max(MIN_CELL_PIXELS,
    Math.min(MAX_CELL_PIXELS, PLANE_PIXELS / Math.max(width, height)));
  const drawings = Array.from({ length: depth }, (_, z) =>
    createDrawing(width * cellPixels, height * cellPixels + CAPTION_PIXELS,
      createSvgElement("text", { x: 0, y: 11 }, `z = ${z}`)));
  const locateMachine = (machine) => {
    const x = ((machine % width) + 0.5) * cellPixels;
    const y = (height - (Math.floor(machine / width) % height) - 0.5) * cellPixels + CAPTION_PIXELS;
    const drawing = drawings[Math.floor(machine / (width * height))];
    return { drawing, x, y, labelX: x - 0.29 * cellPixels, labelY: y - 0.27 * cellPixels };
  };
  const getOffset = (link) => LINK_OFFSETS[link.port].map((offset) => offset * cellPixels);
  const legend = "Lines leave their sender: +x right, +y up, +z diagonally up.";
  return { drawings, cellPixels, locateMachine, getOffset, legend };
}

// Returns each machine's position in a depth-first order, in which most successors are neighbors.
function orderMachines(machineCount, links) {
  const neighbors = Array.from({ length: machineCount }, () => []);
  for (const { machine, neighbor } of links) neighbors[machine].unshift(neighbor);
  const positions = new Map();
  for (const stack = [...neighbors.keys()].reverse(); stack.length > 0;) {
    const machine = stack.pop();
    if (positions.has(machine)) continue;
    positions.set(machine, positions.size);
    stack.push(...neighbors[machine]);
  }
  return positions;
}

function createRingLayout(machineCount, links) {
  const positions = orderMachines(machineCount, links);
  const radius = Math.max(PLANE_PIXELS / 2, machineCount * RING_CELL_PIXELS / (2 * Math.PI));
  const center = radius + 1.5 * RING_CELL_PIXELS;
  const drawing = createDrawing(2 * center, 2 * center);
  drawing.classList.add("ring");
  const locateMachine = (machine) => {
    const angle = 2 * Math.PI * positions.get(machine) / machineCount;
    const getPoint = (distance) => [center + distance * Math.sin(angle), center - distance * Math.cos(angle)];
    const [[x, y], [labelX, labelY]] = [getPoint(radius), getPoint(radius + 0.8 * RING_CELL_PIXELS)];
    return { drawing, x, y, labelX, labelY };
  };
  const linksByMachine = Array.from({ length: machineCount }, () => []);
  for (const link of links) linksByMachine[link.machine].push(link);
  const getOffset = (link) => {
    const [start, end] = [locateMachine(link.machine), locateMachine(link.neighbor)];
    const [dx, dy] = [(end.x - start.x) / 2, (end.y - start.y) / 2];
    // The midpoints of parallel links lie side by side, so that none covers another.
    const parallelLinks = linksByMachine[link.machine].filter(({ neighbor }) => neighbor === link.neighbor);
    const index = parallelLinks.indexOf(link) - (parallelLinks.length - 1) / 2;
    const shift = Math.sign(link.neighbor - link.machine) * index * PARALLEL_LINK_PIXELS / Math.hypot(dx, dy);
    return [dx - shift * dy, dy + shift * dx];
  };
  const legend = "A line joins two neighbors, and each half belongs to the machine that it leaves.";
  return { drawings: [drawing], cellPixels: RING_CELL_PIXELS, locateMachine, getOffset, legend };
}

function formatLinkName(link) {
  return `${link.machine} ${DIRECTIONS[link.port]} to ${link.neighbor}`;
}

function describeLink(link) {
  const rate = isLinkLive(link) ? `at ${formatPercent(link.capacity)} of its rate` : "down";
  const stepFraction = link.step_fraction ?? link.capacity;
  const change = stepFraction === link.capacity ? "" : `sent at ${formatPercent(stepFraction)}, now `;
  return `machine ${formatLinkName(link)}: ${formatBytes(link.bytes)}, ${change}${rate}`;
}

function drawLink({ cellPixels, locateMachine, getOffset }, link, maxLoad) {
  const { drawing, x, y } = locateMachine(link.machine);
  const [dx, dy] = getOffset(link);
  const fraction = isLinkLive(link) ? getLinkLoad(link) / maxLoad : 0;
  const stroke = isLinkLive(link)
    ? { stroke: getHeatColor(fraction), "stroke-width": cellPixels * (0.08 + 0.1 * fraction) }
    : { stroke: ALERT_COLOR, "stroke-width": 1.5, "stroke-dasharray": "2 2" };
  drawing.append(createSvgElement("line",
    { class: "link", x1: x, y1: y, x2: x + dx, y2: y + dy, ...stroke },
    createSvgElement("title", {}, describeLink(link))));
}

function drawDegradedMarker({ cellPixels, locateMachine, getOffset }, link) {
  const { drawing, x, y } = locateMachine(link.machine);
  const [dx, dy] = getOffset(link);
  drawing.append(createSvgElement("circle", {
    class: "degraded", cx: x + 0.7 * dx, cy: y + 0.7 * dy, r: 0.15 * cellPixels,
    fill: "none", stroke: ALERT_COLOR, "stroke-width": 2,
  }, createSvgElement("title", {}, describeLink(link))));
}

function drawMachine({ cellPixels, locateMachine }, machine, isDead) {
  const { drawing, x, y, labelX, labelY } = locateMachine(machine);
  drawing.append(
    createSvgElement("circle", {
      class: isDead ? "dead" : "machine", cx: x, cy: y, r: cellPixels * (isDead ? 0.2 : 0.1),
      fill: isDead ? ALERT_COLOR : "#fff", stroke: isDead ? ALERT_COLOR : "#8994a5",
    }, createSvgElement("title", {}, `machine ${machine}${isDead ? ", dead" : ""}`)),
    createSvgElement("text", { class: isDead ? "number alert" : "number", x: labelX, y: labelY }, machine));
}

function createHeatLegend(layout, maxLoad, busyShare) {
  const gradient = `linear-gradient(90deg, ${HEAT_COLORS.map((color) => `rgb(${color})`)})`;
  return createElement("div", { class: "legend" },
    "0", createElement("div", { class: "ramp", style: `background: ${gradient}` }),
    createElement("span", { style: "flex: 1" }, formatBytes(maxLoad), Number.isFinite(busyShare)
      ? `: busy for the whole step. The busiest link is at ${formatPercent(busyShare)}.` : ""),
    `${layout.legend} Red ring: degraded. Red dashes: down. Red dot: dead machine.`);
}

// `busyShare` is the part of the step in which the busiest link transmitted. Where that is unknown,
// colors are relative to that link, and stay cool if the step has another `limit`.
function drawHeatMap(container, shape, machineCount, links, deadMachines, { busyShare, limit }) {
  const layout = followsGrid(shape, links) ? createGridLayout(shape) : createRingLayout(machineCount, links);
  const liveLinks = links.filter(isLinkLive);
  const topFraction = busyShare > 0 ? Math.min(busyShare, 1) : ((limit ?? "link") === "link" ? 1 : COOL_FRACTION);
  const maxLoad = Math.max(1, findMaximum(liveLinks.map(getLinkLoad))) / topFraction;
  for (const link of links) drawLink(layout, link, maxLoad);
  for (let machine = 0; machine < machineCount; ++machine) {
    drawMachine(layout, machine, deadMachines.includes(machine));
  }
  for (const link of liveLinks) if (link.capacity < 1) drawDegradedMarker(layout, link);
  updateChildren(container,
    createElement("div", { class: "planes" }, ...layout.drawings), createHeatLegend(layout, maxLoad, busyShare));
}
