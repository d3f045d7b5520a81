// Shows a branch's merge.

import { commands, hasEnded } from "./commands.js";
import { h } from "./dom.js";
import { latencyPanel } from "./latency.js";
import {
  bytes,
  closingNote,
  count,
  counted,
  figures,
  mergeBadges,
  millis,
  misfitTable,
  note,
  quiet,
  rowCount,
  scrolling,
  table,
} from "./widgets.js";

function summary(merge) {
  const { estimate } = merge;
  return figures({
    "Requested by": merge.requested_by,
    "Approved by": merge.approved_by ?? "–",
    Copies: estimate.rebuilt_tables.map((rebuild) => rebuild.table).join(", ") || "nothing",
    Scans: estimate.scanned_tables?.join(", ") ?? "nothing",
    [estimate.rebuilt_tables.length === 0 && estimate.scanned_tables ? "Rows scanned" : "Rows copied"]: `${count(merge.rows_copied)} of ${count(merge.rows_total)}`,
    "Disk needed": bytes(estimate.disk_bytes),
    "Expected time": millis(estimate.expected_seconds * 1000),
    "Swap attempts": merge.swap_attempts,
    "Longest block": millis(merge.longest_block_ms),
  });
}

function shardProgress(merge) {
  const built = ["ready", "blocked", "swapping", "merged", "reverted"].includes(merge.state);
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

function outlook({ slowest_shard: slowest, seconds_left: seconds }) {
  const left = seconds == null ? "" : ` About ${millis(seconds * 1000)} left.`;
  const done = Math.floor(slowest.done * 100);
  return note("busy", `Shard ${slowest.shard} is the slowest, at ${done}%. It waits for ${slowest.waits_for}.${left}`);
}

function obstacles(merge) {
  const { state, problem, misfits, misfit_rows: rows } = merge;
  if (!problem) {
    return !hasEnded(merge) && rows > 0 && [note("warn", `${rowCount(rows)} of production would block it.`), misfits.length > 0 && misfitTable(misfits, rows)];
  }
  if (state === "blocked" && problem.misfits.length > 0 && rows === 0) {
    return note("good", "The rows that blocked it have been fixed. It can be applied again.");
  }
  const message = problem.message.replace(/then run: anabranch merge apply .*/, "then apply it again.");
  return [note("bad", message), problem.misfits.length > 0 && misfitTable(problem.misfits, rows)];
}

export function mergeCard(name, merge, diff, context) {
  const actions = h("div", { class: "row push" }, commands(name, merge, diff, context));
  const conflicts = ["requested", "approved"].includes(merge?.state) && diff.conflicts.length > 0;
  const title = h(
    "div",
    { class: "row" },
    h("h2", {}, "Merge"),
    merge && mergeBadges(merge, conflicts),
    actions,
  );
  const body = merge
    ? [
        merge.waiting_for.length > 0 && note("busy", `Waiting for ${merge.waiting_for.join(", ")}`),
        hasEnded(merge) &&
          diff.changes.length > 0 &&
          note("warn", "That was the last merge. The changes below are not merged."),
        merge.revertible_until &&
          quiet(`It can be reverted until ${new Date(merge.revertible_until).toLocaleString()}.`),
        merge.overlapping && quiet("Old names and fills work until it is finished."),
        merge.slowest_shard && outlook(merge),
        merge.stalled && note("bad", merge.stalled),
        closingNote(merge),
        merge.building_ahead && quiet("Production builds it during the review. Nothing changes there until it is applied."),
        obstacles(merge),
        merge.warnings
          .filter((warning) => !diff.warnings.includes(warning))
          .map((warning) => note("warn", warning)),
        summary(merge),
        h("div", { class: "columns" }, shardProgress(merge), latencyPanel()),
      ]
    : quiet("No merge has been requested.");
  return h("section", { class: "card", id: "merge" }, title, body);
}
