// Polls the status of a cluster and redraws the page.

const POLL_INTERVAL_MILLISECONDS = 2000;
// Longer than a poll of a cluster with a paused etcd member, shorter than one without a root.
const STALE_MILLISECONDS = 3000;
const REQUEST_TIMEOUT_MILLISECONDS = 15000;
const MAX_ROW_COUNT = 24;
const MAX_SHORT_ROW_COUNT = 8;
const MAX_STEP_COUNT = 512;
const MOVE_COLOR = getSeriesColor(2);

const banner = addPanel("banner", "No live data", "wide banner current");
const problemPanel = addPanel("problems", "Problems", "wide");
const showTiles = addTiles();
const limitPanel = addPanel("limits", "What limits the steps", "wide");
const stepPanel = addPanel("step-time", "Step time");
const histogramPanel = addPanel("distribution", "Distribution of link load");
const heatPanel = addPanel("heat-map", "Link load on the torus", "wide");
const linkPanel = addPanel("links", "Down, slow and busiest links");
const expertPanel = addPanel("experts", "Hot experts");
const layerPanel = addPanel("layers", "Expert load by layer");
const movePanel = addPanel("moves", "Changes of the placement");
const jobPanel = addPanel("jobs", "Jobs");
const hostPanel = addPanel("hosts", "Hosts and etcd");
const showSteps = addSeriesChart(stepPanel.body, "step", formatSeconds);
const showHistogram = addLoadHistogram(histogramPanel.body);
const showLayerRatios = addSeriesChart(layerPanel.body, "layer", formatRatio);
const layerTable = layerPanel.body.appendChild(createElement("div"));

banner.section.hidden = problemPanel.section.hidden = limitPanel.section.hidden = true;
stepPanel.note.append("The ideal switch is estimated from the expert counts.");
histogramPanel.note.append("Bytes over capacity in the latest step, per directed link.");
heatPanel.note.append("Bytes over capacity in the latest step. Point at a link for its values.");
linkPanel.note.append("Rates are measured by the senders.");
jobPanel.note.append("A job is suspended until its first call, and after a failed step.");

// The status describes only the present, so the page keeps what it has seen, by step number.
const stepsByNumber = new Map();
const idealSecondsByStep = new Map();
const degradationSteps = new Map(); // By link; -1 if the page opened after it.
let clusterId = null;

function recordHistory(status) {
  const isFirstStatus = status.cluster_id !== clusterId;
  clusterId = status.cluster_id;
  if (isFirstStatus) for (const history of [stepsByNumber, idealSecondsByStep, degradationSteps]) history.clear();
  for (const step of status.recent_steps) {
    // Only the root that has recorded a step knows how long etcd took.
    if (step.step_seconds >= (stepsByNumber.get(step.step)?.step_seconds ?? 0)) stepsByNumber.set(step.step, step);
  }
  const latestStep = status.decided_step_count + status.skipped_step_count - 1;
  if (status.estimated_ideal_seconds !== null) {
    idealSecondsByStep.set(latestStep, status.estimated_ideal_seconds);
  }
  for (const history of [stepsByNumber, idealSecondsByStep]) {
    for (const step of history.keys()) {
      if (step <= latestStep - MAX_STEP_COUNT || step > latestStep) history.delete(step);
    }
  }
  // One marker for both directions of a link.
  const names = status.degraded_links.map(
    ({ machine, neighbor }) => `${Math.min(machine, neighbor)}\u2013${Math.max(machine, neighbor)}`);
  for (const name of degradationSteps.keys()) if (!names.includes(name)) degradationSteps.delete(name);
  for (const name of names) {
    if (!degradationSteps.has(name)) degradationSteps.set(name, isFirstStatus ? -1 : latestStep);
  }
}

function listMarkers(steps, placementChanges) {
  const markers = [...degradationSteps].map(([name, step]) => ({ step, label: `slow link ${name}` }));
  steps.forEach(({ step, epoch, status }, index) => {
    if (status === "failed") markers.push({ step, label: "failed" });
    if (index > 0 && epoch !== steps[index - 1].epoch) markers.push({ step, label: `epoch ${epoch}` });
  });
  for (const { step, moved_slot_count: count, error } of placementChanges) {
    if (error === null) markers.push({ step, label: `${formatCount(count)} moves`, color: MOVE_COLOR });
  }
  return markers.filter((marker) => marker.step >= steps[0]?.step && marker.step <= steps.at(-1).step);
}

