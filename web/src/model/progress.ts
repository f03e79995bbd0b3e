import type { Job, Migration } from "../api/types";
import { share } from "./format";

export const hasEnded = ({ state }: Job) => ["completed", "cancelled", "failed"].includes(state);

export const bytesToMove = (job: Job) => job.bytes_total + (job.bytes_lost ?? 0);

// A roll may have moved all its guests long before its last patch.
export function progressOf(job: Job) {
  if (job.state === "completed") return 1;
  const done =
    job.kind === "rolling"
      ? share(job.hosts.done, job.hosts.total)
      : share(job.bytes_done, bytesToMove(job));
  return Math.min(done, 0.99);
}

export const isPaused = ({ state }: Migration) => state === "paused" || state === "reconciling";
