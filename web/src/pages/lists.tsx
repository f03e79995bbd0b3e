import { getAll, getItems } from "../api/client";
import { usePoll } from "../api/poll";
import type { FleetEvent, Host, Job, Migration, Vm } from "../api/types";
import { doubtedAll, only } from "../model/answers";
import { progressOf } from "../model/progress";
import { duration, jobTitle, mebibytes, moment, number, percent, words } from "../model/format";
import { byName } from "../model/lists";
import { Bar, Choices, HostLink, Loaded, Panel, State, toneOfState } from "../parts/basics";
import { countsAs, lookOf, LOOKS } from "../parts/FleetMap";
import { EventTable, GuestTable, MigrationTable } from "../parts/listings";
import { LostSince } from "../parts/losses";
import { Table } from "../parts/Table";
import { link } from "../route";

type Props = { query: Record<string, string> };

export function JobList() {
  const jobs = usePoll("", () => getAll<Job>("/jobs"));
  return (
    <Panel title="Jobs">
      <Loaded from={jobs}>
        {(jobs) => (
          <Table
            rows={jobs.toReversed()}
            keyOf={({ id }) => id}
            empty="No jobs."
            columns={{
              Job: (job) => <a href={link(`jobs/${job.id}`)}>{jobTitle(job)}</a>,
              State: (job) => (
                <>
                  <State is={job.state} /> <LostSince job={job} />
                </>
              ),
              Progress: (job) => (
                <>
                  <Bar share={progressOf(job)} tone={toneOfState(job.state)} />{" "}
                  {percent(progressOf(job))}
                </>
              ),
              Moved: ({ vms }) => `${number(vms.moved)} of ${number(vms.total)}`,
              Lost: ({ vms }) => number(vms.lost),
              Started: (job) => moment(job.created_at),
              By: (job) => job.created_by,
              Took: (job) => job.ended_at && duration(job.ended_at - job.created_at),
            }}
          />
        )}
      </Loaded>
    </Panel>
  );
}

export function MigrationList({ query }: Props) {
  const { state = "", job = "" } = query;
  const migrations = usePoll(`${state} ${job}`, () =>
    getAll<Migration>("/migrations", {
      partial: "true",
      ...(state && { state }),
      ...(job && { job }),
    }),
  );
  const states = ["postcopy", "paused", "completed", "aborted", "lost"];
  return (
    <Panel
      title={job ? `Migrations of job ${job}` : "Migrations"}
      aside={<Choices page="migrations" query={query} name="state" values={states} />}
    >
      <Loaded from={migrations}>{(all) => <MigrationTable migrations={all} />}</Loaded>
    </Panel>
  );
}

export function GuestList({ query }: Props) {
  const { state = "" } = query;
  const vms = usePoll(state, () =>
    getAll<Vm>("/vms", { partial: "true", ...(state && { state }) }),
  );
  const states = [
    "running",
    "migrating",
    "stopped",
    "unresponsive",
    "shut_down",
    "unknown",
    "presumed_lost",
    "conflict",
    "lost",
  ];
  return (
    <Panel
      title="Guests"
      aside={<Choices page="guests" query={query} name="state" values={states} />}
    >
      <Loaded from={vms}>{(all) => <GuestTable vms={all} />}</Loaded>
    </Panel>
  );
}

export function HostList({ query }: Props) {
  const hosts = doubtedAll(usePoll("", () => getAll<Host>("/hosts", { partial: "true" })));
  const wanted = (host: Host) => !query.state || countsAs(host, query.state);
  return (
    <Panel title="Hosts" aside={<Choices page="hosts" query={query} name="state" values={LOOKS} />}>
      <Loaded from={only(hosts, wanted)}>
        {(hosts) => (
          <Table
            rows={hosts.toSorted((a, b) => byName(a.id, b.id))}
            keyOf={({ id }) => id}
            empty={query.state ? `No host is ${words(query.state)}.` : "No agent has reported yet."}
            columns={{
              Host: (host) => <HostLink id={host.id} />,
              State: (host) => <State is={lookOf(host)} />,
              Rack: (host) => host.rack,
              Guests: (host) => host.vms,
              Memory: (host) => `${mebibytes(host.used_mib)} of ${mebibytes(host.memory_mib)}`,
              Why: (host) => host.reason,
            }}
          />
        )}
      </Loaded>
    </Panel>
  );
}

export function EventList({ query }: Props) {
  const { kind = "" } = query;
  const events = usePoll(kind, () =>
    getItems<FleetEvent>(`/events?${new URLSearchParams({ kind })}`),
  );
  const kinds = ["concern", "job", "host", "migration", "vm", "notice", "leader", "audit"];
  return (
    <Panel
      title="Latest events"
      aside={<Choices page="events" query={query} name="kind" values={kinds} />}
    >
      <Loaded from={events}>{(all) => <EventTable events={all} />}</Loaded>
    </Panel>
  );
}