function listStatusTiles(status) {
  const createCountTile = (count, label) => ({ value: formatCount(count), label, isAlert: count > 0 });
  return [
    {
      value: `${status.member_count} / ${status.machine_count}`,
      label: `members in epoch ${status.epoch}`,
      isAlert: status.dead_machines.length > status.absent_machines.length,
    },
    {
      value: formatSeconds(status.recent_steps.at(-1)?.step_seconds),
      label: `latest of ${formatCount(status.decided_step_count)} steps`,
    },
    {
      value: formatSeconds(findMaximum(status.jobs.map((job) => job.pending_seconds)) || null),
      label: `oldest of ${formatCount(status.pending_step_count)} steps in flight`,
      isAlert: status.problems.some(({ kind }) => kind === "stuck_steps"),
    },
    ...(status.non_durable_step_count > 0 ? [{
      value: formatSeconds(status.non_durable_seconds / status.non_durable_step_count),
      label: `mean of ${formatCount(status.non_durable_step_count)} non-durable steps`,
    }] : []),
    ...(status.expert_mode === "client" ? [createCountTile(status.absent_workers.length, "absent workers")] : []),
    ...(status.drained_machines.length > 0
      ? [{ value: formatCount(status.drained_machines.length), label: `drained: ${formatList(status.drained_machines, 4)}` }]
      : []),
    createCountTile(status.degraded_links.length, "slow links"),
    createCountTile(status.down_links.length, "down links"),
    createCountTile(status.failed_step_count, "failed steps in all"),
    createCountTile(status.refused_token_count, "refused tokens in all"),
    createCountTile(status.under_replicated_result_count, "results that lack a copy"),
    createCountTile(status.lost_result_count, "lost results"),
    { value: formatCount(status.unclaimed_result_count), label: "unclaimed results" },
    { value: formatBytes(status.free_disk_bytes), label: "free disk on this host" },
  ];
}

function showLimits(steps, nonDurableStep) {
  const slowestSteps = [...steps].sort((left, right) => right.step_seconds - left.step_seconds).slice(0, 3);
  const rows = [
    ...(nonDurableStep === null ? [] : [["recent, non-durable", nonDurableStep]]),
    ...steps.slice(-1).map((step) => [`${step.step} (latest)`, step]),
    ...slowestSteps.filter((step) => step !== steps.at(-1)).map((step) => [`${step.step} (slow)`, step]),
  ];
  limitPanel.section.hidden = rows.length === 0;
  updateChildren(limitPanel.note, describeLimits(steps));
  updateChildren(limitPanel.body, createTable(["step", "label", "time", "waited for"], rows.map(([name, step]) =>
    [name, step.label ?? MISSING_VALUE, formatSeconds(step.step_seconds), step.waited_for ?? "it failed"])));
}

function convertLink(link) {
  return {
    ...link, port: DIRECTIONS.indexOf(link.direction), bytes: link.step_bytes, capacity: link.measured_fraction,
  };
}

function showLinks(status) {
  const links = new Map([...status.down_links, ...status.degraded_links, ...status.busiest_links]
    .map(convertLink).map((link) => [formatLinkName(link), link]));
  const getState = (link) => (isLinkLive(link) ? (link.capacity < 1 ? "slow" : "busy") : "down");
  updateChildren(linkPanel.body, createLimitedTable(
    ["link", "state", "rate", "last step", "busy", "peak queue", "weight"],
    [...links].map(([name, link]) => [
      name, getState(link), formatPercent(link.capacity), formatBytes(link.bytes),
      formatSeconds(link.busy_seconds), formatBytes(link.peak_queue_bytes), link.weight.toFixed(2)]),
    MAX_ROW_COUNT));
}

function showExperts(status) {
  const layer = status.recent_steps.at(-1)?.layer;
  updateChildren(expertPanel.note,
    `In the latest step${layer === undefined ? "" : `, of layer ${layer}`}; placement ${status.placement_version}.`);
  updateChildren(expertPanel.body, createTable(
    ["expert", "tokens", "to mean", "hosts"],
    status.hot_experts.map((expert) => [
      expert.expert, formatCount(expert.token_count), formatRatio(expert.mean_ratio),
      formatList(expert.hosts)])));
}

// The table lists the layers with the busiest machines first.
function showLayers({ layers, layer_count: layerCount }) {
  updateChildren(layerPanel.note, "Recent tokens over the mean, if replicas share equally. " +
    `${layers.length} of ${layerCount} layers have been counted.`);
  const listPoints = (getRatio) => layers.map((layer) => ({ x: layer.layer, y: getRatio(layer) }));
  showLayerRatios([
    { label: "hottest expert", color: getSeriesColor(1), points: listPoints((layer) => layer.hot_experts[0].mean_ratio) },
    { label: "busiest machine", color: getSeriesColor(0), points: listPoints((layer) => layer.busiest_mean_ratio) },
  ], []);
  layerPanel.body.querySelector(".chart").hidden = layers.length < 2;
  const describeExpert = (expert) => `${expert.expert}: ${formatRatio(expert.mean_ratio)} on ${expert.replica_count}`;
  updateChildren(layerTable, createLimitedTable(
    ["layer", "replicas", "busiest machine", "hottest experts, on replicas"],
    [...layers].sort((left, right) => right.busiest_mean_ratio - left.busiest_mean_ratio).map((layer) => [
      layer.layer, formatCount(layer.replica_count),
      `${layer.busiest_machine}: ${formatRatio(layer.busiest_mean_ratio)}`,
      layer.hot_experts.map(describeExpert).join(", ")]),
    MAX_SHORT_ROW_COUNT));
}

