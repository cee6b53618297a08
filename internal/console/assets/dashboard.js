// The view of the cluster. It polls while it is shown.
import { callApi, formatParameters, formatRoute } from "./api.js";
import { renderCharts } from "./charts.js";
import { createElement, createSentence, getElement, patchChildren, showError } from "./elements.js";
import { renderBacklogs, renderDrives, renderNodes, renderPools, renderProblems, renderRebuilds, renderSets, renderSummary, renderUsage } from "./hardware.js";
import { renderFailures, renderHistory, renderReport, renderRun } from "./runs.js";

const POLL_MILLISECONDS = 2000;
// A poll that hangs must not leave an old verdict on the page until its timeout.
const STALE_MILLISECONDS = 7000;
const ARROW_STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity };

// The renderer of each element ID.
const SECTIONS = {
  summary: renderSummary, problems: renderProblems, rebuilds: renderRebuilds, run: renderRun, charts: renderCharts, failures: renderFailures,
  pools: renderPools, nodes: renderNodes, drives: renderDrives, sets: renderSets, backlogs: renderBacklogs, usage: renderUsage,
  report: renderReport, history: renderHistory,
};

let state, updateTime, errorMessage, focusedNode, pollTimer;
let query = {}; // of the next poll
let onNextUpdate; // scrolls or moves the focus, once the page shows the result of a click
let pollNumber = 0; // a reply to any earlier poll is ignored

const isStale = () => Boolean(state) && (Boolean(errorMessage) || Date.now() - updateTime > STALE_MILLISECONDS);

// Returns links to one other working node of each of a few pools.
function createOtherNodeLinks() {
  const nodes = state.node_groups.map((group) => group.nodes.findLast((node) => node.state === "up" && node.endpoint && node.endpoint !== location.host));
  return nodes.filter(Boolean).slice(0, 3).flatMap((node) =>
    [" ", createElement("a", { href: `${location.protocol}//${node.endpoint}${location.pathname}` }, node.name)]);
}

function renderError() {
  const content = errorMessage ? createSentence(errorMessage) : [];
  if (isStale()) {
    const seconds = Math.round((Date.now() - updateTime) / 1000);
    content.push(createElement("p", {}, `The cluster's state is unknown. This page shows it as it was ${seconds}s ago, and keeps trying.`));
    const links = createOtherNodeLinks();
    if (links.length > 0) content.push(createElement("p", {}, "Try another node:", links));
  }
  showError(content);
}

function renderPage() {
  getElement("dashboard").hidden = !state;
  getElement("dashboard").classList.toggle("stale", isStale());
  renderError();
  const view = { nodeFilter: getElement("node-filter").value.trim().toLowerCase(), focusedNode, isStale: isStale(), isSortedBySize: query.buckets === "size" };
  for (const [id, render] of Object.entries(SECTIONS)) patchChildren(getElement(id), createElement("div", {}, state ? render(state, view) : []));
}

async function pollState() {
  clearTimeout(pollTimer);
  const number = ++pollNumber;
  const result = await callApi(`state?${formatParameters(query)}`).catch((error) => error);
  if (number !== pollNumber) return;
  pollTimer = setTimeout(pollState, POLL_MILLISECONDS);
  if (result instanceof Error) {
    errorMessage = `Cannot update this page. ${result.message}`;
    return renderPage();
  }
  [state, updateTime, errorMessage] = [result, Date.now(), undefined];
  renderPage();
  onNextUpdate?.();
  onNextUpdate = undefined;
}

function changeQuery(parameters, onUpdate) {
  Object.assign(query, parameters);
  onNextUpdate = onUpdate;
  pollState();
}

// route.run selects the report. Without it, the report is that of the last run.
export const showDashboard = ({ run }) => changeQuery({ run }, run ? () => getElement("report").scrollIntoView() : undefined);

export function hideDashboard() {
  clearTimeout(pollTimer);
  pollNumber++;
  if (!state && !errorMessage) return;
  [state, errorMessage, query] = [undefined, undefined, {}];
  renderPage();
}

getElement("dashboard").addEventListener("click", ({ target: { dataset, id } }) => {
  const filter = getElement("node-filter");
  if (dataset.node) filter.value = filter.value === dataset.node ? "" : dataset.node;
  if (dataset.run && location.hash === formatRoute({ run: dataset.run })) getElement("report").scrollIntoView();
  if (id === "bucket-order") changeQuery({ buckets: query.buckets === "size" ? "name" : "size" }, () => document.querySelector("#usage .table")?.scrollTo(0, 0));
  if (id === "older-runs") {
    const firstOlderIndex = state.history.rows.length;
    changeQuery({ runs: "all" }, () => document.querySelectorAll("[data-run]")[firstOlderIndex]?.focus());
  }
  renderPage();
});

getElement("nodes").addEventListener("keydown", (event) => {
  if (!(event.key in ARROW_STEPS)) return;
  event.preventDefault();
  const tiles = [...event.target.parentNode.children];
  const tile = tiles[Math.min(Math.max(tiles.indexOf(event.target) + ARROW_STEPS[event.key], 0), tiles.length - 1)];
  tile.focus();
  focusedNode = tile.dataset.node;
  renderPage();
});
getElement("node-filter").addEventListener("input", renderPage);

setInterval(() => isStale() && renderPage(), 1000);
