// Takes a real browser through a roll with faults, on a real fleet. Each step begins where the last
// one ended, and leaves a picture in build/screenshots.

import { readFileSync } from "node:fs";
import { dirname } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, describe, expect, test } from "vitest";
import { CHROMIUM, lab, PATIENCE_MS, ROOT } from "./lab";

let browser: Browser;
let page: Page;
let origin: string;
let readOnlyToken: string;
const complaints: string[] = [];

async function openTab(address: string) {
  const tab = await browser.newPage({
    viewport: { width: 1440, height: 1000 },
    colorScheme: "dark",
  });
  tab.setDefaultTimeout(PATIENCE_MS);
  tab.on("pageerror", (error) => complaints.push(error.message));
  tab.on("console", (line) => /Security Policy/.test(line.text()) && complaints.push(line.text()));
  tab.on(
    "request",
    (request) => request.url().startsWith(origin) || complaints.push(request.url()),
  );
  await tab.goto(address);
  return tab;
}

const picture = (name: string, tab = page) =>
  tab.screenshot({ path: `${ROOT}/build/screenshots/${name}.png`, fullPage: true });

const says = (words: RegExp) =>
  page.getByRole("region", { name: "Headline" }).getByText(words).waitFor();

const jobIs = (state: string) => page.locator("h2 .state", { hasText: state }).waitFor();

const press = (name: string) =>
  page.getByRole("button", { name, exact: true, disabled: false }).press("Enter");

const fact = (name: string, value: RegExp) =>
  page.locator(".facts div", { hasText: name }).locator("dd", { hasText: value }).waitFor();

