import { createBadge, createElement, createHeading, createNote, createNotice, createTable, formatBytes, formatCount, formatPercent, getTone } from "./elements.js";

const SLOT_COUNT = 65536;
const MAX_DRIVE_ROWS = 50;

const hasProblem = (drive) => ["warning", "bad"].includes(getTone(drive.state));

export const renderSummary = (state) => [
  createBadge(state.health),
  createNote(`Cluster ${state.cluster_id} · map epoch ${state.epoch} · control leader ${state.control_leader}`),
];

export function renderProblems(state) {
  const notices = (state.problems ?? []).map((problem) => createNotice(getTone(state.health), problem));
  if (state.waiting_servers?.length) notices.push(createNotice("busy", `Servers waiting for poolstore pool add: ${state.waiting_servers.length}`));
  return notices;
}

function createFillBar(pool) {
  const fraction = pool.used_bytes / Math.max(pool.capacity_bytes, 1);
  const bar = createElement("progress", { class: fraction > 0.85 ? "warning" : "", value: fraction, "aria-label": `Fill of ${pool.name}` });
  return createElement("div", { class: "fill" }, bar, formatPercent(fraction));
}

export const renderPools = (state) => [
  createHeading("Pools"),
  createTable(state.pools, [
    ["Pool", "", (pool) => pool.name],
    ["State", "", (pool) => createBadge(pool.state)],
    ["Fill", "", createFillBar],
    ["Used", "number", (pool) => formatBytes(pool.used_bytes)],
    ["Capacity", "number", (pool) => formatBytes(pool.capacity_bytes)],
    ["Versions", "number", (pool) => formatCount(pool.version_count)],
    ["New writes", "number", (pool) => formatPercent(pool.slot_count / SLOT_COUNT)],
    ["Sets", "number", (pool) => `${pool.set_count} × (${pool.data_shards}+${pool.parity_shards})`],
  ]),
];

export function renderNodes(state) {
  const degradedNodes = new Set(state.drives.filter(hasProblem).map((drive) => drive.node));
  const createTile = (node) => {
    const tone = node.state === "up" && degradedNodes.has(node.name) ? "warning" : getTone(node.state);
    const title = `${node.name} (${node.address}): ${node.problem ?? node.state}`;
    return createElement("button", { class: `tile ${tone}`, title, "aria-label": title, "data-node": node.name, tabindex: -1 }, { warning: "!", bad: "×" }[tone] ?? "");
  };
  return state.pools.map((pool) => createElement("div", {},
    `${pool.name} `, createNote(pool.state === "retired" ? "retired" : `${pool.nodes_up} of ${pool.node_count} up`),
    createElement("div", { class: "tiles" }, state.nodes.filter((node) => node.pool === pool.name).map(createTile))));
}

function selectDrives(drives, filter) {
  if (!filter) return drives.filter(hasProblem);
  const exactMatches = drives.filter((drive) => drive.node.toLowerCase() === filter);
  return exactMatches.length > 0 ? exactMatches : drives.filter((drive) => drive.node.toLowerCase().includes(filter));
}

export function renderDrives(state, { nodeFilter }) {
  const drives = selectDrives(state.drives, nodeFilter);
  if (drives.length === 0) return [createNote(nodeFilter ? "No node matches." : "No drive has a problem. Select a node to see its drives.")];
  const setStates = new Map(state.sets.map((set) => [set.id, set.state]));
  return [
    createTable(drives.slice(0, MAX_DRIVE_ROWS), [
      ["Node", "", (drive) => drive.node],
      ["Drive", "wrap", (drive) => drive.path],
      ["State", "", (drive) => createBadge(drive.state)],
      ["Set", "", (drive) => (drive.set ? [`${drive.pool}, set ${drive.set} `, createBadge(setStates.get(drive.set) ?? "retired")] : "")],
      ["Free", "number", (drive) => formatBytes(drive.available_bytes)],
      ["Size", "number", (drive) => formatBytes(drive.total_bytes)],
    ]),
    drives.length > MAX_DRIVE_ROWS ? createNote(`${formatCount(drives.length - MAX_DRIVE_ROWS)} more drives are not shown.`) : "",
  ];
}
