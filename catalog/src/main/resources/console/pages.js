// Each page fetches what it shows and returns its nodes. It is run again every second.

import { get, unless, userMap } from "./api.js";
import { revertOrFinish } from "./commands.js";
import { diffCard } from "./diff.js";
import { h } from "./dom.js";
import { latencyPanel } from "./latency.js";
import { mergeCard } from "./merge.js";
import { movesCard, upgradeCard } from "./operations.js";
import { statementsCard } from "./statements.js";
import {
  badge,
  branchLink,
  card,
  closingNote,
  code,
  count,
  counted,
  cutShort,
  figures,
  mergeBadges,
  millis,
  misfitTable,
  note,
  quiet,
  scrolling,
  table,
  time,
} from "./widgets.js";

const AUDIT_ROWS = 500;
const FEED_PATIENCE_MS = 2500;
const worstLag = (status) => millis(Math.max(...status.shards.map((shard) => shard.lag_ms)));

function feedCard(status) {
  if (!status) return card("Feed", note("bad", "The branch cluster does not answer."));
  const columns = [
    ["Shard", (shard) => shard.shard],
    counted("Start", "start_position"),
    counted("Applied position P", "applied_position"),
    counted("Production", "production_position"),
    ["Lag", (shard) => millis(shard.lag_ms), "number"],
    counted("Misfits", "misfit_rows"),
    counted("Own rows", "own_rows"),
  ];
  const totals = {
    Lag: worstLag(status),
    Misfits: count(status.misfit_rows) + (status.counting ? " at the last count" : ""),
    "Own rows": count(status.own_rows),
  };
  const problem = status.problem && note("warn", status.problem);
  const copy = status.copy && quiet(`Still being copied from production: ${status.copy.tables.join(", ")}.`);
  const rebased = status.rebased && quiet(`Rebased when production rewrote ${status.rebased.tables.join(", ")}.`);
  const reset = status.own_rows > 0 && quiet(["Discard own rows with ", code(`anabranch branch reset ${status.name} [--table TABLE]`)]);
  const building = status.building && note("busy", "It is building a table or an index. Queries that need it may wait.");
  return card("Feed", problem, building, copy, rebased, figures(totals), scrolling(table(columns, status.shards)), reset);
}

function missingCard(tables) {
  const columns = [
    ["Table", (missing) => missing.table],
    ["Reason", (missing) => missing.reason],
  ];
  return card("Missing tables", note("warn", "It cannot show these as they were, so it stays locked."), table(columns, tables));
}

async function readFeed(name) {
  const status = await get("branches", name);
  return { status, misfits: status.misfit_rows > 0 && (await get("branches", name, "misfits")) };
}

/** By branch, the request for its feed whose answer has yet to be shown. */
const awaited = userMap();
addEventListener("hashchange", () => awaited().clear());

/** Gives null while the branch cluster is silent, so that the last page does not stand for the present. */
async function promptFeed(name) {
  if (!awaited().has(name)) {
    const answer = unless(["unavailable"], readFeed(name));
    const late = new Promise((resolve) => setTimeout(resolve, FEED_PATIENCE_MS, false));
    awaited().set(name, { answer, late, ended: Promise.allSettled([answer]) });
  }
  const { answer, late, ended } = awaited().get(name);
  if (!(await Promise.race([ended, late]))) return null;
  awaited().delete(name);
  return answer;
}

export async function branchPage(context, name) {
  const [feed, diff, merge] = await Promise.all([
    promptFeed(name),
    unless(["refused"], get("branches", name, "diff")),
    unless(["not_found"], get("branches", name, "merge")),
  ]);
  const { status, misfits } = feed ?? {};
  const about = status && [
    badge(status.state),
    status.building && badge("building"),
    status.locked && h("span", { id: "lock" }, badge("locked")),
    status.at && h("span", { class: "quiet" }, `production as of ${status.at}`),
    h("span", { class: "quiet" }, `owned by ${status.owner}`),
  ];
  return [
    h("div", { class: "row" }, h("h1", {}, name), about),
    status?.missing && missingCard(status.missing),
    diff && [statementsCard(diff), mergeCard(name, merge, diff, { ...context, locked: status?.locked }), diffCard(diff)],
    feedCard(status),
    misfits && card(`Misfits (${count(misfits.total)})`, misfitTable(misfits.misfits, misfits.total)),
  ];
}

