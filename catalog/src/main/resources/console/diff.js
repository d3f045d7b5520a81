// Shows the three-way diff: its SQL, its conflicts, and each table and view side by side.

import { h } from "./dom.js";
import { coverageLine } from "./statements.js";
import { card, code, note, quiet, rowCount } from "./widgets.js";

const SIDES = { base: "Base", production: "Production now", branch: "Branch" };
const lines = (sql) => sql.split("\n").filter((line) => line.trim() && line !== "(absent)");
const bare = (line) => line.trim().replace(/,$/, "");

/** Marks what a side added, and on the base, what either side removed. */
function sideBySide(object) {
  const lacks = (side, line) => !lines(object[side]).map(bare).includes(bare(line));
  const mark = (side, line) => {
    if (side !== "base") return lacks("base", line) ? "changed good" : undefined;
    return lacks("production", line) || lacks("branch", line) ? "changed bad" : undefined;
  };
  const columns = Object.entries(SIDES).map(([side, title]) => {
    const body = lines(object[side]).map((line) => h("span", { class: mark(side, line) }, line));
    const absent = h("span", { class: "quiet" }, "(absent)");
    return h(
      "div",
      {},
      h("h3", {}, title),
      h("pre", { class: "side" }, body.length ? body : absent),
    );
  });
  return h("div", { class: "columns" }, columns);
}

function conflictView(conflict) {
  const title = h(
    "div",
    { class: "row" },
    h("span", { class: "badge bad" }, "conflict"),
    h("strong", {}, conflict.object),
    conflict.reason,
  );
  return h("div", { class: "conflict stack" }, title, sideBySide(conflict), quiet(conflict.advice));
}

export function diffCard(diff) {
  const unchanged = diff.changes.length === 0 && diff.conflicts.length === 0;
  return card(
    "Three-way diff",
    unchanged && quiet("A merge would change nothing in production."),
    diff.conflicts.map(conflictView),
    diff.warnings.map((warning) => note("warn", warning)),
    !diff.statements?.length && coverageLine(diff),
    diff.own_rows.map(({ table, rows }) =>
      quiet(`What the branch wrote to ${table} stays behind: ${rowCount(rows)}.`),
    ),
    diff.changes.length > 0 &&
      h(
        "div",
        { id: "changes" },
        diff.changes.map((change) => h("div", {}, code(change.sql))),
      ),
    diff.tables.map((sides) => [h("strong", {}, sides.table), sideBySide(sides)]),
    diff.views?.map((sides) => [h("strong", {}, sides.view), sideBySide(sides)]),
  );
}
