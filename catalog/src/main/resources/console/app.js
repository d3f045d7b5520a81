// Signs in, picks the page from the address, and keeps it fresh.

import { Unanswered, get, session } from "./api.js";
import { branchesPage } from "./branches.js";
import { failedClosings } from "./closings.js";
import { h, render } from "./dom.js";
import { sampleLatency } from "./latency.js";
import { allNodesUp, backupPage, nodesInTrouble, sessionsPage } from "./operations.js";
import { auditPage, branchPage, clusterPage, masksPage, mergesPage } from "./pages.js";
import { card, code, note, quiet } from "./widgets.js";

const REFRESH_MS = 1000;
const SECTIONS = {
  branches: {
    title: "Branches",
    page: (context, name) => (name ? branchPage(context, name) : branchesPage(context)),
  },
  merges: { title: "Merges", page: mergesPage },
  masks: { title: "Masks", page: masksPage },
  cluster: { title: "Cluster", page: clusterPage },
  sessions: { title: "Sessions", page: sessionsPage },
  backup: { title: "Backup", page: backupPage, role: "administrator" },
  audit: { title: "Audit", page: auditPage, role: "administrator" },
};
const show = (id, children) => render(document.getElementById(id), children);

let user = null;
let commandError = null;
let statesAtError = null;
let latestRefresh = 0;
let acting = false;
let timer;

const may = (role) => !role || [role, "administrator"].some((held) => user?.roles.includes(held));

/** Every button is disabled until the page shows what the command did. */
async function act(command) {
  if (acting) return;
  acting = true;
  document.querySelectorAll("#page button").forEach((button) => (button.disabled = true));
  const ending = session.ending();
  commandError = null;
  await command().catch((problem) => (commandError = ending.aborted ? null : problem));
  acting = false;
  statesAtError = null;
  // After a sign-out, drawing the form again would erase what the next user has typed.
  if (session.isOpen()) await refresh();
}

/** An error is about the state of the merge and the lock just after it, and goes when that changes. */
function forgetOutdatedError() {
  const badges = document.querySelectorAll("#merge .badge:not(#latency *), #lock .badge");
  const states = [...badges].map((badge) => badge.textContent);
  statesAtError ??= states.join();
  if (statesAtError !== states.join()) commandError = null;
}

/** An outage that is over is no longer an error, but the command's outcome is still unknown. */
function commandNote(problem) {
  if (commandError instanceof Unanswered && !problem && allNodesUp()) {
    return note("warn", "The last command got no answer during an outage. The page shows whether it took effect.");
  }
  return commandError && note("bad", commandError.message);
}

/** A question left open would be answered on another page, or by another user. */
function closeQuestions() {
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
}

function signOut(reason = null) {
  commandError = reason;
  closeQuestions();
  session.close();
  user = null;
  refresh();
}

function showSignIn() {
  const input = h("input", {
    type: "password",
    "aria-label": "Token",
    placeholder: "Token",
    required: "",
    pattern: "\\s*[!-~]+\\s*",
  });
  const onsubmit = (event) => {
    event.preventDefault();
    session.open(input.value.trim());
    commandError = null;
    refresh();
  };
  const form = h(
    "form",
    { class: "stack", onsubmit },
    input,
    h("button", { class: "primary" }, "Sign in"),
  );
  const hint = quiet([
    "Paste your token, or open the address that ",
    code("anabranch console"),
    " prints.",
  ]);
  show("nav", []);
  show("health", []);
  show("account", []);
  show("alert", commandError && note("bad", commandError.message));
  document
    .getElementById("page")
    .replaceChildren(h("div", { class: "sign-in" }, card("Sign in", hint, form)));
}

function showFrame(current) {
  const link = ([id, { title }]) =>
    h("a", { href: `#/${id}`, "aria-current": id === current ? "page" : undefined }, title);
  show(
    "nav",
    Object.entries(SECTIONS)
      .filter(([, { role }]) => may(role))
      .map(link),
  );
  show("account", [
    h("span", { class: "quiet" }, user?.name),
    h("button", { onclick: () => signOut() }, "Sign out"),
  ]);
}

/** Never rejects: a page that cannot be loaded leaves the last one standing, under a warning. */
async function load(section, name) {
  try {
    // The cluster's health is shown even while no leader can say who the user is.
    const identified = get("me").then((me) => (user = me));
    if (section === "cluster") identified.catch(() => {});
    else await identified;
    sampleLatency().catch(() => {});
    const context = { me: user?.name, may, act, refresh, busy: () => acting };
    return { content: await SECTIONS[section].page(context, name) };
  } catch (problem) {
    return { problem };
  }
}

async function refresh() {
  clearTimeout(timer);
  const thisRefresh = ++latestRefresh;
  if (location.hash.startsWith("#token=")) {
    session.open(location.hash.slice("#token=".length));
    history.replaceState(null, "", "#/");
  }
  if (!session.isOpen()) return showSignIn();

  const [, requested, name = ""] = location.hash.split("/");
  const section = Object.hasOwn(SECTIONS, requested) ? requested : "branches";
  const { content, problem } = await load(section, name);
  if (thisRefresh !== latestRefresh) return;
  if (problem?.kind === "unauthenticated") return signOut(new Error("That token is not valid."));
  showFrame(section);
  show("health", section !== "cluster" && nodesInTrouble());
  const replaced = !problem || ["not_found", "forbidden"].includes(problem.kind);
  if (replaced) show("page", content);
  forgetOutdatedError();
  const outdated = !replaced && document.getElementById("page").hasChildNodes();
  const errors = [problem?.message, outdated && "What is shown below is out of date."];
  show("alert", [commandNote(problem), errors.map((text) => text && note("bad", text)), failedClosings()]);
  // What is left standing is from before the problem, and must not pass for the present.
  document.getElementById("page").classList.toggle("stale", Boolean(problem));
  timer = setTimeout(refresh, REFRESH_MS);
}

addEventListener("hashchange", () => {
  closeQuestions();
  commandError = null;
  show("page", []);
  refresh();
});
refresh();
