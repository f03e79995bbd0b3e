import { expect, test } from "vitest";
import type { Host, Migration, Status, Vm } from "../api/types";
import { countExposed, isAnythingLost } from "./answers";
import { findIncidents } from "./incidents";

const range = (size: number) => [...Array(size).keys()];

const rackOf = (host: string) => host.split("h")[0];

const rack = (name: string, state: Host["state"]) =>
  range(40).map((index) => ({ id: `${name}h${index}`, rack: name, cell: "a", state }) as Host);

const move = (source: string, destination: string, state: Migration["state"] = "paused") =>
  ({
    id: source + destination,
    state,
    source,
    destination,
    source_rack: rackOf(source),
    destination_rack: rackOf(destination),
    paused_for_s: 4,
    blocked_vcpus: 1,
  }) as Migration;

const storm = range(300).map((index) =>
  move(`r0h${index % 40}`, `r${1 + (index % 7)}h${index % 37}`),
);

const summary = (hosts: Host[], moves: Migration[], vms: Vm[] = []) =>
  findIncidents(hosts, moves, vms).map(({ title, held }) => [title, held.length]);

test("300 pauses behind one switch are one incident", () => {
  expect(summary(rack("r0", "unreachable"), storm)).toEqual([["Rack r0 is silent", 300]]);
});

test("and still one while the controller hears every host", () => {
  expect(summary(rack("r0", "draining"), [...storm, move("r0h1", "r1h1", "postcopy")])).toEqual([
    ["Transfers over rack r0's uplink have stopped", 300],
  ]);
});

test("many silent racks in one cell are one incident too", () => {
  const hosts = range(5).flatMap((index) => rack(`r${index}`, "unreachable"));
  expect(summary(hosts, storm)).toEqual([["200 hosts in 5 racks of cell a are silent", 300]]);
});

test("a rack through which most flows is not blamed", () => {
  const flowing = range(5).map((index) => move(`r0h${index + 2}`, `r1h${index + 2}`, "postcopy"));
  expect(summary([], [move("r0h0", "r1h0"), move("r0h1", "r1h1"), ...flowing])).toEqual([
    ["No traffic from r0h0 to r1h0", 1],
    ["No traffic from r0h1 to r1h1", 1],
  ]);
});

test("losses come first, then long pauses, then wide ones", () => {
  const long = { ...move("r8h0", "r9h0"), paused_for_s: 200 };
  const vms = [
    { id: "a", state: "presumed_lost" },
    { id: "b", state: "lost" },
  ] as Vm[];
  expect(summary(rack("r0", "unreachable"), [...storm, long], vms).map(([title]) => title)).toEqual(
    ["1 guest lost", "1 guest presumed lost", "No traffic from r8h0 to r9h0", "Rack r0 is silent"],
  );
});

test("nobody is told that nothing is lost while a cell can't be seen", () => {
  const status = {
    store_reachable: true,
    cells: [{ id: "a", available: false }],
    vms: { total: 0 },
  };
  expect(isAnythingLost(status as Status, 0).headline).toBe("Not known");
});

test("nor while guests still need pages from silent hosts", () => {
  const status = { store_reachable: true, cells: [], vms: { total: 300 } } as unknown as Status;
  const exposed = countExposed(rack("r0", "unreachable"), storm);
  expect(isAnythingLost(status, exposed).headline).toBe("None known lost");
});
