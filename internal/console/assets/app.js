import { renderCharts } from "./charts.js";
import { renderDrives, renderNodes, renderPools, renderProblems, renderSummary } from "./hardware.js";
import { renderFailures, renderHistory, renderReport, renderRun } from "./runs.js";

const POLL_MILLISECONDS = 2000;
const TIMEOUT_MILLISECONDS = 12_000;
const TOKEN_NAME = "poolstore-session";

// The renderer of each element ID.
const SECTIONS = {
  summary: renderSummary, problems: renderProblems, run: renderRun, charts: renderCharts, failures: renderFailures,
  pools: renderPools, nodes: renderNodes, drives: renderDrives, report: renderReport, history: renderHistory,
};

const getElement = (id) => document.getElementById(id);
let state, selectedRunId, pollTimer;

async function callApi(path, options) {
  const response = await fetch(`api/${path}`, { ...options, signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  getElement("dashboard").classList.toggle("stale", Boolean(message));
}

function renderPage() {
  const isSignedIn = Boolean(sessionStorage.getItem(TOKEN_NAME));
  getElement("login").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  getElement("dashboard").hidden = !state;
  const selection = { runId: selectedRunId, nodeFilter: getElement("node-filter").value.trim().toLowerCase() };
  for (const [id, render] of Object.entries(SECTIONS)) {
    const next = getElement(id).cloneNode();
    if (state) next.append(...render(state, selection));
    // An unchanged section keeps its text selection, focus and tooltips.
    if (!next.isEqualNode(getElement(id))) getElement(id).replaceChildren(...next.childNodes);
  }
}

function endSession(message) {
  sessionStorage.removeItem(TOKEN_NAME);
  clearTimeout(pollTimer);
  state = undefined;
  showError(message);
  renderPage();
}

async function pollState() {
  const token = sessionStorage.getItem(TOKEN_NAME);
  const result = await callApi("state", { headers: { Authorization: `Bearer ${token}` } }).catch((error) => error);
  if (token !== sessionStorage.getItem(TOKEN_NAME)) return;
  if (result.status === 401) return endSession(result.message);
  pollTimer = setTimeout(pollState, POLL_MILLISECONDS);
  if (result instanceof Error) return showError(`Cannot update this page; retrying. ${result.message}`);
  state = result;
  showError("");
  renderPage();
}

getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const body = JSON.stringify({ access_key: getElement("access-key").value.trim(), secret_key: getElement("secret-key").value.trim() });
  getElement("secret-key").value = "";
  try {
    sessionStorage.setItem(TOKEN_NAME, (await callApi("session", { method: "POST", body })).token);
  } catch (error) {
    return showError(error.message);
  }
  renderPage();
  await pollState();
});

getElement("dashboard").addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.node) getElement("node-filter").value = dataset.node;
  if (dataset.run) selectedRunId = Number(dataset.run);
  renderPage();
});
getElement("node-filter").addEventListener("input", renderPage);
getElement("sign-out").addEventListener("click", () => endSession(""));

renderPage();
if (sessionStorage.getItem(TOKEN_NAME)) pollState();
