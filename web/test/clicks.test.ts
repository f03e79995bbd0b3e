// A click acts only on the job or host, and with the verb, that the operator saw.

import { expect, test } from "vitest";
import type { Plan } from "../src/api/types";
import { aJob, stage } from "./stage";

const rollThatFailed = (...hosts: string[]) => [
  aJob("roll", {
    state: "halted",
    failures: hosts.map((host) => ({ host, reason: "its patch failed", skipped: false })),
  }),
];

test("a second click or key press on Pause does not resume the job", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.aim(tab.button("Pause"));
  await tab.click();
  tab.answers.jobs = [aJob("one", { state: "paused" })];
  await tab.page.locator("h2 .state", { hasText: "paused" }).waitFor();
  await tab.click(2);
  await tab.pass(1000);
  await tab.click();
  await tab.page.keyboard.press("Enter");
  expect(await tab.changes()).toEqual(["jobs/one/pause"]);
});

test("a double click on Retry retries one host, though the next takes its row", async () => {
  const tab = await stage("/", { jobs: rollThatFailed("h8", "h9") });
  await tab.aim(tab.button("Retry").first());
  await tab.click();
  tab.answers.jobs = rollThatFailed("h9");
  await tab.page.getByText("h8").waitFor({ state: "detached" });
  await tab.click(2);
  expect(await tab.changes()).toEqual(["hosts/h8/retry"]);
});

test.each(["a resting pointer", "a moving pointer", "a finger"])(
  "a button that slides under %s acts only when it is pressed again",
  async (pointer) => {
    const tab = await stage("/", { jobs: rollThatFailed("h8", "h9") });
    const skip = tab.button("Skip").first();
    await tab.aim(skip);
    tab.answers.jobs = rollThatFailed("h9");
    await tab.page.getByText("h8").waitFor({ state: "detached" });
    if (pointer === "a resting pointer") await tab.changes().then(() => tab.pass(1000));
    if (pointer === "a moving pointer") await skip.hover({ position: { x: 9, y: 9 } });
    const press = () => (pointer === "a finger" ? skip.tap() : tab.click());
    await press();
    expect(await tab.changes()).toEqual([]);
    await tab.shows("Nothing was sent");
    await tab.pass(1000);
    if (pointer === "a finger") await tab.page.waitForTimeout(1000); // or it is a double tap
    await press();
    expect(await tab.changes()).toEqual(["hosts/h9/skip"]);
  },
);

test("a click sends nothing if a page that got shorter has scrolled another button there", async () => {
  const tab = await stage("/", { jobs: rollThatFailed("h8", "h9") });
  const [first, second] = [0, 1].map((row) => tab.button("Retry").nth(row));
  const overflowBy = (px: number) =>
    tab.page.evaluate((px) => void (document.body.style.height = `${innerHeight + px}px`), px);
  await tab.page.setViewportSize({ width: 1440, height: 3000 });
  await overflowBy(100);
  await tab.page.evaluate(() => scrollTo(0, 100));
  await tab.aim(first);
  await tab.aim(second);
  const [above, aimedAt] = [(await first.boundingBox())!, (await second.boundingBox())!];
  await overflowBy(100 - (aimedAt.y - above.y));
  expect(Math.abs((await first.boundingBox())!.y - aimedAt.y)).toBeLessThan(2);
  await tab.click();
  expect(await tab.changes()).toEqual([]);
  await tab.shows("Nothing was sent");
});

test("a click sends nothing to a button that a dialog has uncovered", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.aim(tab.button("Pause"));
  const { x, y } = (await tab.button("Pause").boundingBox())!;
  await tab.button("Cancel…").click();
  await tab.page.mouse.move(x + 9, y + 9);
  await tab.page.keyboard.press("Escape");
  await tab.click();
  expect(await tab.changes()).toEqual([]);
  await tab.shows("Nothing was sent");
});

