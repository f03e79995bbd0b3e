import { useState } from "preact/hooks";
import { type ApiError, newKey, post } from "../api/client";
import { useAge } from "../api/poll";
import type { Job, JobRequest, Plan } from "../api/types";
import { bytes, count, duration, mebibytes, sentence } from "../model/format";
import { Action } from "../parts/Action";
import { Icon, Panel, Problem } from "../parts/basics";
import { WaitingTable } from "../parts/listings";
import { Table } from "../parts/Table";
import { link } from "../route";

// A busy fleet's plan differs each time, so one that Start has just made is not checked again.
const TIME_TO_READ_MS = 30_000;

interface DryRun {
  request: JobRequest;
  plan: Plan;
  /** When it was made, by `performance.now()`. */
  at: number;
  /** How often the form had been edited by then. */
  edits: number;
  /** Pressing Start again after a time-out must not make a second job. */
  key: string;
  isRemade?: boolean;
  /** Its job may exist, and would then spoil another dry run. */
  mayHaveStarted?: boolean;
}

async function planFor(request: JobRequest) {
  const plan = await post<Plan>("/jobs", { ...request, dry_run: true });
  return { plan, at: performance.now() };
}

/** Which guests would move, and which could not. The job chooses their destinations afresh. */
const gistOf = ({ fits, moves, unplaced }: Plan) =>
  JSON.stringify([
    fits,
    moves.map(({ vm, source }) => `${vm} ${source}`).sort(),
    unplaced.map(({ vm, host }) => `${vm} ${host}`).sort(),
  ]);

function requestOf(form: HTMLFormElement) {
  const request: Record<string, unknown> = {};
  for (const field of form.querySelectorAll<HTMLInputElement>("[name]")) {
    const value = field.value.trim();
    if (!value) continue;
    if (field.name === "hosts") request.hosts = value.split(/[\s,]+/).filter(Boolean);
    else request[field.name] = field.type === "number" ? Number(value) : value;
  }
  return request as unknown as JobRequest;
}

function Field(props: { label: string; name: string; hint: string; required?: boolean }) {
  const { label, name, hint, required } = props;
  const numeric = /^(max|bandwidth|canary|soak)_/.test(name);
  return (
    <label>
      {label}
      <input
        name={name}
        placeholder={hint}
        required={required}
        {...(numeric && { type: "number", min: /^(canary|soak)_/.test(name) ? 0 : 1 })}
      />
    </label>
  );
}

function PlanView({ plan, at }: { plan: Plan; at: number }) {
  const age = useAge(at);
  const { fits, moves, unplaced, bytes_total } = plan;
  const guests = unplaced.filter(({ vm }) => vm !== "*").length;
  const trouble =
    guests > 0
      ? `No place for ${count(guests, "guest")}`
      : `${count(unplaced.length, "host")} can't be made safe to reboot yet`;
  return (
    <>
      <p class="story" role="status">
        <Icon tone={fits ? "good" : "grave"} /> {fits ? "Everything fits" : trouble}:{" "}
        {count(moves.length, "move")}, up to {bytes(bytes_total)}.
      </p>
      <small>This plan is {duration(Math.floor(age))} old.</small>
      {unplaced.length > 0 && <WaitingTable waiting={unplaced} />}
      <Table
        rows={moves}
        keyOf={({ vm, source }) => `${vm} ${source}`}
        first={15}
        empty="No guest would move."
        columns={{
          Guest: (move) => move.vm,
          From: (move) => move.source,
          To: (move) => move.destination,
          Memory: (move) => mebibytes(move.memory_mib),
        }}
      />
    </>
  );
}

