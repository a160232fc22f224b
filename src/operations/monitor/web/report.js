// Draws the runs that the page embeds. Several runs appear side by side, and one is selected.

const SOURCE_NAMES = new Map(
  [["bench", "real processes"], ["simulate", "the simulator"], ["plan", "the planner"]]);

const LISTED_LINK_COUNT = 5;
const LISTED_ERROR_COUNT = 12;

const runs = JSON.parse(document.getElementById("data").textContent);
const hasUniquePolicies = new Set(runs.map((run) => run.policy)).size === runs.length;
runs.forEach((run, index) => {
  run.label = hasUniquePolicies ? run.policy : `${run.file_name} (${run.policy})`;
  run.color = getSeriesColor(index);
  run.sourceName = SOURCE_NAMES.get(run.source) ?? run.source;
  run.intervals = listIntervals(run);
});

const errorPanel = addPanel("errors", "Errors", "wide banner");
const warningPanel = addPanel("warning", "The runs differ in more than their policy", "wide banner");
const showTiles = addTiles();
const stepPanel = addPanel("step-time", "Step time against the ideal switch");
const ratioPanel = addPanel("load-ratio", "Busiest link against the ideal switch");
const limitPanel = addPanel("limits", "What limits each step", "wide");
const heatPanel = addPanel("heat-map", "Link load on the torus", "wide");
const linkPanel = addPanel("links", "Busiest links", "wide");
const histogramPanel = addPanel("distribution", "Distribution of link load");
const treePanel = addPanel("tree", "One token's tree");
const comparisonPanel = addPanel("comparison", "Policies side by side", "wide");
const showStepTimes = addSeriesChart(stepPanel.body, "step", formatSeconds);
const showLoadRatios = addSeriesChart(ratioPanel.body, "step", formatRatio);
const showHistogram = addLoadHistogram(histogramPanel.body);

let chosenStep = Infinity;
const description = createElement("span", { style: "flex: 1" });
// Otherwise the browser restores a selection after Back without an event.
const runSelector = createElement("select", { id: "run", autocomplete: "off" },
  ...runs.map((run) => new Option(run.label)));
const stepSelector = createElement("select", { id: "step", autocomplete: "off" });
document.getElementById("controls").append(description,
  createElement("label", runs.length > 1 ? {} : { hidden: "" }, "Run", runSelector),
  createElement("label", {}, "Links in", stepSelector));

// The steps of an interval overlap, so the share of one is undefined.
function getBusyShare(step) {
  return step.link_interval_step_count > 1 ? NaN : step.busiest_link_seconds / step.step_seconds;
}

// Returns one link detail for each interval between two readings of the links' counters. All steps
// of an interval have its mean bytes.
function listIntervals({ steps, link_details: linkDetails }) {
  const intervals = [];
  for (let index = 0; index < steps.length;) {
    const { step: first, link_interval_step_count: count = 1, limit } = steps[index];
    const last = first + count - 1;
    const details = linkDetails.find(({ step }) => step >= first && step <= last);
    const label = count === 1 ? `step ${first}` : `mean of steps ${first}\u2013${last}`;
    if (details !== undefined) intervals.push({ ...details, label, limit, busyShare: getBusyShare(steps[index]) });
    index += count;
  }
  return intervals;
}

// Turns "step=3,kind=slow_link,machine=17,direction=+x,fraction=0.1,at=combine" into a few words.
function abbreviateFault(fault) {
  const fields = new Map(fault.split(",").map((field) => field.split("=")));
  return ["kind", "machine", "direction"].map((key) => fields.get(key)).filter(Boolean).join(" ") || fault;
}

function listMarkers(run) {
  return run.steps.flatMap(({ step, status, faults }) =>
    [...faults.map(abbreviateFault), ...(status === "failed" ? ["failed"] : [])]
      .map((label) => ({ step, label })));
}

// Returns `field` of all runs, and `referenceField` of the selected one.
function listSeries(selectedRun, field, referenceField, referenceLabel) {
  const listPoints = (run, name) =>
    run.steps.filter((step) => name in step).map((step) => ({ x: step.step, y: step[name] }));
  const reference = {
    label: referenceLabel, color: REFERENCE_COLOR, isReference: true,
    points: listPoints(selectedRun, referenceField),
  };
  return [...runs.map((run) => ({ label: run.label, color: run.color, points: listPoints(run, field) })),
    reference].filter((series) => series.points.length > 0);
}

