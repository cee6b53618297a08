// DOM construction. Strings only ever become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "line", "polygon", "polyline", "text"]);
// As in the alert on nearly full pools.
const WARNING_FILL_PERCENT = 85;

const TONES = {
  healthy: "good", up: "good", active: "good", completed: "good",
  running: "busy", rebalancing: "busy", advice: "busy",
  degraded: "warning", draining: "warning", paused: "warning", stalled: "warning", recovering: "warning", unknown: "warning", warning: "warning",
  unavailable: "bad", down: "bad", failed: "bad", hung: "bad", critical: "bad",
};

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

// Shows the commands between backticks as code.
export const createSentence = (text) => text.split(/`([^`]*)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

export const getTone = (state) => TONES[state] ?? "neutral";
export const createBadge = (state) => createElement("span", { class: `badge ${getTone(state)}` }, state);
export const createNotice = (tone, text) => createElement("p", { class: `notice ${tone}` }, createSentence(text));
export const createNote = (text) => createElement("span", { class: "muted" }, createSentence(text));
export const createHeading = (title, ...details) => createElement("div", { class: "heading" }, createElement("h2", {}, title), details);
export const createStatistic = (label, value) => createElement("div", { class: "statistic" }, createNote(label), createElement("strong", {}, value));

function createFillBar(text) {
  const percent = Number.parseFloat(text);
  if (Number.isNaN(percent)) return text;
  const attributes = { class: percent > WARNING_FILL_PERCENT ? "warning" : "", max: 100, value: percent, "aria-hidden": true };
  return createElement("span", { class: "bar" }, createElement("progress", attributes), text);
}

const CELL_RENDERERS = { state: createBadge, fill: createFillBar };

// Renders a table of package display in a region that scrolls, also by keyboard.
// renderFirstCell receives the cell's text and the row's index.
export function createTable(name, { columns, rows }, renderFirstCell = (text) => text) {
  const createCell = (text, column, content) => createElement("td", { class: column.kind, "data-title": column.title }, text ? content : []);
  const createRow = (row, rowIndex) => createElement("tr", {}, row.map((text, index) => {
    const content = index === 0 ? renderFirstCell(text, rowIndex) : CELL_RENDERERS[columns[index].kind]?.(text) ?? text;
    return createCell(text, columns[index], content);
  }));
  const titles = columns.map((column) => createElement("th", { class: column.kind, scope: "col" }, column.title));
  return createElement("div", { class: "table", role: "region", "aria-label": name, tabindex: 0 },
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, titles)), createElement("tbody", {}, rows.map(createRow))));
}
