// Samples production's write latency while the console is open, and plots it.

import { get } from "./api.js";
import { h, svg } from "./dom.js";
import { count, millis } from "./widgets.js";

const WINDOW_MS = 120_000;
const GAP_MS = 4_000;
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [560, 180, 52, 10, 158];
let samples = [];

export async function sampleLatency() {
  const sample = await get("latency");
  const now = Date.now();
  samples = [...samples.filter(({ at }) => now - at < WINDOW_MS), { ...sample, at: now }];
}

/** Returns the first of 1, 2, 5, 10, 20... that is at least the value. */
function ceiling(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [1, 2, 5, 10].find((step) => step * decade >= value);
}

function plot(busy) {
  const now = Date.now();
  const top = ceiling(Math.max(1, ...busy.map((sample) => sample.p99_ms)));
  const x = (at) => Math.max(LEFT, WIDTH - ((now - at) / WINDOW_MS) * (WIDTH - LEFT) - 2);
  const y = (ms) => BOTTOM - (ms / top) * (BOTTOM - TOP);
  const line = (field, tone) => {
    const steps = busy.map((sample, i) => {
      const joined = i > 0 && sample.at - busy[i - 1].at < GAP_MS;
      return `${joined ? "L" : "M"}${x(sample.at).toFixed(1)} ${y(sample[field]).toFixed(1)}h0`;
    });
    return svg("path", { class: tone, d: steps.join("") });
  };
  const grid = [0, top / 2, top].map((ms) => [
    svg("line", { x1: LEFT, x2: WIDTH, y1: y(ms), y2: y(ms) }),
    svg("text", { x: LEFT - 8, y: y(ms) + 4, "text-anchor": "end" }, millis(ms)),
  ]);
  return svg(
    "svg",
    {
      class: "plot",
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      role: "img",
      "aria-label": "Write latency",
    },
    grid,
    svg("text", { x: LEFT, y: HEIGHT - 4 }, "2 minutes ago"),
    svg("text", { x: WIDTH, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
    line("p99_ms", "warn"),
    line("p50_ms", "busy"),
  );
}

export function latencyPanel() {
  const last = samples.at(-1);
  const legend = last?.writes
    ? [
        h("span", { class: "badge busy" }, `p50 ${millis(last.p50_ms)}`),
        h("span", { class: "badge warn" }, `p99 ${millis(last.p99_ms)}`),
        h("span", { class: "quiet" }, `${count(last.writes)} writes/s`),
      ]
    : h("span", { class: "quiet" }, "No writes in the last second");
  return h(
    "div",
    { id: "latency" },
    h("h3", {}, "Production's write latency"),
    h("div", { class: "row" }, legend),
    plot(samples.filter((sample) => sample.writes > 0)),
  );
}
