// The pieces and formats that several pages share.

import { h } from "./dom.js";

const TONES = {
  good: ["live", "merged", "approved", "up", "running"],
  busy: ["seeding", "queued", "building", "verifying", "swapping", "ready", "reverting"],
  warn: ["paused", "needs_rebase", "requested", "edited"],
  bad: ["blocked", "conflicts", "refused", "down", "failing", "cut_short"],
};

export function badge(state) {
  const tone = Object.keys(TONES).find((name) => TONES[name].includes(state)) ?? "";
  return h("span", { class: `badge ${tone}` }, state.replace("_", " "));
}

/** A merge that can no longer be reverted must not look like one that can. */
export function mergeBadges(merge, conflicts) {
  const finished = merge.state === "merged" && !merge.revertible_until && !merge.closing && !merge.overlapping;
  return [
    badge(conflicts ? "conflicts" : merge.closing?.reverts ? "reverting" : merge.state),
    finished && badge("finished"),
    merge.overlapping && badge("overlapping"),
  ];
}

/** Says what a revert or a finish that is under way does, or waits for. */
export function closingNote({ closing }) {
  if (!closing) return null;
  const rows = closing.total > 0 ? `, ${count(closing.done)} of ${rowCount(closing.total)}` : "";
  return note("busy", `It is ${closing.reverts ? "reverting" : "finishing"}: ${closing.activity}${rows}`);
}

export function card(title, ...children) {
  return h("section", { class: "card" }, h("h2", {}, title), children);
}

export const note = (tone, text) => h("p", { class: `note ${tone}` }, text);
export const quiet = (text) => h("p", { class: "quiet" }, text);
export const code = (text) => h("code", {}, text);

export function figures(values) {
  const figure = ([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value));
  return h("dl", { class: "figures" }, Object.entries(values).map(figure));
}

/** Each column is a title, a function from a row to its cell, and optionally a class. */
export function table(columns, rows) {
  const heads = columns.map(([title, , kind]) => h("th", { class: kind }, title));
  const cells = (row) => columns.map(([, cell, kind]) => h("td", { class: kind }, cell(row)));
  const body = rows.map((row) => h("tr", {}, cells(row)));
  return h("table", {}, h("thead", {}, h("tr", {}, heads)), h("tbody", {}, body));
}

export const scrolling = (content) => h("div", { class: "scroll" }, content);
export const counted = (title, field) => [title, (row) => count(row[field]), "number"];

/** Says so if a list is only the start of a longer one. */
export const cutShort = (shown, total) =>
  shown < total && quiet(`Only ${count(shown)} of ${count(total)} are shown.`);

/** A user who may run no SQL is given no keys. */
export const hasKey = (key) => Object.keys(key).length > 0;

export function misfitTable(misfits, total) {
  const key = (row) => Object.entries(row.key).map(([column, value]) => `${column} = ${value}`);
  const columns = [
    ["Table", (row) => row.table],
    ["Shard", (row) => row.shard],
    ["Key", (row) => (hasKey(row.key) ? code(key(row).join(", ")) : "not shown")],
    ["Reason", (row) => row.reason],
  ];
  return [scrolling(table(columns, misfits)), cutShort(misfits.length, total)];
}

export function branchLink(name) {
  return h("a", { href: `#/branches/${encodeURIComponent(name)}` }, name);
}

export const count = (value) => value.toLocaleString("en-US");
export const rowCount = (rows) => (rows === 1 ? "1 row" : `${count(rows)} rows`);
export const time = (iso) => (iso ? new Date(iso).toLocaleString() : "");

export function millis(ms) {
  const [seconds, minutes] = [Math.round(ms / 1000), Math.round(ms / 60_000)];
  if (seconds >= 3600) return `${count(Math.floor(minutes / 60))} h ${minutes % 60} min`;
  if (seconds >= 60) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return ms >= 1000 ? `${Math.round(ms / 100) / 10} s` : `${+ms.toFixed(1)} ms`;
}

export function bytes(size) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  return `${+(size / 1000 ** power).toFixed(1)} ${units[power]}`;
}
