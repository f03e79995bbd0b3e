import { afterEach, expect, test, vi } from "vitest";
import { ApiError, post } from "../src/api/client";

vi.mock("../src/api/token", () => ({ token: () => "token" }));
vi.setConfig({ testTimeout: 90_000 });
afterEach(() => void vi.unstubAllGlobals());

/** A controller whose clock ticks at each /healthz. Returns the dates that changes came with. */
function controller(hasClock: boolean, refusals = 0) {
  const dates: (string | null)[] = [];
  let clock = 100;
  vi.stubGlobal("fetch", async (path: string, init: RequestInit) => {
    if (path === "/healthz") {
      return new Response("ok", { headers: hasClock ? { "Ferry-Clock": `${++clock}` } : {} });
    }
    dates.push(new Headers(init.headers).get("Ferry-Sent-After"));
    const error = "a later request may have overtaken this one";
    return refusals-- > 0
      ? new Response(JSON.stringify({ error }), { status: 503 })
      : new Response("{}");
  });
  return dates;
}

test("each try at a change is dated by the controller's own clock", async () => {
  const dates = controller(true, 1);
  await post("/jobs/job/resume");
  expect(dates).toEqual(["101", "102"]);
});

test("a change that can't be dated is not sent", async () => {
  const dates = controller(false);
  await expect(post("/jobs/job/resume")).rejects.toThrow(/Ferry-Clock/);
  expect(dates).toEqual([]);
});

test("an overtaken change is not sent again after a later one", async () => {
  const sent: string[] = [];
  let release!: () => void, arrive!: () => void;
  const held = new Promise<void>((resolve) => (release = resolve));
  const arrived = new Promise<void>((resolve) => (arrive = resolve));
  vi.stubGlobal("fetch", async (path: string) => {
    if (path === "/healthz") return new Response("ok", { headers: { "Ferry-Clock": "1" } });
    if (sent.push(path) > 1) return new Response("{}");
    arrive();
    await held;
    const error = "a later request may have overtaken this one";
    return new Response(JSON.stringify({ error }), { status: 503 });
  });
  const resume = post("/jobs/job/resume");
  await arrived;
  await post("/jobs/job/pause");
  release();
  await expect(resume).rejects.toThrow(/later request/);
  expect(sent).toEqual(["/v1/jobs/job/resume", "/v1/jobs/job/pause"]);
});

test("a double press makes its change, and is not said to have changed nothing", async () => {
  const dates = controller(true);
  const first = post("/jobs/job/resume").catch((error) => error);
  await post("/jobs/job/resume");
  expect(dates).toHaveLength(1);
  expect(((await first) as ApiError).upshot("resume")).toBe("");
  expect(new ApiError(409, "it has ended").upshot("resume")).toBe("Nothing changed.");
});

test("a change that a busy controller turns away is sent again with its key", async () => {
  const keys: (string | null)[] = [];
  vi.stubGlobal("fetch", async (path: string, init: RequestInit) => {
    if (path === "/healthz") return new Response("ok", { headers: { "Ferry-Clock": "1" } });
    if (keys.push(new Headers(init.headers).get("Idempotency-Key")) > 1) return new Response("{}");
    return new Response(JSON.stringify({ error: "c0 is busy", busy: true }), { status: 503 });
  });
  await post("/hosts/h0/cordon", {}, "key");
  expect(keys).toEqual(["key", "key"]);
});
