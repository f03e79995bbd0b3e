import { useEffect, useMemo } from "preact/hooks";
import { get, getAll, getItems } from "../api/client";
import { usePoll } from "../api/poll";
import type { FleetEvent, Host, Job, Migration, Status, Vm } from "../api/types";
import {
  type Answer,
  blindSpot,
  countExposed,
  hasEnded,
  isAnythingLost,
  unknown,
  whatIsPaused,
  willItFinish,
} from "../model/answers";
import { count, jobTitle, moment, sentence } from "../model/format";
import { findIncidents, type Incident } from "../model/incidents";
import { groupBy } from "../model/lists";
import { Icon, Loaded, Panel } from "../parts/basics";
import { FleetMap, HostLegend } from "../parts/FleetMap";
import { JobPanel } from "../parts/JobPanel";
import { MigrationTable, WaitingTable } from "../parts/listings";
import { link } from "../route";

const MOST_INCIDENTS = 3;
// The reasons for waiting come one for each guest, which is a long answer.
const WAITING_EVERY_MS = 3000;

function AnswerCard({ question, answer }: { question: string; answer: Answer }) {
  return (
    <section class={`answer ${answer.tone}`} aria-label={question}>
      <h2>{question}</h2>
      <strong>
        <Icon tone={answer.tone} /> {answer.headline}
      </strong>
      <p>{answer.detail}</p>
    </section>
  );
}

function Incidents({ incidents }: { incidents: Incident[] }) {
  if (incidents.length === 0) return <p class="empty">Nothing needs you.</p>;
  const items = incidents.map(({ tone, title, detail, advice, link }) => (
    <li key={title} class={tone}>
      <Icon tone={tone} />
      <div>
        <a href={link}>{title}</a>
        <p>{detail}</p>
        <small>{advice}</small>
      </div>
    </li>
  ));
  const rest = items.splice(MOST_INCIDENTS);
  return (
    <>
      <ul class="incidents">{items}</ul>
      {rest.length > 0 && (
        <details>
          <summary>{count(rest.length, "more incident")}</summary>
          <ul class="incidents">{rest}</ul>
        </details>
      )}
    </>
  );
}

function Lately() {
  const events = usePoll("", () => getItems<FleetEvent>("/events?limit=5"));
  return (
    <Panel title="Lately" aside={<a href={link("events")}>All events</a>}>
      <ul class="lately">
        {events.value?.toReversed().map(({ id, time, message }) => (
          <li key={id} title={message}>
            <small>{moment(time)}</small> {message}
          </li>
        ))}
      </ul>
    </Panel>
  );
}

/** Counts each held migration at the rack that its incident names, or else at its source's. */
function pausedByRack(incidents: Incident[]) {
  const racks = incidents.flatMap(({ held, rack }) => held.map((m) => rack ?? m.source_rack));
  return new Map([...groupBy(racks, (rack) => rack)].map(([rack, held]) => [rack, held.length]));
}

/** Shows the job that is named; or else the newest that still runs, or else the newest. */
export function Overview({
  status,
  offline,
  jobId,
}: {
  status: Status;
  offline: boolean;
  jobId?: string;
}) {
  const jobs = usePoll("", () => getAll<Job>("/jobs"));
  const hosts = usePoll("", () => getAll<Host>("/hosts", { partial: "true" }));
  const moving = usePoll("", () =>
    getAll<Migration>("/migrations", { active: "true", partial: "true" }),
  );
  const { lost = 0, presumed_lost = 0 } = status.vms;
  const troubled = usePoll(`${lost + presumed_lost > 0}`, async () =>
    lost + presumed_lost
      ? getAll<Vm>("/vms", { state: "lost,presumed_lost", partial: "true" })
      : [],
  );

  const all = jobs.value ?? [];
  const active = all.filter((job) => !hasEnded(job));
  const job = jobId ? all.find(({ id }) => id === jobId) : (active.at(-1) ?? all.at(-1));
  const waits = job && !hasEnded(job) && job.vms.waiting > 0 ? job.id : "";
  const waiting =
    usePoll(
      waits,
      async () => (waits ? (await get<Job>(`/jobs/${waits}`)).waiting : []),
      WAITING_EVERY_MS,
    ).value ?? [];

  const incidents = useMemo(
    () =>
      findIncidents(hosts.value ?? [], moving.value ?? [], troubled.value ?? [], status.concerns),
    [hosts.value, moving.value, troubled.value, status.concerns],
  );
  const paused = pausedByRack(incidents);
  const roomToSpare = incidents.length <= (waiting.length > 0 ? 0 : 1);

  const blind = offline ? "The controller does not answer." : blindSpot(status);
  const doubt = ({ value, error }: { value?: unknown; error?: Error }) =>
    blind ?? (error ? `${sentence(error.message)}.` : value ? undefined : "Asking…");
  const missing = jobId && !job ? `There is no job ${jobId}.` : undefined;
  const jobDoubt = doubt(jobs) ?? missing;
  const pauseDoubt = doubt(moving) ?? doubt(hosts);
  const stranded = waiting.filter(({ fits_nowhere }) => fits_nowhere).length;
  const finish = jobDoubt ? unknown(jobDoubt) : willItFinish(job, stranded, status.time);
  const pauses = pauseDoubt ? unknown(pauseDoubt) : whatIsPaused(incidents, moving.value!.length);
  const exposed = countExposed(hosts.value ?? [], moving.value ?? []);
  const losses = offline ? unknown(blind!) : isAnythingLost(status, exposed);

  useEffect(() => {
    const alarm = [losses, pauses].find(({ tone }) => tone === "grave" || tone === "warning");
    document.title = `${(alarm ?? finish).headline} · Ferry`;
    return () => void (document.title = "Ferry");
  }, [losses.headline, pauses.headline, finish.headline]);

  return (
    <>
      <div class="answers">
        <AnswerCard question="Will it finish?" answer={finish} />
        <AnswerCard question="What is paused?" answer={pauses} />
        <AnswerCard question="Is anything lost?" answer={losses} />
      </div>
      {active.some((other) => other !== job) && (
        <nav class="choices" aria-label="Jobs under way">
          {active.map((other) => (
            <a key={other.id} href={link(`jobs/${other.id}`)} aria-current={other === job}>
              {jobTitle(other)}
            </a>
          ))}
        </nav>
      )}
      <div class="columns">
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
        <div class="stack">
          <Panel title="Needs attention">
            {pauseDoubt && incidents.length === 0 ? (
              <p class="empty">{pauseDoubt}</p>
            ) : (
              <Incidents incidents={incidents} />
            )}
          </Panel>
          {waiting.length > 0 && (
            <Panel title="Waiting to move">
              <WaitingTable waiting={waiting} />
            </Panel>
          )}
          {roomToSpare && <Lately />}
        </div>
      </div>
      <Panel title="Fleet" aside={<HostLegend hosts={hosts.value ?? []} />}>
        <Loaded from={hosts}>{(hosts) => <FleetMap hosts={hosts} paused={paused} />}</Loaded>
      </Panel>
      <Panel title="In flight" aside={<a href={link("migrations")}>All migrations</a>}>
        <Loaded from={moving}>
          {(migrations) => <MigrationTable migrations={migrations} first={10} />}
        </Loaded>
      </Panel>
    </>
  );
}
