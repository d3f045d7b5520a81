// Calls the HTTP API with the token that this tab holds.

const TOKEN = "anabranch-token";

export const session = {
  isOpen: () => sessionStorage.getItem(TOKEN) !== null,
  open: (token) => sessionStorage.setItem(TOKEN, token),
  close: () => sessionStorage.removeItem(TOKEN),
};

export class Problem extends Error {
  constructor({ kind, message, waivers }) {
    super(message);
    this.kind = kind;
    this.waivers = waivers ?? [];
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

/** Resolves to null if the answer is one of the given kinds of problem. */
export function unless(kinds, answer) {
  return answer.catch((problem) => (kinds.includes(problem.kind) ? null : Promise.reject(problem)));
}