/** A refused request has no SQL to show, so it is listed only until its branch's next one. */
function withoutRetries(newestFirst) {
  const latest = new Map(newestFirst.toReversed().map((merge) => [merge.branch, merge]));
  return newestFirst.filter(
    (merge) => merge.state !== "refused" || merge.changes.length > 0 || latest.get(merge.branch) === merge,
  );
}

function changes(merge) {
  if (merge.conflicts) return quiet("They conflict with production. The branch's page shows both sides.");
  return merge.changes.map((change) => h("div", {}, code(change.sql)));
}

export async function mergesPage(context) {
  const merges = withoutRetries((await get("merges")).merges);
  const columns = [
    ["Branch", (merge) => branchLink(merge.branch)],
    ["State", (merge) => [mergeBadges(merge, merge.conflicts), closingNote(merge)]],
    ["Changes", changes, "sql"],
    ["Requested by", (merge) => merge.requested_by],
    ["Approved by", (merge) => merge.approved_by],
    ["Applied by", (merge) => merge.applied_by],
    ["Ended", (merge) => time(merge.ended_at)],
    [
      "Still revertible",
      (merge) =>
        (merge.revertible_until || merge.overlapping) &&
        (context.may("approver") || [merge.requested_by, merge.owner].includes(context.me)
          ? h("div", { class: "row" }, revertOrFinish(merge.branch, merge, context, ` ${merge.id}`))
          : merge.revertible_until && "yes"),
    ],
  ];
  return card(
    "Merges",
    merges.length > 0 ? table(columns, merges) : quiet("There have been none."),
  );
}

export async function clusterPage() {
  const { nodes } = await get("status");
  const replica = ({ shard, leader }) =>
    h("span", { class: leader ? "badge busy" : "badge" }, leader ? `${shard} leads` : shard);
  const columns = [
    ["Node", (node) => node.id],
    ["Role", (node) => node.role],
    ["Health", (node) => h("div", { class: "row" }, badge(node.up ? "up" : "down"), node.problem)],
    ["Replicas", (node) => h("div", { class: "row" }, node.shards.map(replica))],
  ];
  const titles = { production: "Production", branch: "Branch cluster", control: "Catalog" };
  const clusters = Object.entries(titles).map(([cluster, title]) =>
    card(
      title,
      table(
        columns,
        nodes.filter((node) => node.cluster === cluster),
      ),
    ),
  );
  const health = figures({
    "Nodes up": `${nodes.filter((node) => node.up).length} of ${nodes.length}`,
  });
  return [card("Cluster", health, latencyPanel()), movesCard(), upgradeCard(), clusters];
}

export async function masksPage() {
  const { masks } = await get("masks");
  const columns = [
    ["Table", (mask) => mask.table],
    ["Column", (mask) => mask.column],
    ["Kind", (mask) => [mask.kind, mask.note && quiet(mask.note)]],
    ["Reviewed", (mask) => (mask.reviewed ? "yes" : h("span", { class: "badge warn" }, "not yet"))],
  ];
  return card(
    "Masks",
    masks.length > 0 ? table(columns, masks) : quiet("There are none, so branches show production's real values."),
    quiet(["An administrator sets or reviews one with ", code("anabranch mask set TABLE.COLUMN --as KIND")]),
  );
}

export async function auditPage() {
  const { entries } = await get("audit");
  const columns = [
    ["Time", (entry) => time(entry.time)],
    ["User", (entry) => entry.user],
    ["Action", (entry) => entry.action],
    ["Subject", (entry) => entry.subject],
    ["Detail", (entry) => code(entry.detail), "sql"],
  ];
  return card("Audit log", table(columns, entries.slice(0, AUDIT_ROWS)), cutShort(AUDIT_ROWS, entries.length));
}
