import type { ComponentChildren } from "preact";
import type { Polled } from "../api/poll";
import { caveatOf, isUnknown } from "../model/answers";
import { percent, sentence, words } from "../model/format";
import { link } from "../route";

export type Tone = "good" | "busy" | "warning" | "grave" | "quiet";

// Each tone has a shape of its own, so that nothing is told by colour alone.
const SHAPES: Record<Tone, string> = {
  good: "M8 1.5a6.5 6.5 0 1 0 0 13 6.5 6.5 0 0 0 0-13M5.2 8.2l2 2 3.6-4",
  busy: "M2.5 8h10M9 4l4 4-4 4",
  warning: "M8 2l6.5 11.5h-13zM8 6.5v3M8 11.5v.1",
  grave: "M5.3 1.5h5.4l3.8 3.8v5.4l-3.8 3.8H5.3l-3.8-3.8V5.3zM5.8 5.8l4.4 4.4M10.2 5.8l-4.4 4.4",
  quiet: "M8 1.5a6.5 6.5 0 1 0 0 13 6.5 6.5 0 0 0 0-13M5.5 8h5",
};

const STATES: Record<Tone, string[]> = {
  good: ["completed", "in_service", "safe_to_reboot", "patched", "accepted", "cleared"],
  busy: ["running", "migrating", "handover", "postcopy", "draining", "patching"],
  warning: [
    "paused",
    "reconciling",
    "cancelling",
    "unreachable",
    "unknown",
    "quarantined",
    "refused",
    "notice",
    "warning",
  ],
  grave: [
    "lost",
    "presumed_lost",
    "conflict",
    "ran_twice",
    "failed",
    "halted",
    "dead",
    "stopped",
    "unresponsive",
    "critical",
  ],
  quiet: [],
};

export const toneOfState = (state: string) =>
  (Object.keys(STATES) as Tone[]).find((tone) => STATES[tone].includes(state)) ?? "quiet";

export const Icon = ({ tone }: { tone: Tone }) => (
  <svg class={`icon ${tone}`} viewBox="0 0 16 16" aria-hidden="true">
    <path d={SHAPES[tone]} />
  </svg>
);

export const State = ({ is, text = words(is) }: { is: string; text?: string }) => (
  <span class={`state ${toneOfState(is)}`}>
    <Icon tone={toneOfState(is)} />
    {text}
  </span>
);

export const Bar = ({ share, tone }: { share: number; tone: Tone }) => (
  <span class={`bar ${tone}`} role="img" aria-label={percent(share)}>
    <i style={{ width: `${share * 100}%` }} />
  </span>
);

export const HostLink = ({ id }: { id?: string }) =>
  id ? <a href={link(`hosts/${id}`)}>{id}</a> : null;

export function Panel(props: {
  title: ComponentChildren;
  aside?: ComponentChildren;
  children: ComponentChildren;
}) {
  return (
    <section class="panel">
      <header>
        <h2>{props.title}</h2>
        <div class="aside">{props.aside}</div>
      </header>
      {props.children}
    </section>
  );
}

export const Facts = ({ of }: { of: Record<string, ComponentChildren> }) => (
  <dl class="facts">
    {Object.entries(of).map(([name, value]) => (
      <div key={name}>
        <dt>{name}</dt>
        <dd>{value}</dd>
      </div>
    ))}
  </dl>
);

export const Problem = ({ children }: { children: ComponentChildren }) => (
  <p class="problem" role="alert">
    <Icon tone="warning" />
    <span>{children}</span>
  </p>
);

/** Shows what was polled, and says so when that is partial or out of date. */
export function Loaded<Value>({
  from,
  children,
}: {
  from: Polled<Value>;
  children: (value: Value) => ComponentChildren;
}) {
  const { value, error } = from;
  const why = error && `${sentence(error.message)}.`;
  if (value === undefined) return why ? <Problem>{why}</Problem> : <p class="empty">Loading…</p>;
  const caveat = caveatOf(from);
  if (isUnknown(value)) return <Problem>{caveat}</Problem>;
  return (
    <>
      {caveat && <Problem>{caveat}</Problem>}
      <div class={from.isOld ? "stack stale" : "stack"}>{children(value)}</div>
    </>
  );
}

/** Links that choose one value of a query's key. */
export function Choices(props: {
  page: string;
  query: Record<string, string>;
  name: string;
  values: string[];
}) {
  const { page, query, name, values } = props;
  return (
    <nav class="choices" aria-label={`Filter by ${name}`}>
      {["", ...values].map((value) => (
        <a
          key={value}
          href={link(page, { ...query, [name]: value })}
          aria-current={value === (query[name] ?? "")}
        >
          {words(value) || "all"}
        </a>
      ))}
    </nav>
  );
}
