// A move or an event says what happened then. Whatever shows one also says if its guest is lost now.

import { type ComponentChildren, createContext } from "preact";
import { useContext, useMemo } from "preact/hooks";
import { getAll } from "../api/client";
import { usePoll } from "../api/poll";
import type { Status, Vm } from "../api/types";
import { words } from "../model/format";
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
