// Polls the status of a cluster and redraws the page.

const POLL_INTERVAL_MILLISECONDS = 2000;
const MAX_LISTED_LINK_COUNT = 9;

const banner = addPanel("banner", "No live data", "wide banner");
const showTiles = addTiles();
const stepPanel = addPanel("step-time", "Step time");
const histogramPanel = addPanel("distribution", "Distribution of link load");
const heatPanel = addPanel("heat-map", "Link load on the torus", "wide");
const linkPanel = addPanel("links", "Degraded, down and busiest links");
const expertPanel = addPanel("experts", "Hot experts");
const showSteps = addStepChart(stepPanel.body, formatSeconds);
const showHistogram = addLoadHistogram(histogramPanel.body);

banner.section.hidden = true;
stepPanel.note.append("At the root. The ideal switch is estimated from the expert counts.");
histogramPanel.note.append("Bytes over capacity in the latest step, per directed link.");
heatPanel.note.append("Bytes over capacity in the latest step. Point at a link for its values.");
linkPanel.note.append("Rates are measured by the senders.");
expertPanel.note.append("In the latest step.");

// The status describes only the present, so the page keeps what it has seen, by step number.
const idealSecondsByStep = new Map();
const degradationSteps = new Map(); // The step is -1 if the page opened after it.
let isFirstStatus = true;

function formatLinkName(link) {
  return `${link.machine} ${link.direction}`;
}

function recordHistory(status) {
  const steps = status.recent_steps;
  const latestStep = steps.at(-1)?.step ?? 0;
  if (status.estimated_ideal_seconds !== null) {
    idealSecondsByStep.set(latestStep, status.estimated_ideal_seconds);
  }
  for (const step of idealSecondsByStep.keys()) {
    if (step < steps[0]?.step || step > latestStep) idealSecondsByStep.delete(step);
  }
  // One marker for both directions of a link.
  const names = status.degraded_links.map(
    ({ machine, neighbor }) => `${Math.min(machine, neighbor)}\u2013${Math.max(machine, neighbor)}`);
  for (const name of degradationSteps.keys()) if (!names.includes(name)) degradationSteps.delete(name);
  for (const name of names) {
    if (!degradationSteps.has(name)) degradationSteps.set(name, isFirstStatus ? -1 : latestStep);
  }
  isFirstStatus = false;
}

function listMarkers(steps) {
  const markers = [...degradationSteps].map(([name, step]) => ({ step, label: `slow link ${name}` }));
  steps.forEach(({ step, epoch, status }, index) => {
    if (status === "failed") markers.push({ step, label: "failed" });
    if (index > 0 && epoch !== steps[index - 1].epoch) markers.push({ step, label: `epoch ${epoch}` });
  });
  return markers.filter((marker) => marker.step >= steps[0]?.step);
}

function listStatusTiles(status) {
  const createCountTile = (count, label) => ({ value: formatCount(count), label, isAlert: count > 0 });
  return [
    {
      value: `${status.member_count} / ${status.machine_count}`,
      label: `members in epoch ${status.epoch}`,
      isAlert: status.dead_machines.length > 0,
    },
    {
      value: formatSeconds(status.recent_steps.at(-1)?.step_seconds),
      label: `latest of ${formatCount(status.decided_step_count)} steps`,
    },
    createCountTile(status.degraded_links.length + status.down_links.length, "degraded or down links"),
    createCountTile(status.failed_step_count, "failed steps"),
    createCountTile(status.refused_token_count, "refused tokens"),
    createCountTile(status.under_replicated_result_count, "results that lack a copy"),
  ];
}

function showTables(status) {
  const links = new Map([...status.degraded_links, ...status.down_links, ...status.busiest_links]
    .map((link) => [formatLinkName(link), link]));
  linkPanel.body.replaceChildren(createTable(
    ["link", "rate", "last step", "busy", "peak queue", "weight"],
    [...links].slice(0, MAX_LISTED_LINK_COUNT).map(([name, link]) => [
      `${name} to ${link.neighbor}`, formatPercent(link.measured_fraction),
      formatBytes(link.step_bytes), formatSeconds(link.busy_seconds),
      formatBytes(link.peak_queue_bytes), link.weight.toFixed(2)])));
  expertPanel.body.replaceChildren(createTable(
    ["expert", "tokens", "to mean", "hosts"],
    status.hot_experts.map((expert) => [
      expert.expert, formatCount(expert.token_count), formatRatio(expert.mean_ratio),
      expert.hosts.join(", ")])));
}

function showStatus(status) {
  recordHistory(status);
  document.getElementById("controls").replaceChildren(
    `${status.topology}, policy ${status.policy}, link rate ${status.link_rate}, ` +
    `root ${status.root}, updated ${new Date().toLocaleTimeString()}`);
  showTiles(listStatusTiles(status));
  const steps = status.recent_steps;
  const measuredPoints = steps.map((step) => ({ x: step.step, y: step.step_seconds }));
  const idealPoints = [...idealSecondsByStep].map(([x, y]) => ({ x, y }));
  showSteps([
    { label: status.policy, color: getSeriesColor(0), points: measuredPoints },
    { label: "ideal switch", color: REFERENCE_COLOR, isReference: true, points: idealPoints },
  ], listMarkers(steps));
  const links = status.links.map((link) => ({
    machine: link.machine,
    port: DIRECTIONS.indexOf(link.direction),
    bytes: link.step_bytes,
    capacity: link.measured_fraction,
  }));
  showHistogram([{ label: status.policy, color: getSeriesColor(0), links }]);
  drawHeatMap(heatPanel.body, status.shape, status.machine_count, links, status.dead_machines);
  showTables(status);
}

async function fetchStatus() {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch("status.json", { headers });
  if (!response.ok) throw new Error(await response.text());
  const status = await response.json();
  if (status.state !== "serving") throw new Error(`The cluster is ${status.state}: ${status.error}`);
  return status;
}

async function pollStatus() {
  try {
    showStatus(await fetchStatus());
    banner.section.hidden = true;
  } catch (error) {
    banner.note.replaceChildren(error.message);
    banner.section.hidden = false;
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLISECONDS);
}

pollStatus();