function listSummaryTiles({ summary }) {
  return [
    { value: formatSeconds(summary.step_seconds_p50), label: "step time, p50" },
    { value: formatSeconds(summary.step_seconds_p99), label: "step time, p99" },
    { value: formatRatio(summary.time_ratio_p50), label: "time over ideal switch, p50" },
    { value: formatRatio(summary.load_ratio_p50), label: `load ratio, p50 (max ${formatRatio(summary.load_ratio_max)})` },
    {
      value: formatCount(summary.verified_count),
      label: `verified of ${formatCount(summary.token_count)} tokens`,
    },
    {
      value: formatCount(summary.mismatch_count),
      label: "wrong results",
      isAlert: summary.mismatch_count > 0,
    },
  ].filter((tile) => tile.value !== MISSING_VALUE);
}

// The edges are in preorder. A unicast policy has one path per host, so a machine may occur on
// several paths; its experts then belong to the path that ends there.
function buildTree({ source, edges, experts }) {
  const nodes = [{ machine: source, experts: [], children: [] }];
  for (const { parent, child, direction } of edges) {
    const node = { machine: child, direction, experts: [], children: [] };
    nodes.findLast((candidate) => candidate.machine === parent).children.push(node);
    nodes.push(node);
  }
  for (const { expert, machine } of experts) {
    const candidates = nodes.filter((node) => node.machine === machine);
    (candidates.find((node) => node.children.length === 0) ?? candidates[0])?.experts.push(expert);
  }
  return nodes[0];
}

function showTree({ tree }) {
  treePanel.section.hidden = tree === null;
  if (tree === null) return;
  treePanel.note.replaceChildren(
    `Planned for machine ${tree.source} alone on a healthy network: ${tree.edges.length} links to ` +
    `${tree.experts.length} experts. Hosts are blue, relays white.`);
  drawTree(treePanel.body, buildTree(tree));
}

function listLinks(details) {
  return details.links.map(([link, neighbor, bytes, capacity]) => ({
    machine: Math.floor(link / DIRECTIONS.length), port: link % DIRECTIONS.length, neighbor, bytes, capacity,
  }));
}

function showBusiestLinks(details) {
  const links = listLinks(details).filter(isLinkLive).sort((left, right) => getLinkLoad(right) - getLinkLoad(left));
  const meanLoad = links.reduce((sum, link) => sum + getLinkLoad(link), 0) / links.length;
  linkPanel.note.replaceChildren(`By bytes over capacity, ${details.label}.`);
  linkPanel.body.replaceChildren(createTable(["link", "bytes", "rate", "to mean"],
    links.slice(0, LISTED_LINK_COUNT).map((link) => [formatLinkName(link), formatBytes(link.bytes),
      formatPercent(link.capacity), formatRatio(meanLoad > 0 ? getLinkLoad(link) / meanLoad : null)])));
}

function showLimits({ steps }) {
  limitPanel.note.replaceChildren(describeLimits(steps));
  limitPanel.body.replaceChildren(createElement("div", { class: "scrolled" }, createTable(
    ["step", "time", "busiest link", "bytes", "busy", "waited for"],
    steps.map((step) => [
      step.step, formatSeconds(step.step_seconds), step.busiest_link_name ?? MISSING_VALUE,
      formatBytes(step.busiest_link_bytes ?? 0),
      Number.isFinite(getBusyShare(step)) ? formatPercent(getBusyShare(step)) : MISSING_VALUE,
      step.status === "failed" ? "it failed" : step.waited_for ?? MISSING_VALUE]))));
}

function findSlowestStep({ steps }) {
  const getTime = (step) => step.step_seconds ?? step.busiest_link_bytes;
  return steps.reduce((slowest, step) => (getTime(step) > getTime(slowest) ? step : slowest)).step;
}

// Returns the first run's median step time over that of `run`.
function computeSpeedUp({ summary }) {
  const speedUp = runs[0].summary.step_seconds_p50 / summary.step_seconds_p50;
  return Number.isFinite(speedUp) ? speedUp : null;
}

function showDifferentSettings() {
  const names = [...new Set(runs.flatMap((run) => Object.keys(run.settings)))]
    .filter((name) => runs.some((run) => run.settings[name] !== runs[0].settings[name]));
  warningPanel.section.hidden = names.length === 0;
  warningPanel.body.append(createTable(["setting", ...runs.map((run) => run.label)],
    names.map((name) => [name, ...runs.map((run) => run.settings[name] ?? MISSING_VALUE)])));
}

