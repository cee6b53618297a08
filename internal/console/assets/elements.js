// DOM construction and formatting. Strings only ever become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "line", "polygon", "polyline", "text"]);

const TONES = {
  healthy: "good", up: "good", active: "good", completed: "good",
  running: "busy", rebalancing: "busy",
  degraded: "warning", draining: "warning", stalled: "warning", recovering: "warning",
  unavailable: "bad", down: "bad", failed: "bad",
};

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export const getTone = (state) => TONES[state] ?? "neutral";
export const createBadge = (state) => createElement("span", { class: `badge ${getTone(state)}` }, state);
export const createNotice = (tone, text) => createElement("p", { class: `notice ${tone}` }, text);
export const createNote = (text) => createElement("span", { class: "muted" }, text);
export const createHeading = (title, ...details) => createElement("div", { class: "heading" }, createElement("h2", {}, title), details);
export const createStatistic = (label, value) => createElement("div", { class: "statistic" }, createNote(label), createElement("strong", {}, value));

// Each column is [title, CSS class, function from a row to the cell's content].
export function createTable(rows, columns) {
  const createRow = (row) => createElement("tr", {}, columns.map(([, style, getCell]) => createElement("td", { class: style }, getCell(row))));
  const titles = columns.map(([title, style]) => createElement("th", { class: style, scope: "col" }, title));
  return createElement("table", {}, createElement("thead", {}, createElement("tr", {}, titles)), createElement("tbody", {}, rows.map(createRow)));
}

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatPercent = (fraction) => `${(Math.floor(1000 * fraction) / 10).toFixed(1)}%`;
export const formatLatency = (seconds) => (seconds < 1 ? `${Number((1000 * seconds).toPrecision(3))} ms` : `${seconds.toFixed(1)} s`);

export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${Number((bytes / 1024 ** exponent).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

export function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes > 0 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.round(seconds)} s`;
}
