// Requests to the console's own API, and the parameters in the page's URL.

export const TOKEN_NAME = "poolstore-session";
export const TIMEOUT_MILLISECONDS = 12_000;

export const createNetworkError = () => new Error(`The node at ${location.host} does not answer.`);

// A 401 also raises the event "session-ended", unless the page has another session by then.
export async function callApi(path, options) {
  const token = sessionStorage.getItem(TOKEN_NAME);
  const response = await fetch(`api/${path}`, { ...options, headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) })
    .catch(() => Promise.reject(createNetworkError()));
  if (response.ok) return response.json();
  const message = (await response.text()).trim();
  if (response.status === 401 && token && token === sessionStorage.getItem(TOKEN_NAME)) dispatchEvent(new CustomEvent("session-ended", { detail: message }));
  throw Object.assign(new Error(message), { status: response.status });
}

// Omits the parameters that are empty, false or undefined.
export const formatParameters = (parameters) => String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));

// The fragment holds the view and its location, so that each has a URL. No parameter of it causes a change.
export const getRoute = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
export const formatRoute = (route) => `#${formatParameters(route)}`;
