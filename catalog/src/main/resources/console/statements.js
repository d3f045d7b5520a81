// Shows what a change would do to the statements that production has run.

import { h } from "./dom.js";
import { card, code, counted, note, quiet, scrolling, table, time } from "./widgets.js";

const TONES = { breaks: "bad", stale: "bad", changes: "warn", slower: "warn" };

export function findingsTable(findings) {
  const badge = (row) => h("span", { class: `badge ${TONES[row.finding]}` }, row.finding);
  const columns = [
    ["Finding", (row) => [badge(row), row.live && h("span", { class: "badge bad" }, "live")]],
    ["Statement", (row) => [code(row.sql), quiet(row.reason)]],
    ["Run by", (row) => row.users.join(", ")],
    counted("Calls", "calls"),
    ["Last run", (row) => time(row.last_seen)],
  ];
  return findings?.length > 0 && scrolling(table(columns, findings));
}

/** With nothing found it is one line, which the diff's card shows. */
export function coverageLine({ statements_covered: covered }) {
  return covered && (covered.silent.length > 0 ? note("warn", covered.summary) : quiet(covered.summary));
}

export function statementsCard(diff) {
  const findings = findingsTable(diff.statements);
  return findings && card("Production's statements", h("div", { id: "statements" }, findings), coverageLine(diff));
}
