// The session, and the choice between the two views.
import { callApi, formatRoute, getRoute, TOKEN_NAME } from "./api.js";
import { hideDashboard, showDashboard } from "./dashboard.js";
import { createElement, createSentence, getElement, showError } from "./elements.js";
import { hideObjects, showObjects } from "./objects.js";

const RETRY_MILLISECONDS = 2000;

const VIEWS = [
  { name: "cluster", title: "Cluster", right: "can_monitor", show: showDashboard, hide: hideDashboard },
  { name: "objects", title: "Objects", right: "can_browse", show: showObjects, hide: hideObjects },
];

let session, retryTimer;

function showRoute() {
  const route = getRoute();
  const offered = VIEWS.filter((view) => session?.[view.right]);
  const selected = offered.find((view) => view.name === route.view) ?? offered[0];
  const hasToken = Boolean(sessionStorage.getItem(TOKEN_NAME));
  getElement("login").hidden = hasToken;
  getElement("sign-out").hidden = !hasToken;
  getElement("identity").textContent = session ? `${session.access_key} (${session.permission})` : "";
  getElement("views").replaceChildren(...offered.map((view) =>
    createElement("a", { href: formatRoute({ view: view.name }), "aria-current": view === selected }, view.title)));
  for (const view of VIEWS) if (view !== selected) view.hide();
  selected?.show(route, session);
}

function forgetSession(message) {
  sessionStorage.removeItem(TOKEN_NAME);
  clearTimeout(retryTimer);
  session = undefined;
  showRoute();
  showError(message ? createSentence(message) : []);
}

async function loadSession() {
  const token = sessionStorage.getItem(TOKEN_NAME);
  showRoute();
  if (!token) return;
  const result = await callApi("session").catch((error) => error);
  if (token !== sessionStorage.getItem(TOKEN_NAME)) return;
  if (result instanceof Error) {
    retryTimer = setTimeout(loadSession, RETRY_MILLISECONDS);
    return showError(createSentence(result.message));
  }
  session = result;
  showError([]);
  showRoute();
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
  await loadSession();
});

getElement("sign-out").addEventListener("click", () => {
  const request = callApi("session", { method: "DELETE" });
  history.replaceState(null, "", location.pathname);
  forgetSession(undefined);
  request.catch((error) => {
    if (error.status === 401 || sessionStorage.getItem(TOKEN_NAME)) return;
    forgetSession(`This browser has signed out, but the cluster has not recorded it. ${error.message} ` +
      "A copy of the session's token would work until it expires or its key is revoked.");
  });
});

addEventListener("session-ended", (event) => forgetSession(event.detail));
addEventListener("hashchange", showRoute);
loadSession();
