// DOM construction. Strings only ever become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "line", "polygon", "polyline", "text"]);
// As in the alert on nearly full pools.
const WARNING_FILL_PERCENT = 85;

const TONES = {
  healthy: "good", up: "good", active: "good", completed: "good", current: "good", accepted: "good",
  running: "busy", rebalancing: "busy", advice: "busy",
  degraded: "warning", draining: "warning", paused: "warning", stalled: "warning", recovering: "warning", unknown: "warning", warning: "warning",
  deleted: "warning", "delete marker": "warning",
  unavailable: "bad", down: "bad", failed: "bad", hung: "bad", critical: "bad", refused: "bad",
};

export const getElement = (id) => document.getElementById(id);

// Rounds as display.FormatBytes does.
export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 9.95 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

// Shows the characters that are invisible or that reorder their neighbours, so that two keys never look alike by them.
// The joiners stay, because emoji and several scripts need them.
export const formatKey = (key) =>
  key.replace(/[\p{Cc}\p{Bidi_Control}\u00ad\u200b\u2060\ufeff]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

// Makes the children of current equal to those of next. It changes only the nodes that
// differ, so the others keep their focus, text selection and scroll position.
export function patchChildren(current, next) {
  const nextChildren = [...next.childNodes];
  nextChildren.forEach((child, index) => {
    const existing = current.childNodes[index];
    if (!existing) return current.append(child);
    if (existing.nodeName !== child.nodeName) return existing.replaceWith(child);
    if (existing.isEqualNode(child)) return;
    if (child.nodeType === Node.TEXT_NODE) return void (existing.data = child.data);
    for (const name of existing.getAttributeNames()) if (!child.hasAttribute(name)) existing.removeAttribute(name);
    for (const { name, value } of child.attributes) existing.setAttribute(name, value);
    patchChildren(existing, child);
  });
  while (current.childNodes.length > nextChildren.length) current.lastChild.remove();
}

// Shows content above the page, or hides that notice if content is empty.
export function showError(content) {
  getElement("error").hidden = content.length === 0;
  patchChildren(getElement("error"), createElement("div", {}, content));
}

// Shows the commands between backticks as code.
export const createSentence = (text) => text.split(/`([^`]*)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

export const getTone = (state) => TONES[state] ?? "neutral";
export const createBadge = (state) => createElement("span", { class: `badge ${getTone(state)}` }, state);
export const createNotice = (tone, text) => createElement("p", { class: `notice ${tone}` }, createSentence(text));
export const createNote = (text) => createElement("span", { class: "muted" }, createSentence(text));
export const createHeading = (title, ...details) => createElement("div", { class: "heading" }, createElement("h2", {}, title), details);
export const createStatistic = (label, value) => createElement("div", { class: "statistic" }, createNote(label), createElement("strong", {}, value));

function createBar(text, warningPercent) {
  const percent = Number.parseFloat(text);
  if (Number.isNaN(percent)) return text;
  const attributes = { class: percent > warningPercent ? "warning" : "", max: 100, value: percent, "aria-hidden": true };
  return createElement("span", { class: "bar" }, createElement("progress", attributes), text);
}

const CELL_RENDERERS = { state: createBadge, fill: (text) => createBar(text, WARNING_FILL_PERCENT), progress: (text) => createBar(text, Infinity) };

// Renders a table of package display in a region that scrolls, also by keyboard. A cell is a text or an element.
// A note gets a line of its own below its row. renderFirstCell receives the cell and the row's index.
export function createTable(name, { columns, rows }, renderFirstCell = (cell) => cell) {
  const inlineColumns = columns.filter((column) => column.kind !== "note");
  const createRow = (row, rowIndex) => {
    const cells = inlineColumns.map((column, index) => {
      const content = index === 0 ? renderFirstCell(row[0], rowIndex) : CELL_RENDERERS[column.kind]?.(row[index]) ?? row[index];
      return createElement("td", { class: column.kind, "data-title": column.title }, row[index] ? content : []);
    });
    const note = row[inlineColumns.length];
    const noteCell = createElement("td", { class: "note", colspan: inlineColumns.length, "data-title": columns.at(-1).title }, note ?? "");
    return [createElement("tr", {}, cells), note ? createElement("tr", { class: "note" }, noteCell) : []].flat();
  };
  const titles = inlineColumns.map((column) => createElement("th", { class: column.kind, scope: "col" }, column.title));
  return createElement("div", { class: "table", role: "region", "aria-label": name, tabindex: 0 },
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, titles)), createElement("tbody", {}, rows.flatMap(createRow))));
}

export const createNotedTable = (title, table) => [createHeading(title, createNote(table.note)), table.rows.length > 0 ? createTable(title, table) : ""];
