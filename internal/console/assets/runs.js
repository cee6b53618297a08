import {
  createBadge, createElement, createHeading, createNote, createNotice, createStatistic, createTable,
  formatBytes, formatCount, formatDuration, formatPercent, getTone,
} from "./elements.js";

const formatTitle = (run) => (run.pool ? `Decommission of ${run.pool}` : "Rebalance");
const formatStart = (run) => new Date(run.start_time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const isActive = (run) => run.state === "running" || run.state === "stalled";

export function renderRun({ run, throttle }) {
  if (!run) return [createHeading("No move has run", createNote("Start one with poolstore rebalance start or poolstore decommission start POOL."))];
  const doneCount = run.moved_versions + run.deleted_versions;
  const fraction = run.progress;
  const remaining = run.eta_seconds === null ? "unknown" : formatDuration(run.eta_seconds);
  return [
    createHeading(formatTitle(run), createBadge(run.state),
      createNote(`${formatPercent(fraction)} · run ${run.run_id} · started ${formatStart(run)} by ${run.started_by} · throttle ${throttle}`)),
    run.message ? createNotice(getTone(run.state), run.message) : "",
    createElement("progress", { class: getTone(run.state), value: fraction, "aria-label": "Progress" }),
    createElement("div", { class: "statistics" },
      createStatistic("Versions", `${formatCount(doneCount)} of ${formatCount(run.total_versions)}`),
      createStatistic("Bytes", `${formatBytes(run.moved_bytes)} of ${formatBytes(run.total_bytes)}`),
      isActive(run) ? createStatistic("Time remaining", remaining) : createStatistic("Duration", formatDuration(run.elapsed_seconds)),
      createStatistic("Failed versions", formatCount(run.failed_versions))),
  ];
}

export function renderFailures(state) {
  if (!state.run?.failed_versions) return [];
  return [
    createHeading("Failed versions", createNote(`They stay on their source. Starting the run again retries them. ${state.failures_note}`)),
    createTable(state.failures ?? [], [
      ["Bucket", "", (failure) => failure.bucket],
      ["Key", "wrap", (failure) => failure.key],
      ["Version", "", (failure) => failure.version_id],
      ["Source", "", (failure) => `${failure.source_pool}, set ${failure.source_set}`],
      ["Cause", "wrap", (failure) => failure.cause],
    ]),
  ];
}

function createVerdict(run) {
  if (run.safe_to_power_off) return createNotice("good", `The account balances and ${run.pool} is empty. It is safe to power off.`);
  if (isActive(run)) return createNotice("neutral", "The run is in progress. Keep every pool powered on.");
  if (!run.account.balanced) return createNotice("bad", "The account does not balance. Keep every pool powered on.");
  return createNotice(getTone(run.state), `The run ${run.state}, and the account balances.${run.pool ? ` Keep ${run.pool} powered on.` : ""}`);
}

export function renderReport(state, selection) {
  const run = state.runs?.find((listed) => listed.run_id === selection.runId) ?? state.run;
  if (!run) return [];
  const { account } = run;
  const rows = [["At the seal", account.sealed], ["Moved and verified", account.moved],
    ["Deleted by clients", account.deleted_by_clients], ["Still on the sources", account.remaining]];
  const countColumns = Object.entries({ Versions: "versions", Markers: "markers", Tiered: "tiered_versions", Bytes: "bytes" })
    .map(([title, field]) => [title, "number", ([, counts]) => formatCount(counts[field])]);
  return [
    createHeading(`Report of run ${run.run_id}`),
    createTable(rows, [["", "", ([label]) => label], ...countColumns]),
    createVerdict(run),
    createNote(`Digest by sources ${account.source_digest}, by targets ${account.target_digest}`),
  ];
}

export function renderHistory({ runs }) {
  if (!runs?.length) return [];
  return [
    createHeading("Recent runs"),
    createTable(runs, [
      ["Run", "", (run) => createElement("button", { class: "link", "data-run": run.run_id, title: "Show the report" }, `${run.run_id}. ${formatTitle(run)}`)],
      ["State", "", (run) => createBadge(run.state)],
      ["Started", "", formatStart],
      ["Moved", "number", (run) => formatCount(run.moved_versions)],
    ]),
  ];
}
