import type { Job } from "../api/types";
import { bytesToMove, hasEnded, progressOf } from "../model/progress";
import {
  bytes,
  capitalised,
  count,
  duration,
  jobTitle,
  moment,
  number,
  percent,
  rate,
  sentence,
  some,
  stall,
} from "../model/format";
import { link } from "../route";
import { Facts, Icon, Panel, State } from "./basics";
import { JobCharts } from "./JobCharts";
import { Controls, Failures, isSteerable, useChanges } from "./JobControls";
import { LostSince } from "./losses";

function canaryText({ state, hosts = [], ahead = [], soak_left_s }: NonNullable<Job["canary"]>) {
  const named = hosts.filter((host) => !ahead.includes(host));
  const [canary, is] = named.length > 1 ? ["canaries", "are"] : ["canary", "is"];
  const doing = {
    waiting: "in another cell",
    patching: "being patched",
    loading: "being given guests",
    soaking: `soaking for ${duration(soak_left_s)} more`,
    passed: "proven",
  };
  return `The ${canary} ${named.length > 0 ? `${some(named)} ` : ""}${is} ${doing[state]}`;
}

function termsOf({ request: asked }: Job) {
  const most = (limit: number | undefined, what: string) => limit && `at most ${limit} ${what}`;
  return [
    asked.urgent && "urgent",
    asked.mode && (asked.mode === "hybrid" ? "in hybrid mode" : "by pure post-copy"),
    asked.destination && `to ${asked.destination}`,
    asked.destination_selector && `to hosts with ${asked.destination_selector}`,
    asked.over_fallback && "even over the fallback network",
    asked.patch_level && `to level ${asked.patch_level}`,
    asked.not_before && `from ${moment(asked.not_before)}`,
    asked.not_after && `until ${moment(asked.not_after)}`,
    most(asked.max_in_flight, "moving"),
    most(asked.max_per_host, "moving for each host"),
    most(asked.max_per_rack, "moving for each rack"),
    most(asked.max_hosts_down, "down"),
    most(asked.max_hosts_down_per_rack, "down in each rack"),
    most(Math.max(asked.max_failed_hosts ?? 0, 0), "failed"),
    most(asked.bandwidth_mbit, "Mbit/s for each move"),
    asked.max_failed_hosts === -1 && "however many hosts fail",
    asked.canary_hosts === 0 && "no canary",
    asked.canary_hosts && `${count(asked.canary_hosts, "canary host")} of each kind`,
    asked.soak_s === 0 && "no soak",
    asked.soak_s && `a soak of ${duration(asked.soak_s)}`,
    asked.patch_deadline_s && `${duration(asked.patch_deadline_s)} for each patch`,
  ]
    .filter(Boolean)
    .join("; ");
}

function Guests({ vms }: Job) {
  const { moved, moving, paused, waiting, lost, sick } = vms;
  const parts = Object.entries({ moved, moving: moving - paused, paused, lost, waiting });
  return (
    <>
      <div class="shares" aria-hidden="true">
        {parts.map(
          ([name, size]) => size > 0 && <i key={name} class={name} style={{ flexGrow: size }} />,
        )}
      </div>
      <ul class="legend">
        {parts.map(([name, size]) => (
          <li key={name}>
            <i class={name} /> <b>{number(size)}</b> {name}
          </li>
        ))}
        {sick > 0 && (
          <li>
            <Icon tone="grave" /> <b>{number(sick)}</b> of them sick
          </li>
        )}
      </ul>
    </>
  );
}

export function JobPanel({ job, mayChange }: { job: Job; mayChange: boolean }) {
  const { send, problem } = useChanges(job);
  const steerable = mayChange && isSteerable(job);
  const terms = termsOf(job);
  const touched = job.vms.total - job.vms.waiting;
  return (
    <Panel
      title={
        <>
          <a href={link(`jobs/${job.id}`)}>{jobTitle(job)}</a> <State is={job.state} />{" "}
          <LostSince job={job} />
        </>
      }
      aside={
        <>
          <span>
            started {moment(job.created_at)} {job.created_by && `by ${job.created_by}`}
          </span>
          {steerable && <Controls job={job} send={send} />}
        </>
      }
    >
      {problem}
      {terms && <p>{capitalised(terms)}.</p>}
      {job.reason && <p>{sentence(job.reason)}.</p>}
      {job.canary && job.canary.state !== "passed" && job.state === "running" && (
        <p>{canaryText(job.canary)}.</p>
      )}
      {job.failures && <Failures job={job} mayChange={steerable} />}
      <Facts
        of={{
          Progress: percent(progressOf(job)),
          Copied: (
            <>
              {bytes(job.bytes_done)} <small>of {bytes(bytesToMove(job))}</small>
            </>
          ),
          ...(job.kind !== "migrate" && {
            "Hosts done": (
              <>
                {number(job.hosts.done)} <small>of {number(job.hosts.total)}</small>
              </>
            ),
          }),
          Throughput: hasEnded(job) ? "–" : rate(job.bytes_per_s),
          "Time left": job.time_left_s ? (
            <>
              {duration(Math.ceil(job.time_left_s))} {job.late && <small>past its window</small>}
            </>
          ) : (
            "–"
          ),
          "Stall per guest": touched ? stall(job, touched) : "–",
        }}
      />
      <Guests {...job} />
      <JobCharts job={job} />
    </Panel>
  );
}
