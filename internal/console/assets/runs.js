import { createBadge, createElement, createHeading, createNote, createNotice, createStatistic, createTable, getTone } from "./elements.js";

export function renderRun({ run }) {
  if (!run) return [createHeading("No move has run", createNote("Start one with `poolstore rebalance start` or `poolstore decommission start POOL`."))];
  return [
    createHeading(run.title, createBadge(run.state), createNote(run.percent)),
    run.message ? createNotice(getTone(run.state), run.message) : "",
    createElement("progress", { class: getTone(run.state), value: run.progress, "aria-label": "Progress" }),
    createElement("div", { class: "statistics" }, run.figures.map((figure) => createStatistic(figure.label, figure.value))),
  ];
}

export const renderFailures = ({ failures }) =>
  (failures ? [createHeading("Failed or waiting versions", createNote(failures.note)), createTable("Failed versions", failures)] : []);

export function renderReport({ history: { report } }) {
  if (!report) return [];
  return [
    createHeading("Report", createNote(report.title)),
    createTable("Account", report.account),
    report.runs ? createTable("Runs of this drain", report.runs) : "",
    createNotice("neutral", report.verdict.join(" ")),
    ...[...report.times, ...report.figures.map((figure) => `${figure.label}: ${figure.value}`)].map((line) => createElement("p", { class: "muted" }, line)),
  ];
}

export function renderHistory({ history }) {
  if (history.rows.length === 0) return [];
  const createLink = (text, index) => createElement("button",
    { class: "link", "data-run": history.run_ids[index], "aria-current": history.run_ids[index] === history.reported_run, title: "Show the report" }, text);
  return [
    createHeading("Runs"),
    createTable("Runs", history, createLink),
    history.has_older ? createElement("button", { class: "link", id: "older-runs" }, "Show older runs") : "",
  ];
}
