import { get } from "../api/client";
import { usePoll } from "../api/poll";
import type { FleetEvent, Migration, Vm } from "../api/types";
import {
  bytes,
  count,
  duration,
  mebibytes,
  moment,
  number,
  percent,
  rateOf,
  sentence,
  some,
  stall,
  timeOf,
  words,
} from "../model/format";
import { isPaused } from "../model/progress";
import { Facts, HostLink, Loaded, Panel, State, toneOfState } from "../parts/basics";
import { arrived, isInPreCopy, stateOf } from "../parts/listings";
import { Loss, useLoss } from "../parts/losses";
import { Table } from "../parts/Table";
import { link } from "../route";

const WHOLE = 255;
const PARTS = 128;

function storyOf(m: Migration) {
  const { vm, source, destination } = m;
  const isEarly = m.state === "queued" || m.state === "preparing";
  if (isEarly && (m.presumed_lost || m.cause === "source_unheard")) {
    return `${vm} had not been handed over when ${source} was last heard, but may have been since. Do not reboot ${source} or ${destination}.`;
  }
  if (!m.ended_at && m.cause === "no_memory") {
    return `${destination} has no memory for the rest of ${vm}, which waits. Free some there, and the move resumes by itself. Do not reboot either host.`;
  }
  if (!m.ended_at && m.cause === "refusal_unheard") {
    return `${vm} never ran on ${destination}, and may be running on ${source} again. Do not reboot either host.`;
  }
  const before = `${vm} still runs on ${source}, and nothing is at risk yet.`;
  return {
    queued: before,
    preparing: isInPreCopy(m) ? `${before} Its memory is being copied to ${destination}.` : before,
    handover: `${vm} has stopped on ${source}, and is about to start on ${destination}.`,
    postcopy: `${vm} runs on ${destination} and fetches its pages from ${source}. It needs both hosts until the last page arrives.`,
    paused: `The path between ${source} and ${destination} is broken. A vCPU that touches a missing page waits. Do not reboot either host: they resume by themselves.`,
    reconciling:
      "The hosts have found each other again, and are agreeing on which pages are missing.",
    completed: `Every page reached ${destination}, and ${source} is no longer needed.`,
    ran_twice: `Every page reached ${destination}, but ${vm} was also resumed on ${source}. Check its disks.`,
    aborted: `The move was given up, and ${vm} never ran on ${destination}.`,
    lost: `${vm} is lost. It will never run on guessed memory.`,
  }[m.state];
}

const lossOf = ({ id, state, reason }: Vm) =>
  `${id} is ${words(state)}${reason ? `: ${reason}` : ""}.`;

/** Until the handover the guest has every page on its source, though none is final at the other end. */
function pagesMissing({ state, pages_missing }: Migration) {
  if (state === "queued" || state === "preparing") return "–";
  return pages_missing === undefined ? "unknown" : number(pages_missing);
}

function PageMap({ migration }: { migration: Migration }) {
  const { page_map = [], missing_ranges = [], state, memory_mib } = migration;
  const parts = page_map.length > 0 ? page_map : Array<number>(PARTS).fill(0);
  const ranges = missing_ranges.flatMap((first, index) =>
    index % 2 ? [] : `${first}–${first + missing_ranges[index + 1] - 1}`,
  );
  return (
    <Panel
      title="Pages on the destination"
      aside={`each square is ${mebibytes(memory_mib / parts.length)}, and fills as its pages arrive`}
    >
      <div
        class={`pages ${toneOfState(state)}`}
        role="img"
        aria-label={`${percent(arrived(migration))} of the pages have arrived`}
      >
        {parts.map((held) => (
          <i style={{ "--held": `${state === "completed" ? 100 : (held / WHOLE) * 100}%` }} />
        ))}
      </div>
      {ranges.length > 0 && <p>Pages that never arrived: {some(ranges, 20)}.</p>}
    </Panel>
  );
}

interface Stretch extends FleetEvent {
  seconds?: number;
  rejected: number;
}

/** The state `preparing` covers both the wait for a move's turn and its pre-copy. */
function stepsOf({ timeline = [], copy_began_at: time }: Migration) {
  const events = timeline.filter(({ kind }) => kind === "migration");
  const index = events.findLastIndex((event) => event.state === "preparing" && event.time <= time!);
  if (!time || index < 0) return events;
  const preCopy = { ...events[index], id: "pre-copy", state: "pre-copy", message: "", time };
  return events.toSpliced(index + 1, 0, preCopy);
}

