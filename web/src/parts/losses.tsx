// A move or an event says what happened then. Whatever shows one also says if its guest is lost now.

import { type ComponentChildren, createContext } from "preact";
import { useContext, useMemo } from "preact/hooks";
import { getAll } from "../api/client";
import { usePoll } from "../api/poll";
import type { Job, Status, Vm } from "../api/types";
import { count, words } from "../model/format";
import { hasEnded } from "../model/progress";
import { State } from "./basics";

const LostGuests = createContext(new Map<string | undefined, Vm>());

export function WithLosses({ status, children }: { status: Status; children: ComponentChildren }) {
  const any = !!(status.vms.lost || status.vms.presumed_lost);
  const { value } = usePoll(`${any}`, async () =>
    any ? getAll<Vm>("/vms", { state: "lost,presumed_lost", partial: "true" }) : [],
  );
  const byUid = useMemo(() => new Map(value?.map((vm) => [vm.uid, vm])), [value]);
  return <LostGuests.Provider value={byUid}>{children}</LostGuests.Provider>;
}

/** The guest with this uid, if it is lost or presumed lost. */
export const useLoss = (uid?: string) => useContext(LostGuests).get(uid);

/** Shows nothing if the state `beside` it says as much. */
export function Loss({ uid, beside }: { uid?: string; beside?: string }) {
  const state = useLoss(uid)?.state;
  return state && state !== beside ? <State is={state} text={`guest ${words(state)}`} /> : null;
}

/** A job keeps the figures that it ended with, so this tells of the guests that it had moved. */
export function LostSince({ job }: { job: Job }) {
  const guests = [...useContext(LostGuests).values()].filter((vm) => vm.moved_by?.includes(job.id));
  if (!hasEnded(job) || guests.length === 0) return null;
  const state = guests.every((vm) => vm.state === "lost") ? "lost" : "presumed_lost";
  return <State is={state} text={`${count(guests.length, "moved guest")} now ${words(state)}`} />;
}
