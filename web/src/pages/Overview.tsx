import { useRef } from "preact/hooks";
import { get, getAll, getItems } from "../api/client";
import { usePoll } from "../api/poll";
import type { FleetEvent, Host, Job, Migration, Status } from "../api/types";
import { caveatOf, doubtedAll } from "../model/answers";
import { jobTitle, moment } from "../model/format";
import { hasEnded } from "../model/progress";
import { Loaded, Panel } from "../parts/basics";
import { Concerns } from "../parts/Concerns";
import { FleetMap, HostLegend } from "../parts/FleetMap";
import { JobPanel } from "../parts/JobPanel";
import { JobTimePanel } from "../parts/JobTime";
import { MigrationTable, WaitingTable } from "../parts/listings";
import { Loss } from "../parts/losses";
import { link } from "../route";

const MOST_EVENTS = 18;
// The reasons for waiting come one for each guest, which is a long answer.
const WAITING_EVERY_MS = 3000;

function Lately({ lines, job = "" }: { lines: number; job?: string }) {
  const query = new URLSearchParams({ limit: `${MOST_EVENTS}`, ...(job && { job }) });
  const events = usePoll(job, () => getItems<FleetEvent>(`/events?${query}`));
  return (
    <Panel title="Lately" aside={<a href={link("events")}>All events</a>}>
      <ul class="lately">
        {events.value
          ?.toReversed()
          .slice(0, lines)
          .map(({ id, time, message, state, vm_uid }) => (
            <li key={id} title={message}>
              <small>{moment(time)}</small> <Loss uid={vm_uid} beside={state} /> {message}
            </li>
          ))}
      </ul>
    </Panel>
  );
}

/** The job that is named, or else the newest under way. That one keeps its place until it ends. */
function useShownJob(all: Job[], active: Job[], named?: string) {
  const shown = useRef<string>();
  const job = named
    ? all.find(({ id }) => id === named)
    : (active.find(({ id }) => id === shown.current) ?? active.at(-1) ?? all.at(-1));
  shown.current = job?.id ?? shown.current;
  return job;
}

export function Overview({
  status,
  offline,
  jobId,
}: {
  status: Status;
  offline: boolean;
  jobId?: string;
}) {
  const jobs = usePoll("", () => getAll<Job>("/jobs", { partial: "true" }));
  const hosts = doubtedAll(usePoll("", () => getAll<Host>("/hosts", { partial: "true" })));
  const moving = usePoll(jobId ?? "", () =>
    getAll<Migration>("/migrations", {
      active: "true",
      partial: "true",
      ...(jobId && { job: jobId }),
    }),
  );

  const all = jobs.value ?? [];
  const active = all.filter((job) => !hasEnded(job));
  const job = useShownJob(all, active, jobId);
  const waits = job && !hasEnded(job) && job.vms.waiting > 0 ? job.id : "";
  const waiting =
    usePoll(
      waits,
      async () => (waits ? (await get<Job>(`/jobs/${waits}`)).waiting : []),
      WAITING_EVERY_MS,
    ).value ?? [];

  const pauses = status.concerns.filter(({ kind }) => kind === "moves_paused");
  const paused = new Map(pauses.map(({ place, count }) => [place!, count]));
  const absence = caveatOf(jobs)
    ? `Job ${jobId} can't be found just now.`
    : `There is no job ${jobId}.`;
  const missing = jobId && !job ? absence : undefined;

  return (
    <>
      <Concerns status={status} offline={offline} />
      {/* It is there for one job too, so that a second does not push the buttons down. */}
      {active.length > 0 && (
        <nav class="choices" aria-label="Jobs under way">
          {active.map((other) => (
            <a key={other.id} href={link(`jobs/${other.id}`)} aria-current={other === job}>
              {jobTitle(other)}
            </a>
          ))}
        </nav>
      )}
      <div class="columns">
        <div class="stack">
          <Loaded from={jobs}>
            {() =>
              job ? (
                <JobPanel key={job.id} job={job} mayChange={status.role !== "viewer"} />
              ) : (
                <Panel title="Job">
                  <p class="empty">
                    {missing} <a href={link("new")}>Plan an evacuation or a rolling patch.</a>
                  </p>
                </Panel>
              )
            }
          </Loaded>
        </div>
        <div class="stack">
          {waiting.length > 0 && (
            <Panel title="Waiting to move">
              <WaitingTable waiting={waiting} />
            </Panel>
          )}
          <Lately lines={job && waiting.length === 0 ? MOST_EVENTS : MOST_EVENTS / 2} job={jobId} />
        </div>
      </div>
      {job && !jobId && <JobTimePanel job={job} inFull={false} />}
      <Panel title="Fleet" aside={<HostLegend hosts={hosts.value ?? []} />}>
        <Loaded from={hosts}>{(hosts) => <FleetMap hosts={hosts} paused={paused} />}</Loaded>
      </Panel>
      <Panel
        title="In flight"
        aside={
          <a href={link("migrations", { job: jobId ?? "" })}>
            {jobId ? "All its migrations" : "All migrations"}
          </a>
        }
      >
        <Loaded from={moving}>
          {(migrations) => <MigrationTable migrations={migrations} first={10} />}
        </Loaded>
      </Panel>
      {job && jobId && <JobTimePanel job={job} inFull />}
    </>
  );
}
