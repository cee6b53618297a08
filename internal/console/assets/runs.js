import { formatRoute } from "./api.js";
import { createBadge, createElement, createHeading, createNote, createNotedTable, createNotice, createStatistic, createTable, formatKey, getTone } from "./elements.js";

export function renderRun({ run }) {
  if (!run) return [createHeading("No move has run", createNote("Start one with `poolstore rebalance start` or `poolstore decommission start POOL`."))];
  return [
    createHeading(run.title, createBadge(run.state), createNote(run.percent)),
    run.message ? createNotice(getTone(run.state), run.message) : "",
    createElement("progress", { class: getTone(run.state), value: run.progress, "aria-label": "Progress" }),
    createElement("div", { class: "statistics" }, run.figures.map((figure) => createStatistic(figure.label, figure.value))),
  ];
}

export function renderFailures({ failures }) {
  if (!failures) return [];
  const rows = failures.rows.map(([bucket, key, ...others]) => [bucket, formatKey(key), ...others]);
  return createNotedTable("Failed or waiting versions", { ...failures, rows });
}

export function renderReport({ history: { report, report_note: note } }) {
  if (!report) return note ? [createHeading("Report"), createNotice("warning", formatKey(note))] : [];
  return [
    createHeading("Report", createNote(report.title)),
    createTable("Account", report.account),
    report.runs ? createTable("Runs of this drain", report.runs) : "",
    createNotice("neutral", formatKey(report.verdict.join(" "))),
    ...[...report.times, ...report.figures.map((figure) => `${figure.label}: ${figure.value}`)].map((line) => createElement("p", { class: "muted" }, line)),
  ];
}

export function renderHistory({ history }) {
  if (history.rows.length === 0) return [];
  const createLink = (text, index) => {
    const run = history.run_ids[index];
    return createElement("a", { href: formatRoute({ run }), "data-run": run, "aria-current": run === history.reported_run, title: "Show the report" }, text);
  };
  return [
    createHeading("Runs"),
    createTable("Runs", history, createLink),
    history.has_older ? createElement("button", { class: "link", id: "older-runs" }, "Show older runs") : "",
  ];
}
