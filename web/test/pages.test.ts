// What the pages make of the controller's answers.

import { expect, test } from "vitest";
import type { Job, JobTime, Migration, Vm } from "../src/api/types";
import { aHost, aJob, aStatus, stage } from "./stage";

const aGuest = (more: Partial<Vm> = {}): Vm => ({
  id: "db",
  uid: "db-1",
  name_conflict: false,
  state: "running",
  memory_mib: 64,
  vcpus: 1,
  ...more,
});

const aMove = (more: Partial<Migration> = {}): Migration => ({
  id: "move",
  vm: "db",
  vm_uid: "db-1",
  memory_mib: 64,
  source: "h1",
  source_rack: "r0",
  destination: "h2",
  destination_rack: "r0",
  state: "aborted",
  ended_at: 1,
  epoch: 0,
  pauses: 0,
  paused_for_s: 0,
  stall_s: 0,
  stale_frames: 0,
  bytes_total: 1,
  bytes_done: 0,
  ...more,
});

const ABORT = {
  id: "1",
  time: 1,
  kind: "migration",
  state: "aborted",
  vm_uid: "db-1",
  message: "db's move is aborted",
};

test.each(["lost", "presumed_lost"] as const)(
  "a guest that is %s is called so beside its moves and events",
  async (state) => {
    const tab = await stage("/migrations/move", {
      status: aStatus({ vms: { total: 1, [state]: 1 } }),
      vms: [aGuest({ state, reason: "h1 is dead" })],
      migrations: [aMove(), aMove({ id: "namesake", vm_uid: "db-2", state: "completed" })],
      events: [ABORT],
      "migrations/move": aMove(),
      "hosts/h1": aHost("h1"),
    });
    const lost = state.replace("_", " ");
    await tab.shows(`db is ${lost}: h1 is dead`);
    expect(await tab.page.getByText("stayed on").count()).toBe(0);
    for (const [path, title, times] of [
      ["/migrations", "Migrations", 1],
      ["/events", "Latest events", 1],
      ["/hosts/h1", "Host h1", 2],
      ["/", "Lately", 2],
    ] as const) {
      await tab.visit(path);
      await tab.page.getByRole("heading", { name: title }).waitFor();
      const badges = tab.page.locator(".state", { hasText: `guest ${lost}` });
      await badges.nth(times - 1).waitFor();
      expect(await badges.count()).toBe(times);
    }
  },
);

test("a guest does not inherit the past of another of its name", async () => {
  const tab = await stage("/guests/db", {
    "vms/db": aGuest({ uid: "db-2" }),
    migrations: [aMove({ state: "lost" })],
    events: [ABORT, { ...ABORT, id: "2", vm_uid: "db-2", message: "db is running" }],
  });
  await tab.shows("db is running");
  expect(await tab.page.getByText(ABORT.message).count()).toBe(0);
  await tab.shows("No migrations.");
});

test("patched hosts count as in service", async () => {
  const tab = await stage("/hosts?state=in_service", {
    hosts: [
      aHost("h1"),
      aHost("h2", { patched: true }),
      aHost("h3", { patched: true, state: "dead" }),
    ],
  });
  await tab.shows("h1");
  expect(await tab.page.locator("td a").allTextContents()).toEqual(["h1", "h2"]);
  await tab.visit("/");
  await tab.shows("2 in service");
  await tab.shows("1 of them patched");
});

test.each(["“token”", "to\u200bken"])("the token %s is called bad", async (token) => {
  const tab = await stage("/");
  await tab.button("Sign out").click();
  await tab.page.getByLabel("Token").fill(token);
  await tab.button("Sign in").click();
  expect(await tab.page.getByRole("alert").textContent()).toMatch("That is not a token");
});

test("a job shows its selector and its terms", async () => {
  const request: Job["request"] = {
    kind: "rolling",
    hosts: ["all"],
    selector: "rack=r1",
    mode: "postcopy",
    canary_hosts: 2,
    soak_s: 0,
  };
  const canary: Job["canary"] = { state: "patching", hosts: ["h1", "h2"], soak_left_s: 0 };
  const tab = await stage("/", { jobs: [aJob("roll", { kind: "rolling", request, canary })] });
  await tab.button("Cancel…").click();
  const text = await tab.page.locator("main").innerText();
  expect(text).toMatch("Cancel “Roll through all with rack=r1”?");
  expect(text).toMatch("By pure post-copy; 2 canary hosts of each kind; no soak.");
  expect(text).toMatch("The canaries h1, h2 are being patched.");
  expect(text).toMatch("Keep the job");
});

