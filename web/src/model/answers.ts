// An answer that is partial or old says so, and never calls a host safe to reboot.

import type { Polled } from "../api/poll";
import type { Host, Listing } from "../api/types";
import { sentence, some } from "./format";

const cellsLeftOutOf = (value: unknown) =>
  (value as Partial<Listing<unknown>> | undefined)?.leftOut ?? [];

const hostsLeftOutOf = (value: unknown) =>
  (value as Partial<Listing<unknown>> | undefined)?.unheard ?? [];

/** An empty list that lacks a cell or a host does not show that there are none. */
export const isUnknown = (value: unknown) =>
  Array.isArray(value) &&
  value.length === 0 &&
  cellsLeftOutOf(value).length + hostsLeftOutOf(value).length > 0;

/** What the reader must know about an answer that is shown; empty if it is whole and current. */
export function caveatOf({ value, error, isOld }: Polled<unknown>) {
  const cells = cellsLeftOutOf(value);
  const hosts = hostsLeftOutOf(value);
  const leftOut = `${cells.length > 1 ? "cells" : "cell"} ${cells.join(", ")}`;
  return [
    isOld && "This may be out of date.",
    error && `${sentence(error.message)}.`,
    cells.length > 0 && `This leaves out ${leftOut}, for which no leader answers.`,
    hosts.length > 0 &&
      `This may lack guests of ${some(hosts)}, not heard since the store was made or restored.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** Such a host is still closed, as far as is known. */
const unvouched = (host: Host): Host => ({
  ...host,
  safe_to_reboot: false,
  state: host.state === "safe_to_reboot" ? "cordoned" : host.state,
});

export const doubted = (polled: Polled<Host>) =>
  polled.isOld && polled.value ? { ...polled, value: unvouched(polled.value) } : polled;

function withItems<Item>(polled: Polled<Listing<Item>>, change: (items: Item[]) => Item[]) {
  const { value } = polled;
  if (!value) return polled;
  const { leftOut, unheard } = value;
  return {
    ...polled,
    value: Object.assign(change(value), { leftOut, ...(unheard && { unheard }) }),
  };
}

export const only = <Item>(polled: Polled<Listing<Item>>, isWanted: (item: Item) => boolean) =>
  withItems(polled, (items) => items.filter(isWanted));

export const doubtedAll = (polled: Polled<Listing<Host>>) =>
  polled.isOld ? withItems(polled, (hosts) => hosts.map(unvouched)) : polled;