test("nothing offers to keep a job while its cancel waits", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.button("Cancel…").click();
  tab.freeze();
  await tab.button("Cancel the job").press("Enter");
  await tab.holds("/healthz");
  expect(await tab.button("Keep the job").isDisabled()).toBe(true);
  for (const key of ["Escape", "Escape"]) {
    await tab.page.keyboard.press(key);
    await tab.shows("Waiting for the controller");
  }
  await tab.thaw();
  await tab.shows("the cancel has not taken effect");
  await tab.button("Cancel…").click();
  await tab.button("Keep the job").click();
  await tab.page.getByRole("dialog").waitFor({ state: "hidden" });
  expect(await tab.changes()).toEqual([]);
});

test("a newer job does not take the place of the one that is pointed at", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.aim(tab.button("Pause"));
  tab.answers.jobs = [aJob("one"), aJob("two")];
  await tab.shows("Evacuate two");
  await tab.click();
  expect(await tab.changes()).toEqual(["jobs/one/pause"]);
});

test("a click that was meant for a job that has ended does not pause the next", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.aim(tab.button("Pause"));
  tab.answers.jobs = [aJob("one", { state: "completed" }), aJob("two")];
  await tab.shows("Evacuate two");
  await tab.pass(1000);
  await tab.click();
  expect(await tab.changes()).toEqual([]);
});

test("a tremor of the pointer on the next job's button is no aim, and a return to it is", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.aim(tab.button("Pause"));
  tab.answers.jobs = [aJob("one", { state: "completed" }), aJob("two")];
  await tab.shows("Evacuate two");
  await tab.pass(1000);
  const { x, y, width, height } = (await tab.button("Pause").boundingBox())!;
  await tab.page.mouse.move(x + width / 2 + 1, y + height / 2);
  await tab.click();
  expect(await tab.changes()).toEqual([]);
  await tab.shows("Nothing was sent");
  await tab.page.mouse.move(0, 0);
  await tab.aim(tab.button("Pause"));
  await tab.click();
  expect(await tab.changes()).toEqual(["jobs/two/pause"]);
});

test("a pause shows that it waits, and its error lasts only while it is true", async () => {
  const tab = await stage("/", { jobs: [aJob("one")] });
  await tab.button("Pause").waitFor();
  tab.freeze();
  await tab.button("Pause").press("Enter");
  await tab.shows("Waiting for the controller");
  await tab.holds("/healthz");
  await tab.thaw();
  await tab.shows("answers again, but the pause has not taken effect");
  await tab.page.getByText("does not answer").first().waitFor({ state: "detached" });
  tab.answers.jobs = [aJob("one", { state: "paused" })];
  await tab.page.getByRole("alert").first().waitFor({ state: "detached" });
});

async function afterADryRun() {
  const tab = await stage("/new");
  const plan: Plan = { fits: true, bytes_total: 0, moves: [], unplaced: [] };
  const keys: string[] = [];
  tab.onChange = (route) => {
    if (route.request().postDataJSON().dry_run) return route.fulfill({ json: plan });
    keys.push(route.request().headers()["idempotency-key"]);
    return route.abort("timedout");
  };
  await tab.page.getByLabel("Hosts or racks").fill("h1");
  await tab.button("Dry run").click();
  await tab.shows("No guest would move");
  const addGuest = () =>
    plan.moves.push({ vm: "db", source: "h1", destination: "h2", memory_mib: 1 });
  return { tab, keys, addGuest };
}

test("Start shows a plan that has changed, instead of starting it", async () => {
  const { tab, keys, addGuest } = await afterADryRun();
  addGuest();
  await tab.button("Start").press("Enter");
  await tab.changes();
  expect(keys).toEqual([]);
  await tab.shows("the plan has changed");
  await tab.shows("Everything fits: 1 move");
  await tab.pass(3000);
  await tab.shows("This plan is 3 s old");
  await tab.button("Start").press("Enter");
  await tab.changes();
  expect(keys).toHaveLength(1);
});

test("Start repeats its request after a time-out, though its job has changed the plan", async () => {
  const { tab, keys, addGuest } = await afterADryRun();
  await tab.button("Start").press("Enter");
  await tab.shows("It may have started");
  await tab.changes();
  addGuest();
  await tab.button("Start").press("Enter");
  await tab.changes();
  expect(keys).toEqual([keys[0], keys[0]]);
});