test("a list that lacks a cell does not say that there is nothing", async () => {
  const tab = await stage("/new");
  tab.leftOut = ["main"];
  for (const title of ["Hosts", "Guests", "Migrations"]) {
    await tab.visit(`/${title.toLowerCase()}`);
    await tab.page.getByRole("heading", { name: title }).waitFor();
    await tab.shows("This leaves out cell main");
    expect(await tab.page.locator(".empty").allTextContents()).toEqual([]);
  }
});

test("a list that lacks a host's guests does not say that there are none", async () => {
  const tab = await stage("/new");
  tab.unheard = ["h1"];
  await tab.visit("/guests");
  await tab.shows("This may lack guests of h1");
  expect(await tab.page.locator(".empty").allTextContents()).toEqual([]);
});

test("a move whose figures are not known shows no 0%", async () => {
  const move = aMove({ state: "paused" });
  delete move.bytes_done;
  delete move.ended_at;
  const tab = await stage("/migrations", { migrations: [move] });
  await tab.shows("unknown");
  expect(await tab.page.locator("main").textContent()).not.toContain("0%");
});

test("a host that a move needs is not called empty", async () => {
  const tab = await stage("/hosts/h1", { "hosts/h1": aHost("h1", { vms: 1, migrations_out: 1 }) });
  await tab.shows("moves that are under way need this host");
});

test("a name keeps its case at the start of a sentence", async () => {
  const tab = await stage("/guests/db", { "vms/db": aGuest({ reason: "db does not answer" }) });
  expect(await tab.page.locator(".story").textContent()).toBe("db does not answer.");
});

test("a guest in a move is counted neither as running nor as stopped", async () => {
  const vms = { total: 6, running: 1, migrating: 5 };
  const migrations = { total: 5, preparing: 1, postcopy: 3, paused: 1 };
  const tab = await stage("/", { status: aStatus({ vms, migrations }) });
  expect(await tab.page.locator(".headline dd").first().textContent()).toBe("1 to 6 of 6");
  tab.answers.status = aStatus({
    hosts: { total: 2, unreachable: 2 },
    vms: { total: 1, migrating: 1 },
    migrations: { total: 1, preparing: 1 },
  });
  await tab.shows("The fleet has 1 guest");
  expect(await tab.page.locator(".headline dd").first().textContent()).toBe("0 to 1 of 1");
});

test("an ended job says that a guest which it moved has been lost since", async () => {
  const tab = await stage("/jobs", {
    status: aStatus({ vms: { total: 1, lost: 1 } }),
    vms: [aGuest({ state: "lost", moved_by: ["one"] })],
    jobs: [aJob("one", { state: "completed" }), aJob("two", { state: "completed" })],
  });
  await tab.shows("1 moved guest now lost");
  const marked = tab.page.getByRole("row", { name: "now lost" }).getByRole("link");
  expect(await marked.allTextContents()).toEqual(["Evacuate one"]);
});

test("a failed job counts the memory of its lost guests, and never shows 100%", async () => {
  const moved = { state: "failed", bytes_done: 2 ** 30, bytes_total: 2 ** 30 } as const;
  const tab = await stage("/jobs/one", {
    jobs: [aJob("one", { ...moved, bytes_lost: 2 ** 31 }), aJob("two", moved)],
  });
  await tab.shows("33%");
  await tab.shows("1 GiB of 3 GiB");
  await tab.visit("/jobs/two");
  await tab.shows("99%");
});

test("a slow host stands out on the overview, and its job's page has the whole table", async () => {
  const speeds = { bytes_per_s: 90e6 / 8, usual_bytes_per_s: 400e6 / 8, lost_s: 13 };
  const time: JobTime = {
    has_ended: false,
    phases: [{ kind: "emptied", words: "were empty", hosts: 4, done: 3, half_s: 5 }],
    slow_hosts: [{ host: "h2", rack: "r0", way: "receives", ...speeds }],
  };
  const tab = await stage("/", { jobs: [aJob("one")], "jobs/one/time": time });
  await tab.shows("h2 in r0 receives at 90 Mbit/s, where 400 Mbit/s is usual");
  expect(await tab.page.getByText("were empty").count()).toBe(0);
  await tab.visit("/jobs/one");
  await tab.page.getByRole("row", { name: "were empty 5 s not yet not yet 3 of 4" }).waitFor();
});

test("a single move has no hosts to count", async () => {
  const request = { kind: "migrate", vm: "db" } as const;
  const tab = await stage("/", { jobs: [aJob("one", { kind: "migrate", request })] });
  await tab.shows("Throughput");
  expect(await tab.page.getByText("Hosts done").count()).toBe(0);
});

