import { createBadge, createElement, createHeading, createNote, createNotedTable, createNotice, createSentence, createTable, getTone } from "./elements.js";

const MAX_DRIVE_ROWS = 50;
// Above this, tiles omit their node's name, so that a thousand fit on one screen.
const MAX_NAMED_TILES = 100;

const isProblem = (state) => ["warning", "bad"].includes(getTone(state));

// An unreachable cluster has no known health, whatever it was at the last update.
export const renderSummary = (state, { isStale }) => [
  createBadge(isStale ? "unknown" : state.health),
  createNote(`Cluster ${state.cluster_id}. ${state.summary}${state.age_seconds >= 1 ? ` Nodes polled ${Math.round(state.age_seconds)}s ago.` : ""}`),
];

export function renderProblems(state) {
  const notices = (state.problems ?? []).map((problem) => createElement("div", { class: `notice ${getTone(problem.severity)}` },
    createElement("strong", {}, `${problem.severity}: `, createSentence(`${problem.cause}.`)),
    createElement("p", {}, problem.impact),
    createElement("p", {}, createSentence(`Next: ${problem.remedy}.`))));
  if (state.waiting_servers) notices.push(createNotice("busy", state.waiting_servers));
  return notices;
}

export const renderPools = (state) => [createHeading("Pools"), createTable("Pools", state.pools)];

export const renderSets = ({ sets }) => createNotedTable("Erasure sets", sets);
export const renderBacklogs = ({ backlogs }) => (backlogs ? createNotedTable("Backlogs", backlogs) : []);
export const renderRebuilds = ({ rebuilds }) => (rebuilds.rows.length > 0 ? [createHeading("Rebuilds"), createTable("Rebuilds", rebuilds)] : []);

export const renderUsage = ({ usage }, { isSortedBySize }) => [
  createHeading("Buckets", createElement("button", { class: "link", id: "bucket-order" }, isSortedBySize ? "Sort by name" : "Sort by size"),
    createNote(usage.note)),
  usage.rows.length > 0 ? createTable("Buckets", usage) : createNote(usage.note ? "" : "There is no bucket."),
];

function listDrives({ drives }) {
  const [nodeIndex, stateIndex] = ["Node", "State"].map((title) => drives.columns.findIndex((column) => column.title === title));
  return drives.rows.map((row) => ({ row, node: row[nodeIndex], hasProblem: isProblem(row[stateIndex]) }));
}

// Each pool is one tab stop. The arrow keys move between its nodes.
export function renderNodes(state, { nodeFilter, focusedNode }) {
  const degradedNodes = new Set(listDrives(state).filter((drive) => drive.hasProblem).map((drive) => drive.node));
  const hasNames = state.node_groups.flatMap((group) => group.nodes).length <= MAX_NAMED_TILES;
  const createTile = (node, isTabStop) => {
    const problem = node.problem ?? (degradedNodes.has(node.name) ? "a drive has a problem" : "");
    const tone = node.state === "up" && problem ? "warning" : getTone(node.state);
    const label = `${node.name}: ${node.state}${problem ? `; ${problem}` : ""}`;
    const attributes = {
      class: `tile ${tone}`, title: label, "aria-label": label, "aria-pressed": node.name.toLowerCase() === nodeFilter,
      "data-node": node.name, tabindex: isTabStop ? 0 : -1,
    };
    return createElement("button", attributes, [{ warning: "!", bad: "×" }[tone], hasNames && node.name].filter(Boolean).join(" "));
  };
  return state.node_groups.map(({ pool, nodes }) => {
    const tabStopIndex = Math.max(nodes.findIndex((node) => node.name === focusedNode), 0);
    return createElement("div", {}, pool, createElement("div", { class: "tiles", role: "toolbar", "aria-label": `Nodes of ${pool}` },
      nodes.map((node, index) => createTile(node, index === tabStopIndex))));
  });
}

function selectDrives(drives, filter) {
  if (!filter) return drives.filter((drive) => drive.hasProblem);
  const exactMatches = drives.filter((drive) => drive.node.toLowerCase() === filter);
  return exactMatches.length > 0 ? exactMatches : drives.filter((drive) => drive.node.toLowerCase().includes(filter));
}

export function renderDrives(state, { nodeFilter }) {
  const rows = selectDrives(listDrives(state), nodeFilter).map((drive) => drive.row);
  if (rows.length === 0) return [createNote(nodeFilter ? "No node matches." : "No drive has a problem. Select a node to see its drives.")];
  return [
    createTable("Drives", { columns: state.drives.columns, rows: rows.slice(0, MAX_DRIVE_ROWS) }),
    createNote(rows.length > MAX_DRIVE_ROWS ? `${rows.length - MAX_DRIVE_ROWS} more drives are not shown.` : ""),
  ];
}
