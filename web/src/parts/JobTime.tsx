import { get } from "../api/client";
import { usePoll } from "../api/poll";
import type { Job, JobTime } from "../api/types";
import { bytes, capitalised, duration, number, rate, rateOf, timeOf } from "../model/format";
import { link } from "../route";
import { Bar, Facts, HostLink, Loaded, Panel, Problem, State } from "./basics";
import { Table } from "./Table";

// Each answer makes every leader go through its hosts.
const EVERY_MS = 5000;

const rounded = (share: number) => `${Math.round(share * 100)}%`;
const why = (row: { why?: string; why_s: number }) =>
  row.why && `${capitalised(row.why)}: ${duration(row.why_s)}`;

function SlowHosts({ slow_hosts = [] }: JobTime) {
  return (
    <>
      {slow_hosts.map((slow) => (
        <Problem key={slow.host + slow.way}>
          <HostLink id={slow.host} /> in {slow.rack} {slow.way} at {rate(slow.bytes_per_s)}, where{" "}
          {rate(slow.usual_bytes_per_s)} is usual. That has cost {duration(slow.lost_s)}.
          {slow.or_its_peer && ` Its only peer, ${slow.or_its_peer}, may be the slow one.`}
        </Problem>
      ))}
    </>
  );
}

function Figures({ tail_s, tail_share = 0, moves }: JobTime) {
  if (!moves?.ended) return null;
  const pair = (usual: string, rank: string, slow: string) =>
    usual ? (
      <>
        {usual}{" "}
        <small>
          slowest {rank}: {slow}
        </small>
      </>
    ) : (
      "–"
    );
  return (
    <Facts
      of={{
        "One move": pair(timeOf(moves.median_s), "1%", timeOf(moves.slowest_s)),
        "Its rate while it copies": pair(
          rateOf(moves.median_bytes_per_s),
          "10%",
          rateOf(moves.slowest_bytes_per_s),
        ),
        "Moves for each guest": moves.for_each_guest.toFixed(2),
        "Moves aborted": `${number(moves.aborted)} of ${number(moves.ended)}`,
        "The tail": tail_s === undefined ? "–" : `${duration(tail_s)}, ${rounded(tail_share)}`,
      }}
    />
  );
}

function Tables(time: JobTime) {
  const { phases = [], doings = [], last_hosts = [], longest_moves = [] } = time;
  const after = (seconds?: number) =>
    seconds !== undefined ? duration(seconds) : time.has_ended ? "never" : "not yet";
  return (
    <>
      {phases.length > 0 && (
        <Table
          rows={phases}
          keyOf={({ kind }) => kind}
          empty=""
          columns={{
            "Hosts that": ({ words }) => words,
            Half: ({ half_s }) => after(half_s),
            "90%": ({ nine_tenths_s }) => after(nine_tenths_s),
            Last: ({ last_s }) => after(last_s),
            "So far": ({ done, hosts }) => `${number(done)} of ${number(hosts)}`,
          }}
        />
      )}
      {doings.length > 0 && (
        <Table
          rows={doings}
          keyOf={({ kind }) => kind}
          empty=""
          columns={{
            "Emptying hosts were": ({ words }) => words,
            Share: ({ kind, share }) => (
              <>
                <Bar share={share} tone={kind === "sending" ? "busy" : "quiet"} /> {rounded(share)}
              </>
            ),
            "In all": ({ seconds }) => duration(seconds),
          }}
        />
      )}
      {last_hosts.length > 0 && (
        <Table
          rows={last_hosts}
          keyOf={({ host }) => host}
          empty=""
          columns={{
            "Last hosts": ({ host }) => <HostLink id={host} />,
            Began: ({ began_s }) => after(began_s),
            Empty: ({ empty_s }) => after(empty_s),
            Data: ({ bytes_moved }) => bytes(bytes_moved),
            Aborted: ({ aborted, moves }) => `${aborted} of ${moves}`,
            Rate: ({ bytes_per_s }) => rateOf(bytes_per_s),
            Why: why,
          }}
        />
      )}
      <Table
        rows={longest_moves}
        keyOf={({ id }) => id}
        empty="No move has copied anything."
        columns={{
          "Longest moves": ({ id, vm }) => <a href={link(`migrations/${id}`)}>{vm}</a>,
          State: ({ state }) => <State is={state} />,
          From: ({ source }) => <HostLink id={source} />,
          To: ({ destination }) => <HostLink id={destination} />,
          Waiting: ({ waiting_s }) => duration(waiting_s),
          Copying: ({ copying_s }) => duration(copying_s),
          Rate: ({ bytes_per_s }) => rateOf(bytes_per_s),
          Passes: ({ passes }) => passes || "",
          "Guest writes": ({ written_bytes_per_s }) => rateOf(written_bytes_per_s),
          Why: why,
        }}
      />
    </>
  );
}

/** The overview has only the slow hosts, and the job's own page has all of it. */
export function JobTimePanel({ job, inFull }: { job: Job; inFull: boolean }) {
  const polled = usePoll(
    `${job.id} ${job.state}`,
    () => get<JobTime>(`/jobs/${job.id}/time`),
    EVERY_MS,
  );
  if (!inFull && !polled.value?.slow_hosts) return null;
  return (
    <Panel
      title={inFull ? "Where its time went" : "Slow hosts"}
      aside={!inFull && <a href={link(`jobs/${job.id}`)}>Where its time went</a>}
    >
      <Loaded from={polled}>
        {(time) => (
          <>
            {time.cells_left_out && (
              <Problem>No times were kept in {time.cells_left_out.join(", ")}.</Problem>
            )}
            <SlowHosts {...time} />
            {inFull && <Figures {...time} />}
            {inFull && <Tables {...time} />}
          </>
        )}
      </Loaded>
    </Panel>
  );
}