test("a pre-copy is told apart from the wait before it, and misses no page", async () => {
  const timeline = [{ ...ABORT, kind: "migration" as const, state: "preparing", time: 10 }];
  const figures = { bytes_done: 63, bytes_total: 100, pages_missing: 16384, copy_began_at: 40 };
  const tab = await stage("/migrations/move", {
    status: aStatus({ time: 45 }),
    "migrations/move": aMove({ state: "preparing", ended_at: undefined, timeline, ...figures }),
  });
  await tab.page.getByRole("row", { name: "preparing 30 s" }).waitFor();
  await tab.page.getByRole("row", { name: "pre-copy 5 s" }).waitFor();
  expect(await tab.page.locator("main").textContent()).not.toContain("16,384");
});

test("with no leader the headline counts nothing", async () => {
  const tab = await stage("/", { status: aStatus({ cells: [{ id: "main", available: false }] }) });
  await tab.shows("Cells led");
  const counts = await tab.page.locator(".headline dd").allTextContents();
  expect(counts).toEqual(["?", "?", "?", "?", "?", "0 of 1"]);
});

test("a concern says when its detail was true", async () => {
  const lost = { kind: "guest_lost", title: "Guests are lost", advice: "", subjects_are: "vms" };
  const told = { subjects: ["db"], count: 1, began_at: 1, detail: "db: h1 has no power" };
  const concerns = [{ ...lost, ...told, severity: "critical" as const, detail_at: 1 }];
  const tab = await stage("/", { status: aStatus({ concerns }) });
  await tab.shows(/^db: h1 has no power\. That was at /);
});

test("a phone shows a link to every page", async () => {
  const tab = await stage("/");
  await tab.page.setViewportSize({ width: 360, height: 800 });
  await tab.shows("Cells led");
  const links = await tab.page.getByRole("navigation", { name: "Pages" }).getByRole("link").all();
  expect(links).toHaveLength(8);
  for (const each of links) {
    const { x, width } = (await each.boundingBox())!;
    expect(x + width).toBeLessThanOrEqual(360);
  }
});

test("the longest names fit a phone's screen", async () => {
  const name = "m".repeat(63);
  const tab = await stage("/new", {
    [`vms/${name}`]: aGuest({ id: name, uid: name, host: name }),
    "migrations/move": aMove({ vm: name }),
    jobs: [aJob(name)],
  });
  await tab.page.setViewportSize({ width: 400, height: 800 });
  for (const [path, text] of [
    [`/guests/${name}`, "UID"],
    ["/migrations/move", "Timeline"],
    ["/", "Hosts done"],
  ]) {
    await tab.visit(path);
    await tab.shows(text);
    expect(await tab.page.evaluate(() => document.documentElement.scrollWidth)).toBe(400);
  }
});

/** WCAG's ratio, between a badge's text and its ground on a panel. It runs in the page. */
function contrastOf(badge: Element) {
  const canvas = document.createElement("canvas").getContext("2d")!;
  function luminance(...layers: string[]) {
    for (canvas.fillStyle of layers) canvas.fillRect(0, 0, 1, 1);
    const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((byte) =>
      byte <= 10 ? byte / 255 / 12.92 : ((byte / 255 + 0.055) / 1.055) ** 2.4,
    );
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  }
  const [own, panel] = [badge, badge.closest(".panel")!].map((one) => getComputedStyle(one));
  const ratio = luminance(panel.backgroundColor, own.backgroundColor) / luminance(own.color);
  return Math.max(ratio, 1 / ratio);
}

test("every badge has a contrast of 4.5 to 1, in both themes", async () => {
  const states = ["in_service", "draining", "unreachable", "dead", "cordoned"] as const;
  const tab = await stage("/hosts", { hosts: states.map((state) => aHost(state, { state })) });
  for (const colorScheme of ["light", "dark"] as const) {
    await tab.page.emulateMedia({ colorScheme });
    for (const index of states.keys())
      expect(await tab.page.locator(".state").nth(index).evaluate(contrastOf)).toBeGreaterThan(4.5);
  }
});

test("readiness counts the hosts that are blocked, and lists one reason's VMs", async () => {
  const finding = (reason: string, vm: string, blocks: boolean) => ({
    reason,
    vm,
    blocks,
    detail: `about ${vm}`,
    advice: `Mend ${reason}.`,
  });
  const findings = [finding("would_be_split", "web", false), finding("unmovable", "<b>db", true)];
  const tab = await stage("/readiness", {
    status: aStatus(),
    readiness: [
      aHost("h1", { readiness: { vms: 2, findings } }),
      aHost("h2", { readiness: { vms: 1, findings: [finding("would_be_split", "mail", false)] } }),
      aHost("h3"),
    ],
  });
  await tab.shows("Blocked: 1 of 3 hosts.");
  await tab.shows("An older leader can't judge h3.");
  await tab.shows("about mail");
  await tab.page.getByRole("link", { name: "Unmovable" }).click();
  await tab.page.getByText("about mail").waitFor({ state: "detached" });
  await tab.shows("about <b>db");
});