/** Of the move on this page. Each of its guest's two vCPUs keeps to its own half of the memory. */
async function vcpusThatLackPages() {
  await page.waitForURL(/#\/migrations\/./);
  const headers = { Authorization: `Bearer ${readOnlyToken.trim()}` };
  const answer = await page.request.get(page.url().replace("/#/", "/v1/"), { headers });
  const parts: number[] = (await answer.json()).page_map;
  const halves = [parts.slice(0, parts.length / 2), parts.slice(parts.length / 2)];
  const lacking = halves.filter((half) => half.some((held) => held < 255)).length;
  expect(lacking).toBeGreaterThan(0);
  return lacking;
}

async function dryRun(hosts: string) {
  await page.getByLabel("Hosts or racks").fill(hosts);
  await page.keyboard.press("Enter");
}

beforeAll(async () => {
  const told = await lab("up", `${ROOT}/web/test/fleet.json`);
  const address = told.match(/dashboard: (\S+)/)![1];
  origin = new URL(address).origin;
  readOnlyToken = readFileSync(
    `${dirname(told.match(/FERRY_CONFIG=(\S+)/)![1])}/read-only.token`,
    "utf8",
  );
  browser = await chromium.launch(CHROMIUM);
  page = await openTab(address);
}, 2 * PATIENCE_MS);

afterEach(async ({ task }) => {
  if (task.result?.state === "fail") await picture(`failed, ${task.name}`);
  expect(complaints.splice(0)).toEqual([]);
});

afterAll(async () => {
  await browser?.close();
  await lab("down");
}, PATIENCE_MS);

describe("the dashboard", { timeout: 2 * PATIENCE_MS }, () => {
  test("signs in by the printed address, and takes the token out of it", async () => {
    await says(/Nothing needs attention/);
    await fact("Guests running", /^6 of 6$/);
    expect(page.url()).toBe(`${origin}/#/`);
  });

  test("says that a list leaves out a cell with no leader", async () => {
    const other = await openTab(`${origin}/#token=${readOnlyToken.trim()}`);
    const headers = { Authorization: `Bearer ${readOnlyToken.trim()}` };
    const status = await (await other.request.get(`${origin}/v1/status`, { headers })).json();
    status.cells.push({ id: "far", available: false });
    await other.route("**/v1/status", (route) => route.fulfill({ json: status }));
    await other.getByRole("region", { name: "Headline" }).waitFor();
    await other.goto(`${origin}/#/guests?state=lost`);
    await other.getByText(/No leader answers for .*far/).waitFor();
    await other.close();
  });

  test("starts, by keyboard, only a job that has had its dry run", async () => {
    await page.keyboard.press("7");
    await dryRun("all");
    await page.getByText("No place for 6 guests").waitFor();
    // That job would close every host, so its request goes no further than the browser.
    let asked: unknown;
    await page.route("**/v1/jobs", (route) => {
      if (route.request().method() !== "POST") return route.continue();
      if (route.request().postDataJSON().dry_run) return route.continue();
      asked = route.request().postDataJSON();
      return route.fulfill({ status: 409, json: { error: "held back by the test" } });
    });
    await press("Start all the same");
    await page.getByText(/held back by the test/i).waitFor();
    await page.unroute("**/v1/jobs");
    expect(asked).toMatchObject({ hosts: ["all"], must_fit: false });
    await page.getByLabel("Hosts or racks").fill("r");
    await page.getByRole("button", { name: "Start" }).waitFor({ state: "detached" });
    await dryRun("r0");
    await page.getByText("Everything fits: 6 moves").waitFor();
    await picture("dry-run");
    await press("Start");
    await fact("Time left", /\d/);
    await fact("Progress", /^[1-9]\d%/);
  });

  test("shows the pauses behind a cut as one concern", async () => {
    await lab("fault", "cut", "r0");
    await says(/3 moves paused at rack r0/);
    await says(/Rack r0 is silent, with \d guests?; the longest pause is [5-9]/);
    await fact("Time left", /–/);
    expect(await page.locator(".told h2 > span:last-of-type").allTextContents()).toEqual([
      "3 moves paused at rack r0",
      expect.stringMatching(/^Rack r0 is silent/),
    ]);
    await page.getByRole("img", { name: /Throughput.*3 hosts silent/ }).waitFor();
    await picture("cut");
  });

  test("follows one migration through its pause, into a new epoch", async () => {
    await page.getByRole("row", { name: "paused" }).first().getByRole("link").press("Enter");
    await fact("Blocked vCPUs", new RegExp(`^${await vcpusThatLackPages()}$`));
    await lab("fault", "heal");
    await page
      .locator(".stretches")
      .getByText(/epoch ([2-9]|\d\d)/)
      .waitFor();
    await fact("Arrived", /^[6-9]\d%/);
    // Until the next heal, so that the job has guests left when it is resumed.
    await lab("fault", "slow", "r0", "--mbit", "12");
    await picture("migration");
  });

  test("shares a link with someone who may only look", async () => {
    const other = await openTab(page.url());
    for (const token of ["not a token that is known", readOnlyToken]) {
      await other.getByLabel("Token").fill(token);
      await other.keyboard.press("Enter");
      await other.getByText(token === readOnlyToken ? "Timeline" : "does not know").waitFor();
    }
    await other.emulateMedia({ colorScheme: "light" });
    await other.keyboard.press("1");
    await other.getByRole("img", { name: /Throughput.*3 hosts silent/ }).waitFor();
    expect(await other.getByRole("button", { name: "Pause" }).count()).toBe(0);
    await picture("light", other);
    await other.setViewportSize({ width: 400, height: 800 });
    await other.waitForFunction(() => document.documentElement.scrollWidth === innerWidth);
    await picture("phone", other);
    await other.close();
  });

  test("pauses the job, and claims nothing while its controllers are frozen", async () => {
    await page.keyboard.press("1");
    await press("Pause");
    await says(/A job is paused/);
    await lab("fault", "pause", "all_controllers");
    await page.getByRole("alert").getByText("Lost the controller").waitFor();
    await says(/Not known/);
    await picture("offline");
    await lab("fault", "heal");
    await says(/A job is paused/);
    await fact("Cells led", /^1 of 1$/);
  });

  test("marks a change of leader, and sees the job to its end", async () => {
    await press("Resume");
    await jobIs("running");
    await lab("fault", "crash", "leader", "--for-s", "5");
    await jobIs("completed");
    await page.getByText("6 moved").waitFor();
    await page.getByRole("img", { name: /Throughput.*(leads|leaders)/ }).waitFor();
    await page.getByRole("link", { name: "3 safe to reboot" }).waitFor();
    await picture("finished");
  });

  test("puts a loss first, with its missing pages", async () => {
    await page.keyboard.press("7");
    await dryRun("r1");
    await press("Start");
    await page
      .getByRole("row", { name: /postcopy.* [1-9]\d%/ })
      .first()
      .waitFor();
    await press("Cancel…");
    await press("Cancel the job");
    await jobIs("cancelling");
    await lab("fault", "power_off", "source");
    await says(/Guests are lost/);
    await picture("lost");
    // That host may have had a second guest, which was not split, and may be named first.
    const headers = { Authorization: `Bearer ${readOnlyToken.trim()}` };
    const lost = async (noun: string) =>
      (await (await page.request.get(`${origin}/v1/${noun}?state=lost`, { headers })).json()).items;
    await expect.poll(() => lost("migrations"), { timeout: PATIENCE_MS }).toHaveLength(1);
    const [{ vm }] = await lost("migrations");
    const links = page.locator(".headline").getByRole("link");
    const first = await links.first().textContent();
    expect(await lost("vms")).toContainEqual(expect.objectContaining({ id: first }));
    await links.getByText(vm, { exact: true }).first().press("Enter");
    await page.locator('main a[href^="#/migrations/"]').first().press("Enter");
    await page.getByText("Pages that never arrived").waitFor();
    await picture("lost-migration");
  });

  test("finds a host by name, and lists who asked for what", async () => {
    await page.keyboard.press("/");
    await page.keyboard.type("r0h1\n");
    await fact("Safe to reboot", /yes/);
    await picture("host");
    await page.goto(`${origin}/#/events?kind=audit`);
    await page.getByRole("row", { name: /accepted.*cancel/ }).waitFor();
  });

  test("says when an answer is old or partial, and then calls no host safe", async () => {
    await page.goto(`${origin}/#/hosts/r0h1`);
    await fact("Safe to reboot", /yes/);
    await page.route("**/v1/vms?*", (route) =>
      route.fulfill({ json: { items: [], unavailable_cells: ["east"] } }),
    );
    await page.getByRole("alert").getByText("This leaves out cell east").waitFor();
    await page.route("**/v1/hosts/r0h1", (route) =>
      route.fulfill({ status: 503, json: { error: "r0h1 has yet to say if it is still safe" } }),
    );
    await fact("Safe to reboot", /not known/);
    await page
      .getByRole("alert")
      .getByText(/may be out of date.*has yet to say/)
      .waitFor();
    expect(await page.locator("h2 .state", { hasText: "safe" }).count()).toBe(0);
  });
});