function showErrors() {
  const rows = [
    ...runs.filter((run) => run.steps.length < run.requested_step_count)
      .map((run) => [run.label, `aborted after ${run.steps.length} of ${run.requested_step_count} steps`]),
    ...runs.flatMap((run) => run.errors.map((error) => [run.label, error])),
  ];
  errorPanel.section.hidden = rows.length === 0;
  errorPanel.body.append(createLimitedTable(["run", "error"], rows, LISTED_ERROR_COUNT));
}

function showSelectedStep() {
  const selectedRun = runs[runSelector.selectedIndex];
  const details = selectedRun.intervals[stepSelector.selectedIndex];
  heatPanel.section.hidden = linkPanel.section.hidden = histogramPanel.section.hidden = details === undefined;
  if (details === undefined) return;
  heatPanel.note.replaceChildren(
    `${selectedRun.label}, ${details.label}: bytes over capacity. Point at a link for its values.`);
  drawHeatMap(heatPanel.body, selectedRun.shape, selectedRun.machine_count, listLinks(details),
    details.dead_machines, details);
  showBusiestLinks(details);
  histogramPanel.note.replaceChildren(`Bytes over capacity per directed link, ${details.label}.`);
  showHistogram(runs.flatMap((run) => run.intervals
    .filter(({ label }) => label === details.label)
    .map((match) => ({ label: run.label, color: run.color, links: listLinks(match) }))));
}

function showSelectedRun() {
  const run = runs[runSelector.selectedIndex];
  description.replaceChildren(`${run.workload} on ${run.topology}, hidden size ${run.hidden_size}, ` +
    `link rate ${run.link_rate}, from ${run.sourceName}`);
  showTiles(listSummaryTiles(run));
  const timeSeries = listSeries(run, "step_seconds", "ideal_seconds", "ideal switch");
  stepPanel.section.hidden = timeSeries.length === 0;
  ratioPanel.section.classList.toggle("wide", timeSeries.length === 0);
  showStepTimes(timeSeries, listMarkers(run));
  const optimizedSteps = run.steps.filter((step) => Number.isFinite(step.achievable_ratio));
  const achievableSeries = optimizedSteps.length === 0 ? [] : [{
    label: "achievable, by the offline optimizer", color: REFERENCE_COLOR,
    points: optimizedSteps.map((step) => ({ x: step.step, y: step.achievable_ratio })),
  }];
  showLoadRatios([...listSeries(run, "load_ratio", "bound_ratio", "lower bound of any routing"),
    ...achievableSeries], listMarkers(run));
  showTree(run);
  const slowestStep = findSlowestStep(run);
  showLimits(run);
  stepSelector.replaceChildren(...run.intervals.map(
    ({ step, label }) => new Option(label === `step ${slowestStep}` ? `${label} (slowest)` : label, step)));
  // If the run lacks the links of the chosen step, an earlier one stands for it.
  stepSelector.selectedIndex = Math.max(0, run.intervals.findLastIndex(({ step }) => step <= chosenStep));
  showSelectedStep();
}

stepPanel.note.append("From the first submission to the last acknowledgement. Faults are red.");
ratioPanel.note.append("The load ratio: the larger of dispatch and combine.",
  runs.some(({ steps }) => steps.some((step) => "link_interval_step_count" in step))
    ? " Steps that were measured as a batch have the batch's ratio." : "");
comparisonPanel.note.append("The speed-up is the median step time of the first run over that of each run.");
comparisonPanel.body.append(createTable(
  ["run", "from", "workload", "faults", "step p50", "step p99", "speed-up", "time ratio p50",
    "load ratio max", "links a token", "failed steps", "refused", "lost"],
  runs.map(({ label, sourceName, workload, steps, summary }) => [
    label, sourceName, workload, steps.flatMap((step) => step.faults).length,
    formatSeconds(summary.step_seconds_p50),
    formatSeconds(summary.step_seconds_p99), formatRatio(computeSpeedUp({ summary })),
    formatRatio(summary.time_ratio_p50),
    formatRatio(summary.load_ratio_max), summary.links_per_token_mean?.toFixed(1) ?? MISSING_VALUE,
    formatCount(summary.failed_step_count), formatCount(summary.refused_count),
    formatCount(summary.lost_count)])));
runSelector.addEventListener("change", showSelectedRun);
stepSelector.addEventListener("change", () => {
  chosenStep = Number(stepSelector.value);
  showSelectedStep();
});
showErrors();
showDifferentSettings();
showSelectedRun();
