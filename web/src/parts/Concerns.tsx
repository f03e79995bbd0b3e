// Shows the controller's list of concerns. The dashboard makes no judgement of its own.

import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import type { Concern, Status } from "../api/types";
import { count, duration, moment, number, sentence } from "../model/format";
import { link } from "../route";
import { Facts, Icon, type Tone, toneOfState } from "./basics";

const MOST_NAMED = 6;
const PAGES: Record<string, string> = { vms: "guests", hosts: "hosts", jobs: "jobs" };

function Subjects({ subjects, subjects_are, count }: Concern) {
  const page = PAGES[subjects_are];
  const named = subjects.slice(0, MOST_NAMED);
  return (
    <ul class="subjects">
      {named.map((name) => (
        <li key={name}>
          {page ? <a href={link(`${page}/${name}`)}>{name}</a> : <span>{name}</span>}
        </li>
      ))}
      {count > named.length && <li>and {number(count - named.length)} more</li>}
    </ul>
  );
}

function Told({ concern, now }: { concern: Concern; now: number }) {
  const { severity, title, detail, detail_at, advice, began_at } = concern;
  const age = duration(Math.max(1, Math.round(now - began_at)));
  return (
    <div class="told">
      <h2>
        <Icon tone={toneOfState(severity)} /> <span>{title}</span>
        <small>
          {severity}, for {age}
        </small>
      </h2>
      {detail && (
        <p>
          {sentence(detail)}. {detail_at && <small>That was at {moment(detail_at)}.</small>}
        </p>
      )}
      <Subjects {...concern} />
      <p class="advice">{advice}</p>
    </div>
  );
}

const Calm = ({ tone, title, text }: { tone: Tone; title: string; text: string }) => (
  <div class="told">
    <h2>
      <Icon tone={tone} /> <span>{title}</span>
    </h2>
    <p>{text}</p>
  </div>
);

const Share = ({ part, upTo = part, of }: { part: number; upTo?: number; of: number }) => (
  <>
    {number(part)}
    {upTo > part && ` to ${number(upTo)}`} <small>of {number(of)}</small>
  </>
);

/** The controller does not say whether a guest in a move runs, so those that run are a range. */
function Counts({ hosts, vms, cells }: Status) {
  const { running = 0, migrating = 0, unknown = 0, lost = 0 } = vms;
  const { unreachable = 0, dead = 0 } = hosts;
  const led = cells.filter((cell) => cell.available).length;
  const ifLed = (figure: ComponentChildren) => (led > 0 || cells.length === 0 ? figure : "?");
  return (
    <Facts
      of={{
        "Guests running": ifLed(<Share part={running} upTo={running + migrating} of={vms.total} />),
        "In a move": ifLed(number(migrating)),
        "Out of sight": ifLed(number(unknown)),
        Lost: lost > 0 || led === cells.length ? number(lost) : "?",
        "Hosts up": ifLed(<Share part={hosts.total - unreachable - dead} of={hosts.total} />),
        "Cells led": <Share part={led} of={cells.length} />,
      }}
    />
  );
}

/** The worst concern is the headline, and all the others follow it. */
export function Concerns({ status, offline }: { status: Status; offline: boolean }) {
  const [worst, ...others] = status.concerns;
  const tone = offline ? "quiet" : worst ? toneOfState(worst.severity) : "good";
  const title = offline ? "Not known" : (worst?.title ?? "Nothing needs attention");
  useEffect(() => {
    document.title = `${title} · Ferry`;
    return () => void (document.title = "Ferry");
  }, [title]);
  const calm = `The fleet has ${count(status.vms.total, "guest")} and ${count(status.controllers.length, "controller")}.`;
  return (
    <>
      <section class={`headline ${tone}`} aria-label="Headline">
        {worst && !offline ? (
          <Told concern={worst} now={status.time} />
        ) : (
          <Calm
            tone={tone}
            title={title}
            text={offline ? "The controller does not answer." : calm}
          />
        )}
        <Counts {...status} />
      </section>
      {others.length > 0 && (
        <ul class="concerns" aria-label="Other concerns">
          {others.map((concern) => (
            <li key={concern.kind + concern.place} class={toneOfState(concern.severity)}>
              <Told concern={concern} now={status.time} />
            </li>
          ))}
        </ul>
      )}
    </>
  );
}
