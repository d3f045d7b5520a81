// What an operator looks at: sessions, the backup, moves, an upgrade, and nodes in trouble.

import { get, post } from "./api.js";
import { command, confirmed } from "./commands.js";
import { h } from "./dom.js";
import { badge, card, code, cutShort, figures, note, quiet, scrolling, table, time } from "./widgets.js";

const HEALTH_GAP_MS = 3000;
const NAMED_NODES = 5;

/** Gives the last answer at once and asks again meanwhile, so that a silent node holds no page up. */
function inBackground(gap, ...path) {
  let answer = null;
  let due = 0;
  return () => {
    if (performance.now() >= due) {
      due = Infinity;
      get(...path)
        .catch(() => null)
        .then((fresh) => {
          answer = fresh;
          due = performance.now() + gap;
        });
    }
    return answer;
  };
}

const status = inBackground(HEALTH_GAP_MS, "status");
const moveList = inBackground(0, "config", "moves");
const upgradeStatus = inBackground(HEALTH_GAP_MS, "upgrade");

export const allNodesUp = () => status()?.nodes.every((node) => node.up) ?? false;

export function nodesInTrouble() {
  const nodes = status()?.nodes.filter((node) => node.problem) ?? [];
  const lines = nodes.slice(0, NAMED_NODES).map((node) => `${node.id}: ${node.problem}`);
  if (nodes.length > NAMED_NODES) lines.push(`Cluster lists ${nodes.length - NAMED_NODES} more.`);
  return nodes.length > 0 && note("warn", lines.join("\n"));
}

export function movesCard() {
  const moves = moveList()?.moves ?? [];
  const state = (move) => (move.silent.length > 0 ? `waits for ${move.silent.join(", ")}` : move.started ? "moving" : "queued");
  const columns = [
    ["Cluster", (move) => move.cluster],
    ["Shard", (move) => move.shard],
    ["From", (move) => move.from.join(", ")],
    ["To", (move) => move.to.join(", ")],
    ["State", state],
  ];
  return moves.length > 0 && card("Replicas that move", scrolling(table(columns, moves)));
}

export function upgradeCard() {
  const upgrade = upgradeStatus();
  if (!upgrade || upgrade.state === "finished") return null;
  const columns = [
    ["Node", (node) => node.id],
    ["Release", (node) => node.release ?? "unknown"],
  ];
  return card("Upgrade", h("div", {}, badge(upgrade.state)), scrolling(table(columns, upgrade.nodes)));
}

export async function backupPage() {
  const backup = await get("backup");
  if (backup.state === "none") {
    return card("Backup", note("warn", ["Production has no backup. Start one with ", code("anabranch backup start --to LOCATION")]));
  }
  return card(
    "Backup",
    backup.problem && note("bad", backup.problem),
    figures({
      State: badge(backup.state === "running" && backup.problem ? "failing" : backup.state),
      Location: code(backup.location),
      "Restores from": time(backup.earliest) || "no time",
      "Restores up to": time(backup.latest) || "no time",
    }),
  );
}

export async function sessionsPage({ act, busy }) {
  const { sessions, total, silent } = await get("sessions");
  function stop({ gateway, pid, user, query }, terminate) {
    const question = terminate
      ? `End session ${pid} of ${user}, and roll back its transaction?`
      : `Cancel whichever statement session ${pid} of ${user} is running?`;
    const onclick = async () => {
      if (await confirmed(h("p", {}, question), code(query))) {
        act(() => post(["sessions", "stop"], { gateway, pid, terminate }));
      }
    };
    return command(`${terminate ? "End" : "Cancel"} ${pid}`, onclick, undefined, busy);
  }
  const columns = [
    ["User", (session) => session.user],
    ["Database", (session) => session.database],
    ["State", (session) => session.state],
    ["Since", (session) => time(session.transaction_start)],
    ["Query", (session) => code(session.query), "sql"],
    ["", (session) => h("div", { class: "row" }, session.state === "active" && stop(session, false), stop(session, true))],
  ];
  return card(
    "Sessions",
    silent.length > 0 && note("warn", `Those of ${silent.join(", ")} are not known.`),
    total > 0 ? table(columns, sessions) : quiet("None that you may see is running a statement or has a transaction open."),
    cutShort(sessions.length, total),
  );
}
