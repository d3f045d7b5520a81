// Calls the HTTP API with the token that this tab holds.

const TOKEN = "anabranch-token";
const PATIENCE_MS = 15_000;
const RETRY_MS = 500;

/** Aborted when the token changes, so that nothing one user began goes on as another. */
let signedIn = new AbortController();

function endCommands() {
  sessionStorage.clear();
  signedIn.abort();
  signedIn = new AbortController();
}

export const session = {
  isOpen: () => sessionStorage.getItem(TOKEN) !== null,
  ending: () => signedIn.signal,
  open(token) {
    endCommands();
    sessionStorage.setItem(TOKEN, token);
  },
  close: endCommands,
};

/** Gives a function for a map that is empty again whenever another user signs in. */
export function userMap() {
  const maps = new WeakMap();
  return () => maps.get(signedIn) ?? maps.set(signedIn, new Map()).get(signedIn);
}

export class Problem extends Error {
  constructor({ kind, message, waivers, misfits }) {
    super(message);
    this.kind = kind;
    this.waivers = waivers ?? [];
    this.misfits = misfits ?? [];
  }
}

/** A command that an outage left without an answer. */
export class Unanswered extends Error {}

/** Keeps the digits of a bigint key that a JavaScript number would round. */
function exactIntegers(_, value, { source } = {}) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? source : value;
}

async function call(method, path, body, headers) {
  let response, answer;
  try {
    response = await fetch(`api/v1/${path.map(encodeURIComponent).join("/")}`, {
      method,
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`, ...headers },
      body: body && JSON.stringify(body),
      signal: AbortSignal.any([session.ending(), AbortSignal.timeout(10_000)]),
    });
    answer = JSON.parse(await response.text(), exactIntegers);
  } catch {
    throw new Problem({ kind: "unreachable", message: "The catalog node does not answer." });
  }
  if (!response.ok) throw new Problem(answer);
  return answer;
}

/** A command outlives a lost answer, so silence is never reported as its failure. */
async function persistently(patience, send) {
  const deadline = performance.now() + patience;
  const ending = session.ending();
  for (let attempt = 1; ; attempt++) {
    ending.throwIfAborted();
    try {
      return await send(attempt);
    } catch (problem) {
      if (!["unreachable", "unavailable"].includes(problem.kind)) throw problem;
      if (performance.now() > deadline) {
        throw new Unanswered(`${problem.message}\nThe command may still take effect.`);
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

export const get = (...path) => call("GET", path);

/** Asks until the catalog answers, or the user signs out. */
export const patiently = (...path) => persistently(Infinity, () => get(...path));

/** The key makes all copies of a command one, including those that the browser sends by itself. */
export function post(path, body) {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return persistently(PATIENCE_MS, (attempt) =>
    call("POST", path, body, { "Idempotency-Key": key, "Idempotency-Attempt": attempt }),
  );
}

/** Waits for an operation to end, through any outage, and throws its problem if it has one. */
export async function follow(id) {
  for (;;) {
    const operation = await patiently("operations", id);
    if (operation.problem) throw new Problem(operation.problem);
    if (operation.finished) return;
  }
}

/** Resolves to null if the answer is one of the given kinds of problem. */
export function unless(kinds, answer) {
  return answer.catch((problem) => (kinds.includes(problem.kind) ? null : Promise.reject(problem)));
}
