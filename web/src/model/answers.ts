// Answers the overview's three questions. Where the data is missing, an answer says so and never
// guesses.

import type { Host, Job, Migration, Status } from "../api/types";
import { count, duration, moment, number, percent, sentence, share, some } from "./format";
import type { Incident, Tone } from "./incidents";
import { sum } from "./lists";

export interface Answer {
  tone: Tone;
  headline: string;
  detail: string;
}

const answer = (tone: Tone, headline: string, detail: string): Answer => ({
  tone,
  headline,
  detail,
});

export const unknown = (why: string) => answer("quiet", "Not known", why);

export const hasEnded = ({ state }: Job) => ["completed", "cancelled", "failed"].includes(state);

export const progressOf = (job: Job) =>
  job.state === "completed" ? 1 : share(job.bytes_done, job.bytes_total);

/** Why the fleet can't be seen whole, if it can't. */
export function blindSpot({ store_reachable, cells, controller }: Status) {
  const away = cells.filter(({ available }) => !available).map(({ id }) => id);
  if (!store_reachable) return `${controller} can't reach the store.`;
  if (away.length > 0) return `No leader is ready in cell ${some(away)}.`;
}

export function canaryText({ state, hosts = [], soak_left_s }: NonNullable<Job["canary"]>) {
  const doing = {
    waiting: "is in another cell",
    patching: "is being patched",
    loading: "is being given guests",
    soaking: `soaks for ${duration(soak_left_s)} more`,
    passed: "has passed",
  };
  return `the canary ${hosts.length > 0 ? `${some(hosts)} ` : ""}${doing[state]}`;
}

export function willItFinish(job: Job | undefined, stranded: number, now: number): Answer {
  if (!job) return answer("quiet", "No job", "Nothing has been started.");
  const { vms } = job;
  const moved = `${number(vms.moved)} of ${count(vms.total, "guest")} moved`;
  const why = job.reason ? `${sentence(job.reason)}. ${moved}.` : `${moved}.`;
  switch (job.state) {
    case "completed": {
      const took = `${moved} in ${duration((job.ended_at ?? now) - job.created_at)}.`;
      return vms.lost > 0
        ? answer("grave", `Finished, ${number(vms.lost)} lost`, took)
        : answer("good", "Finished", took);
    }
    case "failed":
      return answer("grave", "No: it failed", why);
    case "cancelled":
      return answer("quiet", "Cancelled", why);
    case "cancelling":
      return answer("warning", "Being cancelled", "Moves past their handover will finish.");
    case "paused":
      return job.halted
        ? answer("grave", "No: it has halted itself", why)
        : answer("warning", "Not until it is resumed", why);
  }
  if (job.stuck) return answer("grave", "Not as things stand", `It is stuck. ${moved}.`);
  if (job.reason) return answer("quiet", "Not yet", why);
  if (job.canary && job.canary.state !== "passed") {
    return answer("busy", "If the canary passes", `${sentence(canaryText(job.canary))}. ${moved}.`);
  }
  // A rolling job frees room as it goes, so there a guest is stranded only once all else has stopped.
  if (stranded > 0 && (job.kind !== "rolling" || stranded === vms.total - vms.moved - vms.lost)) {
    return answer("grave", "Not as things stand", `No host can take ${count(stranded, "guest")}.`);
  }
  const done = `${percent(progressOf(job))} done`;
  if (vms.paused > 0 && vms.paused === vms.moving) {
    return answer("warning", "Held up", `${done}. It carries on by itself once the path heals.`);
  }
  if (!job.time_left_s)
    return answer("busy", "Under way", `${done}. No pace to judge by just now.`);
  const left = duration(Math.ceil(job.time_left_s));
  const end = `${done}, ending near ${moment(now + job.time_left_s)}`;
  const failed = job.failures?.filter(({ skipped }) => !skipped).length ?? 0;
  if (vms.lost > 0 || failed > 0) {
    const harm =
      vms.lost > 0 ? `${count(vms.lost, "guest")} lost` : `${count(failed, "host")} failed`;
    return answer("warning", `In ${left}, with ${harm}`, `${end}.`);
  }
  return vms.paused > 0
    ? answer("warning", `In ${left}, if pauses heal`, `${end}.`)
    : answer("good", `Yes, in about ${left}`, `${end}.`);
}

export function whatIsPaused(incidents: Incident[], inFlight: number): Answer {
  const causes = incidents.filter(({ held }) => held.length > 0);
  if (causes.length === 0) {
    return answer("good", "Nothing paused", `${count(inFlight, "migration")} in flight.`);
  }
  const others = causes.length > 1 ? `, and ${count(causes.length - 1, "other cause")}` : "";
  const paused = sum(causes, ({ held }) => held.length);
  return answer(
    causes[0].tone,
    `${number(paused)} of ${number(inFlight)} paused`,
    `${causes[0].title}${others}.`,
  );
}

/** Guests that are split between two hosts, of which one or both can't be heard. */
export function countExposed(hosts: Host[], migrations: Migration[]) {
  const silent = new Set(hosts.filter(({ state }) => state === "unreachable").map(({ id }) => id));
  const split = migrations.filter(({ state }) => state !== "queued" && state !== "preparing");
  return split.filter((m) => silent.has(m.source) || silent.has(m.destination)).length;
}

export function isAnythingLost(status: Status, exposed: number): Answer {
  const { total, lost = 0, presumed_lost: presumed = 0, unknown: unheard = 0 } = status.vms;
  const blind = blindSpot(status);
  if (lost > 0) {
    const more =
      presumed > 0
        ? `${number(presumed)} more presumed lost.`
        : `The fleet has ${count(total, "guest")} in all.`;
    return answer("grave", `${count(lost, "guest")} lost`, blind ?? more);
  }
  if (presumed > 0) {
    return answer(
      "grave",
      `${number(presumed)} presumed lost`,
      "They carry on if their hosts return.",
    );
  }
  if (blind) return unknown(blind);
  if (unheard + exposed > 0) {
    return answer(
      "warning",
      "None known lost",
      `Silent hosts hold memory of ${count(unheard + exposed, "guest")}.`,
    );
  }
  return answer("good", "Nothing lost", `${count(total, "guest")} accounted for.`);
}
