// The charts that the report and the dashboard share.

const SERIES_COLORS = ["#2563c9", "#e08214", "#1b9e77", "#8b5cc7", "#c2418c", "#7a6a4f"];
const REFERENCE_COLOR = "#5d6878";
const ALERT_COLOR = "#d1242f";
const HISTOGRAM_BIN_COUNT = 40;
const MARKER_ROW_COUNT = 3;
const MARKER_ROW_PIXELS = 13;

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
Chart.defaults.color = REFERENCE_COLOR;
Chart.defaults.borderColor = "#e9edf2";
Chart.defaults.plugins.legend.position = "bottom";
Chart.defaults.plugins.legend.labels.boxWidth = 22;
Chart.defaults.plugins.legend.labels.boxHeight = 1;

function getSeriesColor(index) {
  return SERIES_COLORS[index % SERIES_COLORS.length];
}

// Returns {x, left, right, row, label, color} for each marked step. A label takes the lowest row in
// which it overlaps no other, and has no row if there is none. Earlier markers come first.
function layOutMarkers({ ctx: context, chartArea, scales, markers = [] }) {
  const markersByStep = new Map();
  for (const marker of markers) markersByStep.set(marker.step, [...markersByStep.get(marker.step) ?? [], marker]);
  const boxes = [];
  for (const [step, group] of markersByStep) {
    const x = scales.x.getPixelForValue(step);
    const label = formatList(group.map((marker) => marker.label), 1);
    const width = context.measureText(label).width;
    const left = x + width < chartArea.right ? x : x - width;
    const right = left + width + 6;
    const isFree = (row) => boxes.every((box) => box.row !== row || box.right <= left || right <= box.left);
    const row = [...Array(MARKER_ROW_COUNT).keys()].find(isFree);
    boxes.push({ x, left, right, label, row, color: group[0].color ?? ALERT_COLOR });
  }
  return boxes;
}

// Draws a vertical line for each {step, label, color} of `chart.markers`, with its label above the
// data. The color is optional.
const markerPlugin = {
  id: "markers",
  beforeDatasetsDraw(chart) {
    const { ctx: context, chartArea } = chart;
    context.save();
    context.setLineDash([3, 3]);
    context.font = `11px ${Chart.defaults.font.family}`;
    context.textAlign = "left";
    context.textBaseline = "bottom";
    for (const { x, left, row, label, color } of layOutMarkers(chart)) {
      context.strokeStyle = context.fillStyle = color;
      context.beginPath();
      context.moveTo(x, chartArea.top);
      context.lineTo(x, chartArea.bottom);
      context.stroke();
      if (row !== undefined) context.fillText(label, left, chartArea.top - 1 - MARKER_ROW_PIXELS * row);
    }
    context.restore();
  },
};

function createLineChart(container, xScale, yScale) {
  const canvas = createElement("canvas");
  container.append(createElement("div", { class: "chart" }, canvas));
  return new Chart(canvas, {
    type: "line",
    data: { datasets: [] },
    plugins: [markerPlugin],
    options: {
      interaction: { mode: "nearest", intersect: false },
      scales: { x: { type: "linear", ...xScale }, y: { beginAtZero: true, ...yScale } },
    },
  });
}

// Returns a function that draws `series`, a list of {label, color, isReference, points}, over
// integers, with `markers`. A point is {x, y}.
function addSeriesChart(container, axisTitle, formatValue) {
  const chart = createLineChart(container,
    { title: { display: true, text: axisTitle }, bounds: "data", ticks: { precision: 0 } },
    { grace: "5%", ticks: { callback: formatValue, maxTicksLimit: 7 } });
  chart.options.plugins.tooltip.callbacks.label = (item) =>
    `${item.dataset.label}: ${formatValue(item.parsed.y)}`;
  return (series, markers) => {
    chart.markers = markers;
    chart.options.layout.padding = { top: markers.length > 0 ? MARKER_ROW_COUNT * MARKER_ROW_PIXELS : 0 };
    chart.data.datasets = series.map(({ label, color, isReference, points }) => ({
      label,
      data: points,
      borderColor: color,
      backgroundColor: color,
      borderWidth: isReference ? 1.5 : 2,
      borderDash: isReference ? [6, 4] : [],
      pointRadius: points.length > (isReference ? 1 : 60) ? 0 : 2.5,
    }));
    chart.update();
  };
}

function countLoadsPerBin(loads, binWidth) {
  const counts = new Array(HISTOGRAM_BIN_COUNT).fill(0);
  for (const load of loads) ++counts[Math.min(HISTOGRAM_BIN_COUNT - 1, Math.floor(load / binWidth))];
  return [...counts, 0].map((count, bin) => ({ x: bin * binWidth, y: count }));
}

// Returns a function that draws one histogram for each {label, color, links} of `series`.
function addLoadHistogram(container) {
  const chart = createLineChart(container,
    { title: { display: true, text: "link load" }, ticks: { callback: formatBytes, maxTicksLimit: 8 } },
    { title: { display: true, text: "links" }, ticks: { precision: 0, maxTicksLimit: 7 } });
  chart.options.plugins.tooltip.callbacks.title = ([item]) => `from ${formatBytes(item.parsed.x)}`;
  return (series) => {
    const loads = series.map(({ links }) => links.filter(isLinkLive).map(getLinkLoad));
    const binWidth = Math.max(1, findMaximum(loads.flat())) / HISTOGRAM_BIN_COUNT;
    chart.data.datasets = series.map(({ label, color }, index) => ({
      label,
      data: countLoadsPerBin(loads[index], binWidth),
      stepped: "before",
      fill: true,
      borderColor: color,
      backgroundColor: `${color}30`,
      borderWidth: 1.5,
      pointRadius: 0,
    }));
    chart.update();
  };
}
