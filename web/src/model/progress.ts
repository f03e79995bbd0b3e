import type { Job, Migration } from "../api/types";
import { share } from "./format";

export const hasEnded = ({ state }: Job) => ["completed", "cancelled", "failed"].includes(state);

export const progressOf = (job: Job) =>
  job.state === "completed" ? 1 : share(job.bytes_done, job.bytes_total);

export const isPaused = ({ state }: Migration) => state === "paused" || state === "reconciling";