function Timeline({ migration, now }: { migration: Migration; now: number }) {
  const events = stepsOf(migration);
  const stretches = events.map((event, index): Stretch => {
    const until = events[index + 1]?.time ?? (migration.ended_at ? undefined : now);
    const rejected =
      ((events[index + 1] ?? migration).stale_frames ?? 0) - (event.stale_frames ?? 0);
    return { ...event, rejected, seconds: until && Math.max(0, until - event.time) };
  });
  return (
    <Panel title="Timeline">
      <div class="stretches" aria-hidden="true">
        {stretches.map(({ id, state, epoch, seconds, rejected }) =>
          seconds ? (
            <span
              key={id}
              class={toneOfState(state!)}
              style={{ flexGrow: seconds * 1000 }}
              title={`${state}, ${duration(seconds)}`}
            >
              <b>
                {state === "postcopy" ? `epoch ${epoch}` : state}
                {rejected > 0 && ` · ${count(rejected, "stale frame")}`}
              </b>
            </span>
          ) : null,
        )}
      </div>
      <Table
        rows={stretches}
        keyOf={({ id }) => id}
        empty="Its events are no longer kept."
        columns={{
          Time: ({ time }) => moment(time),
          State: ({ state }) => <State is={state!} />,
          For: ({ seconds }) => seconds !== undefined && duration(seconds),
          Epoch: ({ epoch }) => epoch || "",
          "Frames rejected": ({ rejected }) => rejected > 0 && number(rejected),
          Why: ({ message }) => message.split("; ").slice(1).join("; "),
        }}
      />
    </Panel>
  );
}

export function MigrationPage({ id, now }: { id: string; now: number }) {
  const polled = usePoll(id, () => get<Migration>(`/migrations/${id}`), 400);
  const lost = useLoss(polled.value?.vm_uid);
  return (
    <Loaded from={polled}>
      {(m) => (
        <>
          <Panel
            title={
              <>
                <a href={link(`guests/${m.vm_uid ?? m.vm}`)}>{m.vm}</a> from{" "}
                <HostLink id={m.source} /> to <HostLink id={m.destination} />{" "}
                <State is={stateOf(m)} /> <Loss uid={m.vm_uid} beside={stateOf(m)} />
              </>
            }
            aside={
              <>
                <span>migration {m.id}</span>
                {m.job && <a href={link(`jobs/${m.job}`)}>its job</a>}
              </>
            }
          >
            {lost && m.state !== "lost" && <p class="story">{lossOf(lost)}</p>}
            <p class="story">
              {storyOf(m)} {m.reason && `${sentence(m.reason)}.`}
            </p>
            {m.why_not_hybrid && (
              <p>
                It is pure post-copy, because its source can't see every write: {m.why_not_hybrid}.
              </p>
            )}
            {m.whole && <p>The guest was handed over whole, and was never split.</p>}
            {!!m.stuck_for_s && (
              <p>
                It has made no progress for {duration(m.stuck_for_s)}. The likely cause:{" "}
                {m.likely_cause}.
              </p>
            )}
            {!!m.figures_age_s && (
              <p>
                These figures are {duration(m.figures_age_s)} old, because {m.destination} can't be
                heard.
              </p>
            )}
            <Facts
              of={{
                Arrived:
                  m.bytes_done === undefined ? (
                    "unknown"
                  ) : (
                    <>
                      {percent(arrived(m))} <small>of {bytes(m.bytes_total)}</small>
                    </>
                  ),
                Waiting: timeOf(m.waiting_s) || "–",
                Copying: timeOf(m.copying_s) || "–",
                Rate: rateOf(m.bytes_per_s) || "–",
                ...(!!m.passes && {
                  Passes: m.passes,
                  "Guest writes": rateOf(m.written_bytes_per_s) || "–",
                }),
                ...(!!m.writes_slowed_s && { "Disk writes slowed": timeOf(m.writes_slowed_s) }),
                "Pages missing": pagesMissing(m),
                "Blocked vCPUs": m.ended_at ? "–" : (m.blocked_vcpus ?? "unknown"),
                Stall: stall(m),
                Pauses: (
                  <>
                    {m.pauses} {isPaused(m) && <small>this one {duration(m.paused_for_s)}</small>}
                  </>
                ),
                Network: m.ended_at ? (
                  "–"
                ) : (
                  <>
                    {m.network} {m.small_segments && <small>small packets only</small>}
                    {m.forwarder && <small>through {m.forwarder}</small>}
                  </>
                ),
                Epoch: m.epoch,
                "Rejected as stale": count(m.stale_frames, "frame"),
              }}
            />
          </Panel>
          <PageMap migration={m} />
          <Timeline migration={m} now={now} />
        </>
      )}
    </Loaded>
  );
}
