import { getItems } from "../api/client";
import { usePoll } from "../api/poll";
import type { FleetEvent, Job, Sample } from "../api/types";
import { duration, rate } from "../model/format";
import { marksOf } from "../model/marks";
import { Chart } from "./Chart";

const MARKED = "/events?state=elected,unreachable,dead,lost&limit=2000";

export function JobCharts({ job }: { job: Job }) {
  const history = usePoll(job.id, () => getItems<Sample>(`/jobs/${job.id}/history`));
  const events = usePoll("", () => getItems<FleetEvent>(MARKED), 2000);
  const samples = history.value ?? [];
  if (samples.length < 2) {
    return <p class="empty charts">This controller has seen too little of the job to draw it.</p>;
  }
  const marks = marksOf((events.value ?? []).filter(({ time }) => time >= job.created_at));
  // Each rate is the mean since the sample before, and is drawn over all of that time.
  const throughput = samples.map(({ time, bytes_done, paused }, index) => {
    const before = samples[index - 1];
    const value = before ? (bytes_done - before.bytes_done) / (time - before.time) : 0;
    return { time, value: Math.max(0, value), paused: paused > 0 };
  });
  const stall = samples.map(({ time, stall_s, paused }) => ({
    time,
    value: stall_s,
    paused: paused > 0,
  }));
  return (
    <div class={history.error ? "charts stale" : "charts"}>
      <Chart
        title="Throughput"
        stepped
        points={throughput}
        marks={marks}
        format={rate}
        colour="busy"
        least={1e6}
      />
      <Chart
        title="Stall so far, all guests"
        points={stall}
        marks={marks}
        format={duration}
        colour="warning"
        least={1}
      />
      <ul class="legend">
        <li>
          <i class="key-pause" /> migrations paused
        </li>
        <li>
          <i class="key-fault" /> fault
        </li>
        <li>
          <i class="key-leader" /> new leader
        </li>
      </ul>
    </div>
  );
}
