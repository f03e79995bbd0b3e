import { useEffect, useRef, useState } from "preact/hooks";
import { type ApiError, post } from "../api/client";
import type { Job } from "../api/types";
import { capitalised, clock, jobTitle } from "../model/format";
import { Action } from "./Action";
import { HostLink, Problem } from "./basics";

interface Change {
  subject: string;
  verb: string;
  /** False once it has been made, or can no longer be. */
  isOpen: (job: Job) => boolean;
}

export const isSteerable = ({ state }: Job) => ["running", "paused", "halted"].includes(state);

/** Sends changes, and tells of one that failed for as long as it has still to be made. */
export function useChanges(job: Job) {
  const [failed, setFailed] = useState<Change & { error: ApiError; at: number; seen: Job }>();
  const latest = useRef(job);
  latest.current = job;
  useEffect(() => {
    if (failed && !failed.isOpen(job)) setFailed(undefined);
  }, [failed, job]);

  async function send(change: Change) {
    setFailed(undefined);
    await post(`/${change.subject}/${change.verb}`).catch((error) =>
      setFailed({ ...change, error, at: Date.now() / 1000, seen: latest.current }),
    );
  }
  if (!failed) return { send };
  const { verb, error, at, seen } = failed;
  const what =
    error.status === 0 && job !== seen
      ? `The controller answers again, but the ${verb} has not taken effect`
      : `The ${verb} at ${clock(at)} was not confirmed: ${error.message}`;
  return { send, problem: <Problem>{`${what}. ${error.upshot(verb)}`}</Problem> };
}

export function Controls({ job, send }: { job: Job; send: (change: Change) => Promise<void> }) {
  const dialog = useRef<HTMLDialogElement>(null);
  const offer = (verb: string, isOpen: Change["isOpen"]) => ({
    disabled: !isOpen(job),
    act: () => send({ subject: `jobs/${job.id}`, verb, isOpen }),
  });
  // A cancel can't be taken back, so the dialog can't be dismissed while one waits.
  const [isCancelling, setCancelling] = useState(false);
  const ask = () => dialog.current?.showModal();
  async function cancel() {
    setCancelling(true);
    await offer("cancel", isSteerable).act();
    setCancelling(false);
    dialog.current?.close();
  }
  return (
    <>
      <Action {...offer("pause", ({ state }) => state === "running")}>Pause</Action>
      <Action {...offer("resume", ({ state }) => state === "paused" || state === "halted")}>
        Resume
      </Action>
      <button onClick={ask}>Cancel…</button>
      <dialog ref={dialog} aria-label="Cancel this job?" onClose={() => isCancelling && ask()}>
        <form method="dialog" class="stack">
          <h2>Cancel “{jobTitle(job)}”?</h2>
          <p>Moves past their handover will finish. Other guests stay where they are.</p>
          <div class="buttons">
            <button autofocus disabled={isCancelling}>
              Keep the job
            </button>
            <Action class="danger" act={cancel}>
              Cancel the job
            </Action>
          </div>
        </form>
      </dialog>
    </>
  );
}

export function Failures({ job, mayChange }: { job: Job; mayChange: boolean }) {
  const { send, problem } = useChanges(job);
  const change = (host: string, verb: string): Change => ({
    subject: `hosts/${host}`,
    verb,
    isOpen: ({ failures = [] }) => failures.some((one) => one.host === host && !one.skipped),
  });
  return (
    <>
      <ul class="stack failures" aria-label="Failed hosts">
        {job.failures!.map(({ host, reason, skipped }) => (
          <li key={host}>
            <span>
              <HostLink id={host} /> {skipped ? "was skipped" : "failed"}: {reason}
            </span>
            {mayChange &&
              !skipped &&
              ["retry", "skip"].map((verb) => (
                <Action key={verb} act={() => send(change(host, verb))}>
                  {capitalised(verb)}
                </Action>
              ))}
          </li>
        ))}
      </ul>
      {problem}
    </>
  );
}