export function NewJob({ mayChange }: { mayChange: boolean }) {
  const [kind, setKind] = useState("evacuate");
  const [edits, setEdits] = useState(0);
  const [tried, setTried] = useState<DryRun>();
  const [problem, setProblem] = useState("");
  // Only the request that was tried can be started, so any edit calls for a new dry run.
  const dryRun = tried?.edits === edits ? tried : undefined;

  async function tryIt(event: SubmitEvent) {
    event.preventDefault();
    const request = requestOf(event.target as HTMLFormElement);
    setProblem("");
    setTried(undefined);
    try {
      setTried({ request, edits, key: newKey(), ...(await planFor(request)) });
    } catch (error) {
      setProblem(`${sentence((error as ApiError).message)}.`);
    }
  }

  /** Makes the plan again, and shows the new one if it differs. */
  async function stillHolds(seen: DryRun) {
    if (seen.isRemade && performance.now() - seen.at < TIME_TO_READ_MS) return true;
    try {
      const fresh = await planFor(seen.request);
      if (gistOf(fresh.plan) === gistOf(seen.plan)) return true;
      setTried({ ...seen, ...fresh, isRemade: true });
      setProblem("Nothing was started, because the plan has changed. This is the new one.");
    } catch (error) {
      setProblem(`Nothing was started: ${(error as ApiError).message}.`);
    }
    return false;
  }

  async function start(seen: DryRun) {
    const { request, plan, key } = seen;
    setProblem("");
    if (!seen.mayHaveStarted && !(await stillHolds(seen))) return;
    try {
      const asked = plan.fits ? request : { ...request, must_fit: false };
      const job = await post<Job>("/jobs", asked, key);
      location.hash = link(`jobs/${job.id}`);
    } catch (error) {
      const { message, unsure } = error as ApiError;
      if (unsure) setTried((now) => (now === seen ? { ...seen, mayHaveStarted: true } : now));
      setProblem(
        `${sentence(message)}.${unsure ? " It may have started; pressing again is safe." : ""}`,
      );
    }
  }

  return (
    <div class="columns form-first">
      <Panel title="New job">
        <form class="stack" onSubmit={tryIt} onInput={() => setEdits(edits + 1)}>
          <label>
            What to do
            <select name="kind" onInput={(event) => setKind(event.currentTarget.value)}>
              <option value="evacuate">Evacuate hosts</option>
              <option value="rolling">Empty and patch hosts, wave after wave</option>
              <option value="migrate">Move one guest</option>
            </select>
          </label>
          {kind === "migrate" && <Field label="Guest" name="vm" hint="its name" required />}
          {kind === "migrate" && (
            <Field label="Destination" name="destination" hint="the planner's choice" />
          )}
          {kind !== "migrate" && (
            <Field label="Hosts or racks" name="hosts" hint="r0, r1h3, or all" required />
          )}
          {kind === "rolling" && (
            <Field label="Patch level" name="patch_level" hint="any reboot counts" />
          )}
          {kind === "rolling" && (
            <Field label="Most hosts down" name="max_hosts_down" hint="the default" />
          )}
          {kind === "rolling" && (
            <Field label="Of those, in one rack" name="max_hosts_down_per_rack" hint="no limit" />
          )}
          {kind === "rolling" && <Field label="Canary hosts" name="canary_hosts" hint="1" />}
          {kind === "rolling" && <Field label="Seconds of soak" name="soak_s" hint="600" />}
          {kind !== "migrate" && (
            <Field label="Most in flight" name="max_in_flight" hint="what the links can serve" />
          )}
          <Field label="Mbit/s for each migration" name="bandwidth_mbit" hint="no cap" />
          <label>
            Mode
            <select name="mode">
              <option value="">The fleet's default</option>
              <option value="hybrid">Hybrid: pre-copy, then post-copy</option>
              <option value="postcopy">Pure post-copy</option>
            </select>
          </label>
          <button class={dryRun ? "" : "primary"}>Dry run</button>
        </form>
      </Panel>
      <Panel
        title="Plan"
        aside={
          dryRun &&
          (mayChange ? (
            <Action
              key={dryRun.at}
              class={dryRun.plan.fits ? "primary" : "danger"}
              act={() => start(dryRun)}
            >
              {dryRun.plan.fits ? "Start" : "Start all the same"}
            </Action>
          ) : (
            "Starting it takes an operator's token."
          ))
        }
      >
        {problem && <Problem>{problem}</Problem>}
        {dryRun ? (
          <PlanView plan={dryRun.plan} at={dryRun.at} />
        ) : (
          <p class="empty">A dry run shows what would move where, and changes nothing.</p>
        )}
      </Panel>
    </div>
  );
}
