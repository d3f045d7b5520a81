// Shows a branch's merge, and the commands that its state and the user's roles allow.

import { post } from "./api.js";
import { h } from "./dom.js";
import { latencyPanel } from "./latency.js";
import {
  badge,
  bytes,
  count,
  counted,
  figures,
  millis,
  misfitTable,
  note,
  quiet,
  scrolling,
  table,
} from "./widgets.js";

const ENDED = ["merged", "cancelled", "refused"];

function buttons(name, merge, diff, { may, act }) {
  const button = (label, verb, body, kind) =>
    h(
      "button",
      { class: kind, onclick: () => act(() => post(["branches", name, "merge", verb], body)) },
      label,
    );
  if (!merge || ENDED.includes(merge.state)) {
    return (
      may("developer") &&
      diff.changes.length > 0 &&
      button("Request merge", "request", {}, "primary")
    );
  }
  const next = {
    requested:
      may("approver") && button("Approve", "approve", { revision: diff.revision }, "primary"),
    approved: [
      button("Apply", "apply", {}, "primary"),
      button("Apply, postpone swap", "apply", { postpone_swap: true }),
    ],
    blocked: button("Apply again", "apply", {}, "primary"),
    ready: button("Swap", "swap", {}, "primary"),
  };
  return [next[merge.state], button("Cancel merge", "cancel", {})];
}

function summary(merge) {
  const { estimate } = merge;
  return figures({
    "Requested by": merge.requested_by,
    "Approved by": merge.approved_by ?? "–",
    Rebuilds: estimate.rebuilt_tables.map((rebuild) => rebuild.table).join(", ") || "nothing",
    "Rows copied": `${count(merge.rows_copied)} of ${count(merge.rows_total)}`,
    "Disk needed": bytes(estimate.disk_bytes),
    "Expected time": millis(estimate.expected_seconds * 1000),
    "Swap attempts": merge.swap_attempts,
    "Longest block": millis(merge.longest_block_ms),
  });
}

function shardProgress(merge) {
  const built = ["ready", "blocked", "swapping", "merged"].includes(merge.state);
  const share = (shard) => (built ? 1 : shard.rows_copied / Math.max(1, shard.rows_total));
  const columns = [
    ["Shard", (shard) => shard.shard],
    ["Built", (shard) => h("progress", { value: share(shard) })],
    counted("Rows", "rows_copied"),
    counted("Misfits", "misfit_rows"),
    ["Swapped at", (shard) => (shard.swap_position ? count(shard.swap_position) : "–"), "number"],
  ];
  return scrolling(table(columns, merge.shards));
}

export function mergeCard(name, merge, diff, context) {
  const actions = h("div", { class: "row push" }, buttons(name, merge, diff, context));
  const title = h(
    "div",
    { class: "row" },
    h("h2", {}, "Merge"),
    merge && badge(merge.state),
    actions,
  );
  const body = merge
    ? [
        merge.waiting_for.length > 0 && note("busy", `Waiting for ${merge.waiting_for.join(", ")}`),
        merge.problem && note("bad", merge.problem.message),
        merge.problem?.misfits.length > 0 && misfitTable(merge.problem.misfits),
        merge.warnings
          .filter((warning) => !diff.warnings.includes(warning))
          .map((warning) => note("warn", warning)),
        summary(merge),
        h("div", { class: "columns" }, shardProgress(merge), latencyPanel()),
      ]
    : quiet("No merge has been requested.");
  return h("section", { class: "card", id: "merge" }, title, body);
}
