import { token } from "./token";
import type { Listing, Page } from "./types";

const PATIENCE_MS = 8000;
const MOST_CONNECTIONS = 6; // that a browser keeps to one server
const MOST_BUSY_TRIES = 8;
const REST_WHEN_BUSY_MS = 1000; // as Retry-After says
const SUPERSEDED = "a later request has taken its place";
export const MISTYPED_TOKEN =
  "That is not a token: it has a character such as a curly quote or an invisible space.";

export class ApiError extends Error {
  /** `status` is 0 if nothing answered. A controller that is `busy` has not acted on this copy. */
  constructor(
    readonly status: number,
    message: string,
    readonly busy = false,
  ) {
    super(message);
  }

  /** Whether the request may have taken effect all the same. */
  get unsure() {
    return this.status === 0 || this.status >= 500;
  }

  /** What it means for a change. A later request, such as a second press, may have made that. */
  upshot(verb: string) {
    if (this.message === SUPERSEDED) return "";
    return this.unsure ? `It is safe to ${verb} again.` : "Nothing changed.";
  }
}

async function request<Answer>(path: string, init: RequestInit): Promise<Answer> {
  // No header can carry such a token, and fetch would fail just as it does in an outage.
  if (/[^ -~]/.test(token() ?? "")) throw new ApiError(401, MISTYPED_TOKEN);
  let response: Response, answer;
  try {
    response = await fetch(`/v1${path}`, {
      ...init,
      headers: { ...init.headers, Authorization: `Bearer ${token()}` },
      signal: AbortSignal.timeout(PATIENCE_MS),
      cache: "no-store",
    });
    answer = await response.json();
  } catch {
    throw new ApiError(0, "the controller does not answer");
  }
  if (!response.ok) throw new ApiError(response.status, answer.error, answer.busy === true);
  return answer;
}

export const get = <Answer>(path: string) => request<Answer>(path, {});

/** Lets the controller refuse a change that a proxy holds until it has been overtaken. */
async function dated(): Promise<Record<string, string>> {
  let clock;
  try {
    const init = { signal: AbortSignal.timeout(PATIENCE_MS), cache: "no-store" } as const;
    const response = await fetch("/healthz", init);
    await response.arrayBuffer();
    clock = response.headers.get("Ferry-Clock");
  } catch {
    throw new ApiError(0, "the controller does not answer");
  }
  if (!clock) throw new ApiError(502, "no controller answers /healthz with its Ferry-Clock header");
  return { "Ferry-Sent-After": clock };
}

export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

const latestChanges = new Map<string, symbol>(); // by subject

/**
 * A request on a connection that was idle while its subject changed looks like a late one, and is
 * refused. We are still waiting for it, so it is sent again, unless this tab has asked for
 * another change of that subject since: a new date would let it undo that one. Every copy has
 * the same key, since the browser too repeats a request whose connection breaks. A request that a
 * busy controller turns away is sent again in the same way, after a rest.
 */
export async function post<Answer>(path: string, body = {}, key = newKey()) {
  const [subject, turn] = [path.slice(0, path.lastIndexOf("/")), Symbol()];
  latestChanges.set(subject, turn);
  for (let lateTries = 0, busyTries = 0; ;) {
    const date = await dated();
    if (latestChanges.get(subject) !== turn) throw new ApiError(409, SUPERSEDED);
    try {
      return await request<Answer>(path, {
        method: "POST",
        body: JSON.stringify(body),
        headers: { "Content-Type": "application/json", "Idempotency-Key": key, ...date },
      });
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      if (error.busy && ++busyTries < MOST_BUSY_TRIES) {
        await new Promise((wake) => setTimeout(wake, REST_WHEN_BUSY_MS * (1 + Math.random() / 2)));
      } else if (!error.message.includes("overtaken this one") || ++lateTries > MOST_CONNECTIONS) {
        throw error;
      }
    }
  }
}

export const getItems = async <Item>(path: string) => (await get<Page<Item>>(path)).items;

/** Every page of a list. */
export async function getAll<Item>(path: string, query: Record<string, string> = {}) {
  const items: Listing<Item> = Object.assign([], { leftOut: [] });
  const parameters = new URLSearchParams({ ...query, limit: "10000" });
  for (;;) {
    const page = await get<Page<Item>>(`${path}?${parameters}`);
    items.push(...page.items);
    items.leftOut = [...new Set([...items.leftOut, ...(page.unavailable_cells ?? [])])];
    if (page.unheard_hosts) items.unheard = page.unheard_hosts;
    if (!page.next) return items;
    parameters.set("after", page.next);
  }
}
