import { useMemo } from "preact/hooks";
import type { Host } from "../api/types";
import { count, number, share, words } from "../model/format";
import { byName, groupBy } from "../model/lists";
import { link } from "../route";
import { Bar } from "./basics";

// Beyond this many, hosts are drawn as squares and their rack is the link.
const MOST_TILES = 48;

const sideFor = (hosts: number) => (hosts <= 600 ? 20 : hosts <= 2400 ? 12 : 8);

export const LOOKS = [
  "in_service",
  "patched",
  "draining",
  "safe_to_reboot",
  "patching",
  "cordoned",
  "unreachable",
  "quarantined",
  "dead",
];

export const lookOf = (host: Host) =>
  host.patched && host.state === "in_service" ? "patched" : host.state;

/** A patched host is in service too. */
export const countsAs = (host: Host, look: string) => host.state === look || lookOf(host) === look;

const inOrder = (hosts: Host[]) => hosts.toSorted((a, b) => byName(a.id, b.id));

function groupsInOrder(hosts: Host[], key: "cell" | "rack") {
  return [...groupBy(hosts, (host) => host[key])].sort(([a], [b]) => byName(a, b));
}

const tally = (hosts: Host[]) =>
  LOOKS.map((look) => ({
    look,
    size: hosts.filter((host) => countsAs(host, look)).length,
    text: look === "patched" ? "of them patched" : words(look),
  })).filter(({ size }) => size > 0);

export const HostLegend = ({ hosts }: { hosts: Host[] }) => (
  <ul class="legend">
    {tally(hosts).map(({ look, size, text }) => (
      <li key={look}>
        <i class={`host ${look}`} />
        <a href={link("hosts", { state: look })}>
          <b>{number(size)}</b> {text}
        </a>
      </li>
    ))}
  </ul>
);

export const HostTiles = ({ hosts }: { hosts: Host[] }) => (
  <div class="tiles">
    {inOrder(hosts).map((host) => (
      <a
        key={host.id}
        class={`tile ${lookOf(host)}`}
        href={link(`hosts/${host.id}`)}
        title={host.reason}
      >
        <span>
          <i class={`host ${lookOf(host)}`} /> <b>{host.id}</b>
        </span>
        <span>{words(lookOf(host))}</span>
        <Bar share={share(host.used_mib, host.memory_mib)} tone="quiet" />
        <small>
          {count(host.vms, "guest")}
          {!!host.unknown_domains?.length && ` · ${host.unknown_domains.length} unknown`}
          {host.migrations_out > 0 && ` · ${host.migrations_out} out`}
          {host.migrations_in > 0 && ` · ${host.migrations_in} in`}
        </small>
      </a>
    ))}
  </div>
);

function Rack({ name, hosts, paused }: { name: string; hosts: Host[]; paused: number }) {
  // Few racks change between two polls, so skip sorting and redrawing the others.
  const looks = hosts.map((host) => host.id + lookOf(host)).join();
  return useMemo(() => {
    const told = tally(hosts).map(({ size, text }) => `${size} ${text}`);
    if (paused > 0) told.push(`${count(paused, "migration")} paused`);
    return (
      <a
        class={paused ? "rack held" : "rack"}
        tabIndex={-1}
        href={link(`racks/${name}`)}
        aria-label={`Rack ${name}: ${told.join(", ")}`}
      >
        <span>
          {name} {paused > 0 && <b>{paused} paused</b>}
        </span>
        <div>
          {inOrder(hosts).map((host) => (
            <i class={`host ${lookOf(host)}`} title={`${host.id}: ${words(lookOf(host))}`} />
          ))}
        </div>
      </a>
    );
  }, [looks, paused]);
}

/** The racks are one stop for the Tab key, and the arrow keys move among them. */
function moveAmongRacks(event: KeyboardEvent) {
  const step = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1 }[event.key];
  if (!step) return;
  event.preventDefault();
  const racks = [...(event.currentTarget as HTMLElement).querySelectorAll("a")];
  const at = racks.indexOf(event.target as HTMLAnchorElement);
  const ahead = step > 0 ? racks.slice(at + 1) : racks.slice(0, Math.max(at, 0)).reverse();
  const vertical = at >= 0 && ["ArrowUp", "ArrowDown"].includes(event.key);
  const inLine = vertical
    ? ahead.find((rack) => rack.offsetLeft === racks[at].offsetLeft)
    : undefined;
  (inLine ?? ahead[0])?.focus();
}

/** `paused` counts the migrations held up at each rack. */
export function FleetMap({ hosts, paused }: { hosts: Host[]; paused: Map<string, number> }) {
  if (hosts.length === 0) return <p class="empty">No agent has reported yet.</p>;
  if (hosts.length <= MOST_TILES) {
    return (
      <div class="wide-racks">
        {groupsInOrder(hosts, "rack").map(([name, members]) => (
          <section key={name} style={{ "--hosts": members.length }}>
            <h3>
              <a href={link(`racks/${name}`)}>Rack {name}</a>
            </h3>
            <HostTiles hosts={members} />
          </section>
        ))}
      </div>
    );
  }
  const cells = groupsInOrder(hosts, "cell");
  return (
    <div
      class="cells"
      style={{ "--side": `${sideFor(hosts.length)}px` }}
      tabIndex={0}
      role="group"
      aria-label="Racks; the arrow keys move among them"
      onKeyDown={moveAmongRacks}
    >
      {cells.map(([cell, members]) => (
        <section key={cell}>
          {cells.length > 1 && <h3>{cell}</h3>}
          <div class="racks">
            {groupsInOrder(members, "rack").map(([name, hosts]) => (
              <Rack key={name} name={name} hosts={hosts} paused={paused.get(name) ?? 0} />
            ))}
          </div>
        </section>
      ))}
    </div>
  );
}
