// The commands that a merge's state and the user's roles allow, and the questions that guard them.

import { post, userMap } from "./api.js";
import { watchClosing } from "./closings.js";
import { h } from "./dom.js";
import { findingsTable } from "./statements.js";
import { code, note, quiet, scrolling } from "./widgets.js";

const ENDED = ["merged", "reverted", "cancelled", "refused"];

const WAIVERS = {
  without_rows: "Request the merge without those rows? Production will not get them.",
  repeat: "Request the merge all the same? It will rewrite those values a second time.",
};

/** The revision of each branch that this tab has shown for review. */
const reviewed = userMap();

/** The newer revision that the reviewer was asked to read, which may be outdated in its turn. */
const toRead = userMap();

/** What was last entered for each merge's revert, which a refusal must not lose. */
const entered = userMap();

/** The safe answer has the focus, so that a second press of Enter changes nothing. */
export function confirmed(...question) {
  const answer = (value, label, attributes) => h("button", { value, ...attributes }, label);
  const dialog = h(
    "dialog",
    { class: "card" },
    question,
    h(
      "form",
      { method: "dialog", class: "row" },
      answer("no", "Go back", { autofocus: "" }),
      answer("yes", "Confirm", { class: "primary" }),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes");
    };
  });
}

/** The page goes on changing behind a question, so the question itself shows what it is about. */
function about(merge) {
  return scrolling(merge.changes.map((change) => h("div", {}, code(change.sql))));
}

/** Sets a check aside only after showing what it found, and only while it finds nothing else. */
async function requestMerge(name, options = {}) {
  const path = ["branches", name, "merge", "request"];
  for (let accepted; ; ) {
    try {
      return await post(path, options);
    } catch (problem) {
      if (!problem.waivers?.length) throw problem;
      if (problem.message === accepted) {
        return post(path, { ...options, ...Object.fromEntries(problem.waivers.map((waiver) => [waiver, true])) });
      }
      const questions = problem.waivers.map((waiver) => h("p", {}, WAIVERS[waiver]));
      if (!(await confirmed(note("warn", problem.message), questions))) throw problem;
      accepted = problem.message;
    }
  }
}

/** Asks how to revert. */
async function revertMerge(name, merge, mayWrite) {
  const fills = h("textarea", { name: "fill", rows: 2, placeholder: "column = expression" });
  const discard = h("input", { type: "checkbox", name: "discard" });
  [fills.value, discard.checked] = entered().get(merge.id) ?? ["", false];
  fills.disabled = discard.disabled = !mayWrite;
  const agreed = await confirmed(
    h("p", {}, `Revert the merge of ${name}? Production gets its old schema back, and keeps the writes made since.`),
    h("h3", {}, "This is undone"),
    about(merge),
    !mayWrite && note("warn", "These two write production, so they need the role application. If the revert needs them, ask an administrator."),
    h("label", {}, "Values for dropped columns in rows inserted since, and for rewritten values that have no way back, one column a line", fills),
    h("label", {}, discard, " Discard what was written to added columns and tables"),
  );
  if (!agreed) return;
  entered().set(merge.id, [fills.value, discard.checked]);
  const fill = fills.value.split("\n").filter((line) => line.trim());
  const body = { id: merge.id, fill, discard_new_data: discard.checked };
  watchClosing("revert", name, merge, await post(["branches", name, "merge", "revert"], body));
}

export const hasEnded = (merge) => !merge || ENDED.includes(merge.state);

async function finishMerge(name, merge) {
  const question = `Finish the merge of ${name}? It can then never be reverted, and what it dropped is gone.`;
  const overlap = merge.overlapping && h("p", {}, "Its old names and fills stop working.");
  if (!(await confirmed(h("p", {}, question), overlap, about(merge)))) return;
  const finish = async (body) =>
    watchClosing("finish", name, merge, await post(["branches", name, "merge", "finish"], { id: merge.id, ...body }));
  try {
    await finish({});
  } catch (problem) {
    if (!problem.waivers?.includes("allow_breaking")) throw problem;
    if (!(await confirmed(note("warn", problem.message), h("p", {}, "Finish all the same?")))) throw problem;
    await finish({ allow_breaking: true });
  }
}

/** The label is an attribute too, so that the next command never inherits this one's focus. */
export function command(label, run, kind, busy) {
  // The second click of a double click may land on the button that has replaced the first.
  const onclick = (event) => event.detail > 1 || run();
  return h("button", { class: kind, name: label, disabled: busy() ? "" : undefined, onclick }, label);
}

