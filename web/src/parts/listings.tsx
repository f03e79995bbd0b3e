import type { FleetEvent, Migration, Vm, Waiting } from "../api/types";
import {
  duration,
  mebibytes,
  moment,
  number,
  percent,
  rateOf,
  sentence,
  share,
  some,
  stall,
  timeOf,
} from "../model/format";
import { isPaused } from "../model/progress";
import { byName, groupBy } from "../model/lists";
import { link } from "../route";
import { Bar, HostLink, State, toneOfState } from "./basics";
import { Loss } from "./losses";
import { Table } from "./Table";

export const arrived = (m: Migration) =>
  m.state === "completed" ? 1 : share(m.bytes_done ?? 0, m.bytes_total);

const percentArrived = (m: Migration) =>
  m.bytes_done === undefined ? "unknown" : percent(arrived(m));

export const isInPreCopy = (m: Migration) => m.state === "preparing" && !!m.bytes_done;

export const stateOf = (m: Migration) =>
  m.presumed_lost ? "presumed_lost" : isInPreCopy(m) ? "pre-copy" : m.state;

export const stateOfGuest = (vm: Vm) => (vm.enrolled ? "enrolled" : vm.state);

/** What is unusual about the way that its pages go, if anything. */
const pathNote = (m: Migration) =>
  [
    !!m.stuck_for_s && !isPaused(m) && `stuck ${duration(m.stuck_for_s)}`,
    m.network === "fallback" && "on the fallback network",
    m.small_segments && "with small packets",
    !!m.forwarder && `through ${m.forwarder}`,
  ]
    .filter(Boolean)
    .join(", ");

const urgency = (m: Migration) =>
  [
    m.state === "lost",
    m.presumed_lost,
    isPaused(m) || !!m.stuck_for_s,
    m.state === "postcopy",
    !m.ended_at,
    true,
  ].findIndex(Boolean);

export function MigrationTable({ migrations, first }: { migrations: Migration[]; first?: number }) {
  const rows = migrations.toSorted(
    (a, b) =>
      urgency(a) - urgency(b) || (b.ended_at ?? 0) - (a.ended_at ?? 0) || byName(a.vm, b.vm),
  );
  return (
    <Table
      rows={rows}
      keyOf={({ id }) => id}
      first={first}
      empty="No migrations."
      columns={{
        Guest: (m) => <a href={link(`migrations/${m.id}`)}>{m.vm}</a>,
        State: (m) => (
          <>
            <State is={stateOf(m)} /> <Loss uid={m.vm_uid} beside={stateOf(m)} />{" "}
            {isPaused(m) && m.paused_for_s > 0 && duration(m.paused_for_s)}
            {pathNote(m) && <small> {pathNote(m)}</small>}
          </>
        ),
        From: (m) => m.source,
        To: (m) => m.destination,
        Arrived: (m) => (
          <>
            <Bar share={arrived(m)} tone={toneOfState(m.state)} /> {percentArrived(m)}
          </>
        ),
        Memory: (m) => mebibytes(m.memory_mib),
        Waiting: (m) => timeOf(m.waiting_s),
        Copying: (m) => timeOf(m.copying_s),
        Rate: (m) => rateOf(m.bytes_per_s),
        Passes: (m) => m.passes || "",
        "Guest writes": (m) => rateOf(m.written_bytes_per_s),
        "Blocked vCPUs": (m) => (m.ended_at ? "" : (m.blocked_vcpus ?? "unknown")),
        Stall: (m) => stall(m),
        Epoch: (m) => m.epoch || "",
      }}
    />
  );
}

export const GuestTable = ({ vms, empty = "No guests." }: { vms: Vm[]; empty?: string }) => (
  <Table
    rows={vms.toSorted((a, b) => byName(a.id, b.id))}
    keyOf={({ uid }) => uid}
    empty={empty}
    columns={{
      Guest: ({ id, uid, name_conflict }) => (
        <a href={link(`guests/${name_conflict ? uid : id}`)}>
          {name_conflict ? `${id} (${uid})` : id}
        </a>
      ),
      State: (vm) => <State is={stateOfGuest(vm)} />,
      Host: (vm) => <HostLink id={vm.host} />,
      Memory: (vm) => mebibytes(vm.memory_mib),
      Migration: ({ migration: id }) => id && <a href={link(`migrations/${id}`)}>{id}</a>,
      Why: (vm) => vm.reason,
    }}
  />
);

export const WaitingTable = ({ waiting }: { waiting: Waiting[] }) => (
  <Table
    rows={[...groupBy(waiting, ({ reason }) => reason.split(";")[0])].sort(
      (a, b) => b[1].length - a[1].length,
    )}
    keyOf={([reason]) => reason}
    first={5}
    empty="No guest waits."
    columns={{
      Guests: ([, guests]) => number(guests.length),
      Why: ([reason]) => sentence(reason),
      Which: ([, guests]) =>
        some(
          guests.map(({ vm, host }) => (vm === "*" ? `host ${host}` : vm)),
          2,
        ),
    }}
  />
);

function subjectOf({ migration, host, job }: FleetEvent) {
  if (migration) return `migrations/${migration}`;
  return host ? `hosts/${host}` : job && `jobs/${job}`;
}

export const EventTable = ({ events }: { events: FleetEvent[] }) => (
  <Table
    rows={events.toReversed()}
    keyOf={({ id }) => id}
    empty="Nothing has happened."
    columns={{
      Time: (event) => moment(event.time),
      Kind: (event) => event.kind,
      State: ({ state, vm_uid }) => (
        <>
          {state && <State is={state} />} <Loss uid={vm_uid} beside={state} />
        </>
      ),
      What: (event) => {
        const subject = subjectOf(event);
        return subject ? <a href={link(subject)}>{event.message}</a> : event.message;
      },
    }}
  />
);
