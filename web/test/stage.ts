// The dashboard in a real browser, whose every request the test answers. The page learns of a change
// only when the test makes it, and its clock moves only when the test says so.

import { type Browser, chromium, type Locator, type Page, type Route } from "playwright-core";
import { build, type Rollup } from "vite";
import { afterAll, beforeAll, expect, onTestFinished, vi } from "vitest";
import type { Host, Job, Status } from "../src/api/types";
import { CHROMIUM, PATIENCE_MS, ROOT } from "./lab";

const ORIGIN = "http://localhost";
const files = new Map<string, Buffer>();
let browser: Browser;

vi.setConfig({ testTimeout: 2 * PATIENCE_MS, hookTimeout: 2 * PATIENCE_MS });

beforeAll(async () => {
  const built = await build({ root: `${ROOT}/web`, logLevel: "warn", build: { write: false } });
  for (const file of (built as Rollup.RollupOutput).output)
    files.set(`/${file.fileName}`, Buffer.from(file.type === "chunk" ? file.code : file.source));
  browser = await chromium.launch(CHROMIUM);
});
afterAll(() => browser?.close());

export const aJob = (id: string, more: Partial<Job> = {}): Job => ({
  id,
  kind: "evacuate",
  state: "running",
  request: { kind: "evacuate", hosts: [id] },
  created_at: 1,
  vms: { total: 0, waiting: 0, moving: 0, paused: 0, moved: 0, lost: 0, sick: 0 },
  hosts: { total: 1, done: 0 },
  bytes_total: 0,
  bytes_done: 0,
  bytes_per_s: 0,
  stall_s: 0,
  late: false,
  ...more,
});

export const aHost = (id: string, more: Partial<Host> = {}): Host => ({
  id,
  rack: "r0",
  cell: "main",
  state: "in_service",
  safe_to_reboot: false,
  memory_mib: 512,
  used_mib: 0,
  vms: 0,
  migrations_in: 0,
  migrations_out: 0,
  ...more,
});

export const aStatus = (more: Partial<Status> = {}): Status => ({
  controller: "c0",
  role: "operator",
  time: 2,
  controllers: ["c0"],
  hosts: { total: 0 },
  vms: { total: 0 },
  migrations: { total: 0 },
  concerns: [],
  cells: [{ id: "main", available: true }],
  ...more,
});

const TYPES: Record<string, string> = { html: "text/html", js: "text/javascript", css: "text/css" };

class Stage {
  /** The path of each change that was sent. */
  readonly sent: string[] = [];
  onChange = (route: Route): unknown => route.fulfill({ json: {} });
  leftOut: string[] = [];
  unheard: string[] = [];
  private held?: Route[];

  /** `answers` go by the path after /v1/. An array is a list, and any other list is empty. */
  constructor(
    readonly page: Page,
    readonly answers: Record<string, unknown>,
  ) {}

  serve(route: Route) {
    const { pathname } = new URL(route.request().url());
    const name = pathname === "/" ? "/index.html" : pathname;
    const body = files.get(name);
    if (body) return route.fulfill({ body, contentType: TYPES[name.split(".").at(-1)!] });
    if (this.held) return this.held.push(route);
    if (pathname === "/healthz") return route.fulfill({ headers: { "Ferry-Clock": "1" } });
    const path = pathname.replace("/v1/", "");
    if (route.request().method() === "POST") {
      this.sent.push(path);
      return this.onChange(route);
    }
    const answer = this.answers[path] ?? [];
    const page = { items: answer, unavailable_cells: this.leftOut, unheard_hosts: this.unheard };
    return route.fulfill({ json: Array.isArray(answer) ? page : answer });
  }

  freeze() {
    this.held = [];
  }

  holds = (path: string) =>
    vi.waitUntil(
      () => this.held!.some((route) => route.request().url().endsWith(path)),
      PATIENCE_MS,
    );

  /** The requests that were held time out. */
  async thaw() {
    const held = this.held!;
    this.held = undefined;
    await Promise.all(held.map((route) => route.abort("timedout")));
  }

  visit = (path: string) => this.page.goto(`${ORIGIN}/#${path}`);
  shows = (text: string | RegExp) => this.page.getByText(text).first().waitFor();
  button = (name: string) => this.page.getByRole("button", { name, exact: true });

  pass = (ms: number) =>
    this.page.evaluate((ms) => {
      const now = performance.now() + ms;
      performance.now = () => now;
    }, ms);

  /** Points at a button, and takes a second to read it. */
  async aim(button: Locator) {
    await button.waitFor();
    await this.page.evaluate(() => document.fonts.ready);
    await button.hover();
    await this.pass(1000);
  }

  /** Clicks wherever the pointer is. A count of 2 is the second half of a double click. */
  async click(clickCount = 1) {
    await this.page.mouse.down({ clickCount });
    await this.page.mouse.up({ clickCount });
  }

  /** Every change so far, once no button waits for one. */
  async changes() {
    await this.page.locator("[aria-busy=true]").waitFor({ state: "detached" });
    await this.page.waitForResponse("**/v1/status");
    return this.sent;
  }
}

export async function stage(path: string, answers: Record<string, unknown> = {}) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 1000 }, hasTouch: true });
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  onTestFinished(async () => {
    await page.close();
    expect(errors).toEqual([]);
  });
  page.setDefaultTimeout(PATIENCE_MS);
  await page.addInitScript(() => {
    sessionStorage.setItem("ferry-token", "token");
    performance.now = () => 0;
    // Polls follow each other quickly, and none is ever overdue.
    const later = setTimeout;
    Object.assign(window, {
      setTimeout: (task: () => void, ms = 0) => (ms > 1000 ? 0 : later(task, ms / 5)),
    });
    AbortSignal.timeout = () => new AbortController().signal;
  });
  const made = new Stage(page, { status: aStatus(), ...answers });
  await page.route("**", (route) => made.serve(route));
  await made.visit(path);
  return made;
}
