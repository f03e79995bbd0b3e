import { getAll } from "../api/client";
import { usePoll } from "../api/poll";
import type { Finding, Host } from "../api/types";
import { capitalised, count, number, some, words } from "../model/format";
import { HostLink, Icon, Loaded, Panel, Problem } from "../parts/basics";
import { Table } from "../parts/Table";
import { link } from "../route";

// Each report has every leader judge all of its VMs.
const EVERY_MS = 15_000;

type Row = Finding & { host: string };

function rowsOf(hosts: Host[]): Row[] {
  return hosts.flatMap(({ id, readiness }) =>
    (readiness?.findings ?? []).map((finding) => ({ ...finding, host: id })),
  );
}

function byReason(rows: Row[]): Row[][] {
  const reasons = [...new Set(rows.map((row) => row.reason))];
  return reasons
    .map((reason) => rows.filter((row) => row.reason === reason))
    .toSorted((a, b) => Number(b[0].blocks) - Number(a[0].blocks) || b.length - a.length);
}

const hostsIn = (rows: Row[]) => new Set(rows.map((row) => row.host)).size;

function Report({ hosts, reason }: { hosts: Host[]; reason?: string }) {
  const rows = rowsOf(hosts);
  const untold = hosts.filter((host) => !host.readiness).map((host) => host.id);
  const blocked = hostsIn(rows.filter((row) => row.blocks));
  return (
    <>
      {untold.length > 0 && <Problem>An older leader can't judge {some(untold)}.</Problem>}
      <p>
        Blocked: {number(blocked)} of {count(hosts.length, "host")}. A job's dry run tells whether
        there is room.
      </p>
      <Table
        rows={byReason(rows)}
        keyOf={([first]) => first.reason}
        empty="Nothing was found."
        columns={{
          Reason: ([first]) => (
            <>
              <Icon tone={first.blocks ? "grave" : "warning"} />{" "}
              <a href={link("readiness", { reason: first.reason })}>
                {capitalised(words(first.reason))}
              </a>
            </>
          ),
          VMs: (group) => number(group.filter((row) => row.vm).length),
          Hosts: (group) => number(hostsIn(group)),
          "What to do": ([first]) => first.advice,
        }}
      />
      {rows.length > 0 && (
        <Table
          rows={rows.filter((row) => !reason || row.reason === reason)}
          keyOf={(row) => `${row.host}/${row.vm}/${row.reason}`}
          empty="No host has that finding."
          columns={{
            Host: (row) => <HostLink id={row.host} />,
            VM: (row) => row.vm,
            Reason: (row) => words(row.reason),
            Detail: (row) => row.detail,
          }}
        />
      )}
    </>
  );
}

export function Readiness({ query }: { query: Record<string, string> }) {
  const hosts = usePoll("", () => getAll<Host>("/readiness", { partial: "true" }), EVERY_MS);
  return (
    <Panel title="Readiness" aside={query.reason && <a href={link("readiness")}>All reasons</a>}>
      <Loaded from={hosts}>{(all) => <Report hosts={all} reason={query.reason} />}</Loaded>
    </Panel>
  );
}