/** The buttons of a merge that can still be reverted, or that overlaps. In a list, they give its number. */
export function revertOrFinish(name, merge, { act, busy, may }, suffix = "") {
  if (merge.closing) return null;
  return (
    (merge.revertible_until || merge.overlapping) && [
      merge.revertible_until &&
        command(`Revert${suffix}`, () => act(() => revertMerge(name, merge, may("application"))), undefined, busy),
      command(`Finish${suffix}`, () => act(() => finishMerge(name, merge)), undefined, busy),
    ]
  );
}

export function commands(name, merge, diff, context) {
  const { me, may, act, busy, locked } = context;
  if (!reviewed().has(name)) reviewed().set(name, diff.revision);

  const button = (label, onclick, kind) => command(label, onclick, kind, busy);
  const path = (verb) => ["branches", name, "merge", verb];
  // The branch may have a newer merge by the time that a command is sent.
  const send = (verb, body) => act(() => post(path(verb), { id: merge.id, ...body }));
  const ask = (question, verb, body) => async () => {
    const warnings = verb !== "cancel" && merge.warnings.map((warning) => note("warn", warning));
    if (await confirmed(h("p", {}, question), about(merge), warnings)) send(verb, body);
  };
  const apply = (postpone) =>
    ask(
      postpone
        ? `Build the merge of ${name} in production, and wait before the swap?`
        : `Build the merge of ${name}, and change production's schema as soon as it is built?`,
      "apply",
      { postpone_swap: postpone, revision: merge.revision },
    );

  function request() {
    if (diff.changes.length === 0) return null;
    if (!may("developer")) return quiet("A developer can request a merge.");
    return [
      button("Request merge", () => act(() => requestMerge(name)), "primary"),
      button("Request with overlap", () => act(() => requestMerge(name, { overlap: true }))),
    ];
  }

  async function allowBreaking() {
    const question = `Ask for approval to swap ${name} although these statements will fail or go stale?`;
    if (await confirmed(h("p", {}, question), findingsTable(merge.statements?.filter((row) => row.live)))) {
      act(() => post(path("request"), { allow_breaking: true }));
    }
  }

  function approve() {
    if (!may("approver")) return quiet("It waits for an approver.");
    if (merge.authors.includes(me) && !may("administrator")) {
      return quiet("It waits for another approver, since you created, edited or requested it.");
    }
    if (reviewed().get(name) === diff.revision) {
      toRead().delete(name);
      const body = { revision: diff.revision };
      return button("Approve", () => act(() => post(path("approve"), body)), "primary");
    }
    if (!toRead().has(name)) toRead().set(name, { revision: diff.revision });
    const { revision, again } = toRead().get(name);
    async function acknowledge() {
      reviewed().set(name, revision);
      toRead().set(name, { revision: diff.revision, again: true });
    }
    return [
      note(
        "warn",
        again
          ? "The SQL changed again while you were reading it."
          : "The branch was edited since you opened it, or its request or production has changed.",
      ),
      button("I have read the new SQL", () => act(acknowledge)),
    ];
  }

  const isSteward = merge && (may("approver") || [merge.owner, merge.requested_by].includes(me));
  if (hasEnded(merge)) {
    return [request(), isSteward && revertOrFinish(name, merge, context)];
  }
  if (!isSteward) {
    return quiet(`Only ${merge.owner}, who owns the branch, its requester or an approver can move it on.`);
  }
  const conflict = diff.conflicts.length > 0 && quiet("It conflicts with production.");
  const lock = locked && quiet("It can be applied once the branch is unlocked.");
  const pause = button("Pause", () => send("pause", {}));
  const next = {
    requested: conflict || approve(),
    approved: conflict || lock || [
      button("Apply", apply(false), "primary"),
      button("Apply, postpone swap", apply(true)),
    ],
    queued: pause,
    building: pause,
    verifying: pause,
    paused: button("Resume", () => send("resume", {}), "primary"),
    blocked: [
      button("Apply again", apply(merge.postpone_swap), "primary"),
      merge.problem?.waivers?.includes("allow_breaking") && may("developer") && button("Allow breaking", allowBreaking),
    ],
    ready: button("Swap", ask(`Swap the merge of ${name} now? This changes production's schema.`, "swap", {}), "primary"),
  };
  return [
    next[merge.state],
    button("Cancel merge", ask(`Cancel the merge of ${name}?`, "cancel", {})),
  ];
}
