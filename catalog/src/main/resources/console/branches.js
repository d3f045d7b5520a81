// The list of branches: the user's own first, with a filter, and marks on those that need a look.

import { get, userMap } from "./api.js";
import { h } from "./dom.js";
import { badge, branchLink, card, code, count, cutShort, millis, quiet, table, time } from "./widgets.js";

const LAGGING_MS = 5000;

/** What was typed into the filter, which outlasts a visit to a branch. */
const typed = userMap();

const known = (format, value) => (typeof value === "number" ? format(value) : "unknown");
const lags = (branch) => branch.state === "live" && branch.lag_ms >= LAGGING_MS;
const mergeState = (branch) => (branch.merge_conflicts ? "conflicts" : branch.merge);
const marks = (branch) => [branch.state, ...["building", "edited", "locked", "unmasked"].filter((mark) => branch[mark])];

function matches(branch, filter) {
  const text = [branch.name, branch.owner, ...marks(branch), mergeState(branch), lags(branch) ? "lagging" : ""].join(" ");
  return filter.toLowerCase().split(" ").every((word) => text.toLowerCase().includes(word));
}

function lag(branch) {
  const text = known(millis, branch.lag_ms);
  return lags(branch) ? h("span", { class: "badge bad" }, `lagging ${text}`) : text;
}

export async function branchesPage({ me, refresh }) {
  const { branches } = await get("branches");
  if (branches.length === 0) {
    return card("Branches", quiet(["There are none yet. Make one with ", code("anabranch branch create NAME")]));
  }
  const columns = [
    ["Branch", (branch) => branchLink(branch.name)],
    ["State", (branch) => [h("div", { class: "row" }, marks(branch).map(badge)), branch.problem && quiet(branch.problem)]],
    ["Last merge", (branch) => branch.merge && badge(mergeState(branch))],
    ["Owner", (branch) => (branch.owner === me ? h("strong", {}, me) : branch.owner)],
    ["Created", (branch) => time(branch.created_at)],
    ["Expires", (branch) => time(branch.expires_at)],
    ["Lag", lag, "number"],
    ["Misfits", (branch) => known(count, branch.misfit_rows), "number"],
  ];
  function oninput(event) {
    typed().set("filter", event.target.value);
    refresh();
  }
  const filter = h("input", { type: "search", "aria-label": "Filter", placeholder: "Name, owner or state", class: "push", oninput });
  filter.value = typed().get("filter") ?? "";
  const shown = branches
    .filter((branch) => matches(branch, filter.value))
    .toReversed()
    .toSorted((one, other) => (other.owner === me) - (one.owner === me));
  return h(
    "section",
    { class: "card" },
    h("div", { class: "row" }, h("h2", {}, "Branches"), filter),
    table(columns, shown),
    cutShort(shown.length, branches.length),
  );
}
