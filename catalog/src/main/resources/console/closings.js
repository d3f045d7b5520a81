// Follows the reverts and finishes that this tab began, on every page and across a reload, and shows how they failed.

import { follow, patiently, session, userMap } from "./api.js";
import { h } from "./dom.js";
import { hasKey, note } from "./widgets.js";

const STORED = "anabranch-closings";
const NAMED_ROWS = 10;
const RECHECK_MS = 2000;

/** By operation: null while it is followed, and then the text of its failure. */
const failures = userMap();

const begun = () => JSON.parse(sessionStorage.getItem(STORED) ?? "[]");
const store = (closings) => sessionStorage.setItem(STORED, JSON.stringify(closings));
const forget = (operation) => store(begun().filter((closing) => closing.operation !== operation));

/** Takes the place of the merge's earlier revert or finish. */
export function watchClosing(verb, branch, merge, { id: operation }) {
  store([...begun().filter((closing) => closing.merge !== merge.id), { verb, branch, merge: merge.id, operation }]);
}

function explain(problem) {
  const rows = (problem.misfits ?? [])
    .slice(0, NAMED_ROWS)
    .map(({ table, key, reason }) => `\n${table}${hasKey(key) ? ` ${JSON.stringify(key)}` : ""}: ${reason}`);
  const message = problem.message
    .replace("with --fill 'column = expression'", "under “Values for dropped columns”")
    .replace("use --discard-new-data", "tick “Discard what was written”");
  return message + rows.join("");
}

/** Tells a merge that can be reverted from one that was, and from one that was finished. */
async function standing(merge) {
  const found = (await patiently("merges")).merges.find(({ id }) => id === merge);
  return `${found?.state}${found?.revertible_until ? ", revertible" : ""}`;
}

async function outcome({ verb, merge, operation }) {
  await follow(operation);
  if (verb === "finish" && (await standing(merge)) === "reverted") {
    throw new Error("The merge had been reverted meanwhile.");
  }
}

/** A failure is about the merge as it then stood, and goes once that is reverted or finished. */
async function showFailure({ merge, operation, failedAt }, problem, own) {
  const then = failedAt ?? (await standing(merge));
  store(begun().map((closing) => (closing.operation === operation ? { ...closing, failedAt: then } : closing)));
  while (own === failures() && begun().some((closing) => closing.operation === operation) && (await standing(merge)) === then) {
    own.set(operation, explain(problem));
    await new Promise((resolve) => setTimeout(resolve, RECHECK_MS));
  }
}

function start(closing) {
  const [own, ending] = [failures(), session.ending()];
  own.set(closing.operation, null);
  outcome(closing)
    .catch((problem) => ending.aborted || showFailure(closing, problem, own))
    .then(
      () => ending.aborted || forget(closing.operation),
      (problem) => own.set(closing.operation, explain(problem)),
    );
}

export function failedClosings() {
  return begun().map((closing) => {
    if (!failures().has(closing.operation)) start(closing);
    const failure = failures().get(closing.operation);
    const title = `The ${closing.verb} of ${closing.branch}, merge ${closing.merge}`;
    const onclick = (event) => {
      forget(closing.operation);
      event.target.parentNode.remove();
    };
    return failure && note("bad", [`${title}: ${failure}\n`, h("button", { onclick }, "Dismiss")]);
  });
}
