import { renderCharts } from "./charts.js";
import { createElement, createSentence, patchChildren } from "./elements.js";
import { renderDrives, renderNodes, renderPools, renderProblems, renderSummary, renderUsage } from "./hardware.js";
import { renderFailures, renderHistory, renderReport, renderRun } from "./runs.js";

const POLL_MILLISECONDS = 2000;
const TIMEOUT_MILLISECONDS = 12_000;
// A poll that hangs must not leave an old verdict on the page until its timeout.
const STALE_MILLISECONDS = 7000;
const TOKEN_NAME = "poolstore-session";
const ARROW_STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity };

// The renderer of each element ID.
const SECTIONS = {
  summary: renderSummary, problems: renderProblems, run: renderRun, charts: renderCharts, failures: renderFailures,
  pools: renderPools, nodes: renderNodes, drives: renderDrives, usage: renderUsage, report: renderReport, history: renderHistory,
};

const getElement = (id) => document.getElementById(id);
let state, updateTime, errorMessage, focusedNode, pollTimer;
let query = {}; // of the next poll
let onNextUpdate; // scrolls or moves the focus, once the page shows the result of a click
let pollNumber = 0; // a reply to any earlier poll is ignored

async function callApi(path, options) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_NAME)}` };
  const response = await fetch(`api/${path}`, { ...options, headers, signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) })
    .catch(() => Promise.reject(new Error(`The node at ${location.host} does not answer.`)));
  if (!response.ok) throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
  return response.json();
}

const isStale = () => Boolean(state) && (Boolean(errorMessage) || Date.now() - updateTime > STALE_MILLISECONDS);

// Returns links to one other working node of each of a few pools.
function createOtherNodeLinks() {
  const nodes = state.node_groups.map((group) => group.nodes.findLast((node) => node.state === "up" && node.endpoint && node.endpoint !== location.host));
  return nodes.filter(Boolean).slice(0, 3).flatMap((node) =>
    [" ", createElement("a", { href: `${location.protocol}//${node.endpoint}${location.pathname}` }, node.name)]);
}

function renderError() {
  const content = createSentence(errorMessage ?? "");
  if (isStale()) {
    const seconds = Math.round((Date.now() - updateTime) / 1000);
    content.push(createElement("p", {}, `The cluster's state is unknown. This page shows it as it was ${seconds}s ago, and keeps trying.`));
    const links = createOtherNodeLinks();
    if (links.length > 0) content.push(createElement("p", {}, "Try another node:", links));
  }
  getElement("error").hidden = !errorMessage && !isStale();
  patchChildren(getElement("error"), createElement("div", {}, content));
}

function renderPage() {
  const isSignedIn = Boolean(sessionStorage.getItem(TOKEN_NAME));
  getElement("login").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  getElement("dashboard").hidden = !state;
  getElement("dashboard").classList.toggle("stale", isStale());
  renderError();
  const view = { nodeFilter: getElement("node-filter").value.trim().toLowerCase(), focusedNode, isStale: isStale(), isSortedBySize: query.buckets === "size" };
  for (const [id, render] of Object.entries(SECTIONS)) patchChildren(getElement(id), createElement("div", {}, state ? render(state, view) : []));
}

function forgetSession(message) {
  sessionStorage.removeItem(TOKEN_NAME);
  clearTimeout(pollTimer);
  pollNumber++;
  [state, errorMessage, query] = [undefined, message, {}];
  renderPage();
}

async function pollState() {
  clearTimeout(pollTimer);
  const number = ++pollNumber;
  const result = await callApi(`state?${new URLSearchParams(query)}`).catch((error) => error);
  if (number !== pollNumber) return;
  if (result.status === 401) return forgetSession(result.message);
  pollTimer = setTimeout(pollState, POLL_MILLISECONDS);
  if (result instanceof Error) {
    errorMessage = `Cannot update this page. ${result.message}`;
    return renderPage();
  }
  // When a run starts or ends, the report returns to it.
  const hasRunChanged = result.run?.id !== state?.run?.id || result.run?.state !== state?.run?.state;
  [state, updateTime, errorMessage] = [result, Date.now(), undefined];
  if (hasRunChanged && query.run) {
    delete query.run;
    return pollState();
  }
  renderPage();
  onNextUpdate?.();
  onNextUpdate = undefined;
}

function changeQuery(parameters, onUpdate) {
  Object.assign(query, parameters);
  onNextUpdate = onUpdate;
  pollState();
}

getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const body = JSON.stringify({ access_key: getElement("access-key").value.trim(), secret_key: getElement("secret-key").value.trim() });
  getElement("secret-key").value = "";
  try {
    sessionStorage.setItem(TOKEN_NAME, (await callApi("session", { method: "POST", body })).token);
  } catch (error) {
    return forgetSession(error.message);
  }
  errorMessage = undefined;
  renderPage();
  await pollState();
});

getElement("sign-out").addEventListener("click", () => {
  const request = callApi("session", { method: "DELETE" });
  forgetSession(undefined);
  request.catch((error) => {
    if (error.status === 401 || sessionStorage.getItem(TOKEN_NAME)) return;
    forgetSession(`This browser has signed out, but the cluster has not recorded it. ${error.message} ` +
      "A copy of the session's token would work until it expires or its key is revoked.");
  });
});

getElement("dashboard").addEventListener("click", ({ target: { dataset, id } }) => {
  const filter = getElement("node-filter");
  if (dataset.node) filter.value = filter.value === dataset.node ? "" : dataset.node;
  if (dataset.run) changeQuery({ run: dataset.run }, () => getElement("report").scrollIntoView());
  if (id === "bucket-order") changeQuery({ buckets: query.buckets === "size" ? "name" : "size" });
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
renderPage();
if (sessionStorage.getItem(TOKEN_NAME)) pollState();
