import { createElement, createStatistic, formatBytes } from "./elements.js";

const formatCount = (count) => Math.floor(count).toLocaleString("en-US");
const formatLatency = (seconds) => (seconds < 1 ? `${Number((1000 * seconds).toPrecision(3))} ms` : `${seconds.toFixed(1)} s`);

const PLOT = { left: 48, right: 278, top: 8, bottom: 92 };
// A poll takes under 5 s even while nodes are down, so a longer gap is an outage or a page that was not shown.
const MAX_GAP_MILLISECONDS = 7000;

const CHARTS = [
  { title: "Versions moved per second", field: "versions_per_second", format: formatCount, minimum: 2, tone: "busy" },
  { title: "Bytes moved per second", field: "bytes_per_second", format: formatBytes, minimum: 1024, tone: "busy" },
  { title: "Client latency, p99", field: "p99_seconds", format: formatLatency, minimum: 0.001, tone: "good" },
  { title: "Client requests per second", field: "requests_per_second", format: formatCount, minimum: 2, tone: "good" },
];

function chooseAxisMaximum(chart, points) {
  const maximum = Math.max(chart.minimum, ...points.map((point) => point.value));
  if (chart.format === formatBytes) return 2 ** Math.ceil(Math.log2(maximum));
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= maximum);
}

// A line is not drawn across a time without a value.
function splitAtGaps(points) {
  const segments = [[]];
  points.forEach((point, index) => {
    if (point.value === null || point.time - points[index - 1]?.time > MAX_GAP_MILLISECONDS) segments.push([]);
    if (point.value !== null) segments.at(-1).push(point);
  });
  return segments.filter((segment) => segment.length > 0);
}

function createChart(chart, samples) {
  const points = samples.map((sample) => ({ time: Date.parse(sample.time), value: sample[chart.field] }));
  const end = points.at(-1)?.time ?? Date.now();
  const start = Math.min(points[0]?.time ?? end, end - 10_000);
  const maximum = chooseAxisMaximum(chart, points);
  const scaleTime = (time) => PLOT.left + ((time - start) / (end - start)) * (PLOT.right - PLOT.left);
  const scaleValue = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const createLabel = (x, y, anchor, text) => createElement("text", { x, y, "text-anchor": anchor }, text);

  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: scaleValue(value), y2: scaleValue(value) }),
    createLabel(PLOT.left - 6, scaleValue(value) + 3, "end", chart.format(value)),
  ]);
  const times = Object.entries({ start, end }).map(([anchor, time]) =>
    createLabel(scaleTime(time), PLOT.bottom + 14, anchor, `${new Date(time).toISOString().slice(11, 19)} UTC`));
  // The first point is repeated, so that a single point becomes a dot.
  const lines = splitAtGaps(points).flatMap((segment) => {
    const path = [segment[0], ...segment].map((point) => `${scaleTime(point.time)},${scaleValue(point.value)}`).join(" ");
    const area = `${scaleTime(segment[0].time)},${PLOT.bottom} ${path} ${scaleTime(segment.at(-1).time)},${PLOT.bottom}`;
    return [createElement("polygon", { points: area }), createElement("polyline", { points: path })];
  });
  const latest = points.at(-1)?.value ?? null;
  return createElement("figure", { class: chart.tone },
    createStatistic(chart.title, latest === null ? "–" : chart.format(latest)),
    createElement("svg", { viewBox: "0 0 280 110", role: "img", "aria-label": chart.title }, grid, times, lines));
}

export const renderCharts = (state) => CHARTS.map((chart) => createChart(chart, state.samples ?? []));
