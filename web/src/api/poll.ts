import { useEffect, useState } from "preact/hooks";
import type { ApiError } from "./client";

// A large fleet's answers are dear, so a tab spends at most a fifth of its time waiting for one.
const REST_FACTOR = 4;
const LONGEST_REST_MS = 10_000;

export interface Polled<Value> {
  /** The last good answer, which outlives an error. */
  value?: Value;
  /** When it came, by `performance.now()`. */
  at?: number;
  error?: ApiError;
}

/** Loads again and again while the tab is in view, and afresh when `key` changes. */
export function usePoll<Value>(
  key: string,
  load: () => Promise<Value>,
  everyMs = 1000,
): Polled<Value> {
  const [polled, setPolled] = useState<Polled<Value> & { key?: string }>({});
  useEffect(() => {
    let wanted = true;
    let timer: number;
    async function step() {
      let restMs = Math.min(everyMs, 1000);
      if (!document.hidden) {
        const began = performance.now();
        try {
          const value = await load();
          const at = performance.now();
          if (wanted) setPolled({ key, value, at });
          restMs = Math.max(everyMs, Math.min(REST_FACTOR * (at - began), LONGEST_REST_MS));
        } catch (error) {
          if (wanted)
            setPolled((last) => ({ ...(last.key === key && last), key, error: error as ApiError }));
        }
      }
      if (wanted) timer = window.setTimeout(step, restMs);
    }
    step();
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, [key]);
  return polled.key === key ? polled : {};
}

/** Seconds since `at`, kept current. */
export function useAge(at: number | undefined): number {
  const [, setTick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTick((tick) => tick + 1), 1000);
    return () => clearInterval(timer);
  }, []);
  return at === undefined ? 0 : (performance.now() - at) / 1000;
}