function showMoves(status) {
  updateChildren(movePanel.note, status.rebalance_slot_count > 0
    ? `The cluster rebalances ${formatCount(status.rebalance_slot_count)} slots a layer. ` : "Rebalancing is off. ",
  status.is_loading_placement ? "Workers are loading the next placement." : "");
  updateChildren(movePanel.body, createLimitedTable(
    ["before step", "placement", "moved slots"],
    [...status.placement_changes].reverse().map(({ step, version, moved_slot_count: count, error }) =>
      (error === null ? [step, version, formatCount(count)] : [step, MISSING_VALUE, `abandoned: ${error}`])),
    2 * MAX_SHORT_ROW_COUNT));
}

function showJobs(status) {
  updateChildren(jobPanel.body, createLimitedTable(
    ["job", "state", "next call", "ranks", "awaited", "joining", "lost"],
    status.jobs.map((job) => [
      job.job, job.state, formatCount(job.next_call), job.ranks.length,
      ...[job.awaited_ranks, job.joining_ranks, job.lost_ranks].map((ranks) => formatList(ranks, 4))]),
    MAX_ROW_COUNT));
}

// Hosts that lack a machine come first.
function showHosts({ hosts, etcd_members: members }) {
  const getRole = (member) => {
    if (member.is_healthy === null) return "unknown";
    return member.is_healthy ? (member.is_leader ? "leader" : "follower") : "unhealthy";
  };
  const getDeadCount = (host) => host.machine_count - host.member_count;
  updateChildren(hostPanel.body,
    createTable(["etcd member", "host", "state"],
      members.map((member) => [member.member, member.host, getRole(member)])),
    createLimitedTable(["host", "members"],
      [...hosts].sort((left, right) => getDeadCount(right) - getDeadCount(left))
        .map((host) => [host.name, `${host.member_count} / ${host.machine_count}`]),
      MAX_ROW_COUNT / 2));
}

function showProblems({ problems }) {
  problemPanel.section.hidden = problems.length === 0;
  updateChildren(problemPanel.body, createElement("ul", { class: "problems" }, ...problems.map(
    (problem) => createElement("li", problem.is_critical ? { class: "critical" } : {}, problem.message))));
}

function showStatus(status) {
  recordHistory(status);
  updateChildren(document.getElementById("controls"),
    `${status.topology}, policy ${status.policy}, link rate ${status.link_rate}, ` +
    `root ${status.root}, updated ${new Date().toLocaleTimeString()}`);
  showProblems(status);
  showTiles(listStatusTiles(status));
  const steps = [...stepsByNumber.values()].sort((left, right) => left.step - right.step);
  const measuredPoints = steps.map((step) => ({ x: step.step, y: step.step_seconds }));
  const idealPoints = [...idealSecondsByStep].map(([x, y]) => ({ x, y }));
  showSteps([
    { label: "measured", color: getSeriesColor(0), points: measuredPoints },
    { label: "ideal switch", color: REFERENCE_COLOR, isReference: true, points: idealPoints },
  ], listMarkers(steps, status.placement_changes));
  const links = status.links.map(convertLink);
  showHistogram([{ label: status.policy, color: getSeriesColor(0), links }]);
  const latest = steps.findLast((step) => step.status !== "failed");
  drawHeatMap(heatPanel.body, status.shape, status.machine_count, links, status.dead_machines,
    { busyShare: (status.busiest_links[0]?.busy_seconds ?? NaN) / latest?.step_seconds, limit: latest?.limit });
  showLimits(steps, status.non_durable_recent_step);
  showLinks(status);
  showExperts(status);
  showLayers(status);
  showMoves(status);
  showJobs(status);
  showHosts(status);
}

// Shows `reason` and dims all earlier values, or with null ends that.
function setStaleReason(reason) {
  banner.section.hidden = reason === null;
  document.querySelector("main").classList.toggle("stale", reason !== null);
  updateChildren(banner.note, reason ?? "");
}

async function fetchStatus() {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch("status.json", { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) })
    .catch(() => { throw new Error("The dashboard's server does not answer."); });
  if (!response.ok) throw new Error(await response.text());
  const status = await response.json();
  if (status.state === "serving") return status;
  throw new Error(`The cluster is ${status.state}: ${status.problems.map(({ message }) => message).join(". ")}`);
}

async function pollStatus() {
  const watchdog = setTimeout(() => {
    if (banner.section.hidden) setStaleReason("The dashboard's server or the cluster's root does not answer.");
  }, STALE_MILLISECONDS);
  try {
    showStatus(await fetchStatus());
    setStaleReason(null);
  } catch (error) {
    setStaleReason(error.message);
  }
  clearTimeout(watchdog);
  setTimeout(pollStatus, POLL_INTERVAL_MILLISECONDS);
}

pollStatus();
