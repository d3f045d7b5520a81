// Calls the HTTP API with the token that this tab holds.

const TOKEN = "anabranch-token";

export const session = {
  isOpen: () => sessionStorage.getItem(TOKEN) !== null,
  open: (token) => sessionStorage.setItem(TOKEN, token),
  close: () => sessionStorage.removeItem(TOKEN),
};

export class Problem extends Error {
  constructor({ kind, message, waivers, misfits }) {
    super(message);
    this.kind = kind;
    this.waivers = waivers ?? [];
    this.misfits = misfits ?? [];
  }
}

/** Keeps the digits of a bigint key that a JavaScript number would round. */
function exactIntegers(_, value, { source } = {}) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? source : value;
}

async function call(method, path, body) {
  const response = await fetch(`api/v1/${path.map(encodeURIComponent).join("/")}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(10_000),
  }).catch(() => {
    throw new Problem({ kind: "unreachable", message: "The catalog node does not answer." });
  });
  const answer = JSON.parse(await response.text(), exactIntegers);
  if (!response.ok) throw new Problem(answer);
  return answer;
}

export const get = (...path) => call("GET", path);
export const post = (path, body) => call("POST", path, body);

/** Waits for an operation to end, and throws its problem if it has one. */
export async function follow(started) {
  let operation = started;
  while (!operation.finished) operation = await get("operations", started.id);
  if (operation.problem) throw new Problem(operation.problem);
}

/** Resolves to null if the answer is one of the given kinds of problem. */
export function unless(kinds, answer) {
  return answer.catch((problem) => (kinds.includes(problem.kind) ? null : Promise.reject(problem)));
}
