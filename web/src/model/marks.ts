import type { FleetEvent } from "../api/types";
import { count } from "./format";
import { groupBy } from "./lists";

export interface Mark {
  time: number;
  kind: "leader" | "fault";
  label: string;
}

// The hosts behind one switch are missed within moments of each other.
const TOGETHER_S = 3;

function labelOf(burst: FleetEvent[]) {
  const { kind, state, controller, host, vm } = burst[0];
  if (kind === "leader")
    return burst.length > 1 ? `${burst.length} new leaders` : `${controller} leads`;
  const subject =
    burst.length > 1 ? count(burst.length, kind === "vm" ? "guest" : "host") : (vm ?? host);
  return `${subject} ${state === "unreachable" ? "silent" : state}`;
}

/** One mark for each burst of like events, which come oldest first. */
export function marksOf(events: FleetEvent[]): Mark[] {
  const bursts: FleetEvent[][] = [];
  // A lost migration also has an event for its guest, so mark only that one.
  const told = events.filter(({ kind }) => kind !== "migration");
  for (const alike of groupBy(told, ({ kind, state }) => `${kind} ${state}`).values()) {
    alike.forEach((event, index) => {
      if (index > 0 && event.time - alike[index - 1].time < TOGETHER_S) bursts.at(-1)!.push(event);
      else bursts.push([event]);
    });
  }
  return bursts
    .map((burst): Mark => ({
      time: burst[0].time,
      kind: burst[0].kind === "leader" ? "leader" : "fault",
      label: labelOf(burst),
    }))
    .sort((a, b) => a.time - b.time);
}
