// Turns the fleet's many symptoms into a few incidents, the gravest first.

import type { Concern, Host, Migration, Vm } from "../api/types";
import { link } from "../route";
import { count, duration, number, some } from "./format";
import { groupBy, most, sum } from "./lists";

export type Tone = "good" | "busy" | "warning" | "grave" | "quiet";

export interface Incident {
  tone: Tone;
  title: string;
  detail: string;
  advice: string;
  link: string;
  /** The migrations that it holds up. */
  held: Migration[];
  /** Where on the map it lies, if in one rack. */
  rack?: string;
}

// A healed path resumes within 10 s, so a pause well beyond that is a path that is still broken.
const LONG_PAUSE_S = 30;
// If more racks than this are silent in one cell, one shared fault is the likelier cause.
const MOST_SEPARATE_RACKS = 3;

export const isPaused = ({ state }: Migration) => state === "paused" || state === "reconciling";

export function findIncidents(
  hosts: Host[],
  migrations: Migration[],
  troubled: Vm[],
  concerns: Concern[] = [],
): Incident[] {
  const silent = hosts.filter(({ state }) => state === "unreachable");
  const held = new Set(migrations.filter(isPaused));
  const flowing = migrations.filter(({ state }) => state === "postcopy");

  const outages = [...silences(hosts, silent, held), ...brokenPaths(held, flowing)];
  outages.sort(
    (a, b) => +(b.tone === "grave") - +(a.tone === "grave") || b.held.length - a.held.length,
  );
  const told = (urgent: boolean) => concerns.filter((c) => c.urgent === urgent).map(fromConcern);
  return [...losses(troubled), ...told(true), ...outages, ...hostsToLookAt(hosts), ...told(false)];
}

function pageOf({ subjects, subjects_are, count }: Concern) {
  if (subjects_are === "controllers" || subjects_are === "webhooks") return ""; // they have none
  const page = subjects_are === "vms" ? "guests" : subjects_are;
  return count === 1 ? `${page}/${subjects[0]}` : page;
}

function fromConcern(concern: Concern): Incident {
  const { title, advice, subjects, detail } = concern;
  const names = some(Object.assign(Array<string>(concern.count), subjects));
  return {
    tone: concern.urgent ? "grave" : "warning",
    title,
    detail: detail ? `${names}: ${detail}` : names,
    advice,
    link: link(pageOf(concern)),
    held: [],
  };
}

function* losses(troubled: Vm[]): Iterable<Incident> {
  const kinds = {
    lost: ["lost", "Lost is final. Delete what is kept, and start again from disk."],
    presumed_lost: [
      "presumed lost",
      "Nothing is destroyed. Bring the silent host back, or declare it dead.",
    ],
  };
  for (const [state, [name, advice]] of Object.entries(kinds)) {
    const vms = troubled.filter((vm) => vm.state === state);
    if (vms.length === 0) continue;
    const names = some(vms.map(({ id }) => id));
    yield {
      tone: "grave",
      title: `${count(vms.length, "guest")} ${name}`,
      detail: vms.length === 1 && vms[0].reason ? `${names}: ${vms[0].reason}` : names,
      advice,
      link: link("guests", { state }),
      held: [],
    };
  }
}

/** Names silent hosts of one cell by the widest thing that they have in common. */
function describeSilence(silent: Host[], hosts: Host[]) {
  const [{ id, rack, cell }] = silent;
  const racks = groupBy(silent, (host) => host.rack).size;
  if (silent.length === 1)
    return { title: `Host ${id} is silent`, link: link(`hosts/${id}`), rack };
  if (racks > 1) {
    const title = `${number(silent.length)} hosts in ${racks} racks of cell ${cell} are silent`;
    return {
      title,
      link: link("hosts", { state: "unreachable" }),
      suspect: "the network between those racks and the controllers",
    };
  }
  const size = hosts.filter((host) => host.rack === rack).length;
  const place = { link: link(`racks/${rack}`), rack };
  return silent.length === size
    ? { title: `Rack ${rack} is silent`, suspect: "the rack's switch", ...place }
    : { title: `${silent.length} of ${size} hosts in rack ${rack} are silent`, ...place };
}

/** Makes incidents of silent hosts, and removes the migrations that they explain from `held`. */
function* silences(hosts: Host[], silent: Host[], held: Set<Migration>): Iterable<Incident> {
  const groups = [...groupBy(silent, ({ cell }) => cell).values()].flatMap((ofCell) => {
    const racks = [...groupBy(ofCell, ({ rack }) => rack).values()];
    return racks.length > MOST_SEPARATE_RACKS ? [ofCell] : racks;
  });
  for (const members of groups) {
    const ids = new Set(members.map(({ id }) => id));
    const behind = [...held].filter((m) => ids.has(m.source) || ids.has(m.destination));
    for (const migration of behind) held.delete(migration);
    const { suspect, ...named } = describeSilence(members, hosts);
    yield {
      ...named,
      tone: toneOf(behind),
      detail: behind.length ? effectOf(behind) : "No migration is held up by it.",
      advice: `${suspect ? `Check ${suspect}. ` : ""}Silence destroys nothing, and transfers resume by themselves.`,
      held: behind,
    };
  }
}

/** What a migration's pages pass through, the narrowest first. */
function placesOf(m: Migration) {
  const uplinks = m.source_rack === m.destination_rack ? [] : [m.source_rack, m.destination_rack];
  return [
    `path ${m.source} ${m.destination}`,
    `host ${m.source}`,
    `host ${m.destination}`,
    ...uplinks.map((rack) => `rack ${rack}`),
  ];
}

/** Blames the places with the most pauses, until every pause has a place. */
function* brokenPaths(held: Set<Migration>, flowing: Migration[]): Iterable<Incident> {
  const crossings = [...held].flatMap((migration) =>
    placesOf(migration).map((place, width) => ({ place, width, migration })),
  );
  // A few transfers may not have noticed a cut yet, so they don't prove that a place is healthy.
  const flows = groupBy(flowing.flatMap(placesOf), (place) => place);
  const suspects = [...groupBy(crossings, ({ place }) => place).values()]
    .filter(
      (group) => group[0].width === 0 || group.length > (flows.get(group[0].place)?.length ?? 0),
    )
    .sort((a, b) => b.length - a.length || a[0].width - b[0].width);

  for (const group of suspects) {
    const behind = group.map(({ migration }) => migration).filter((m) => held.has(m));
    // If a wide place has few unexplained pauses left, blame their narrower places instead.
    if (behind.length === 0 || (group[0].width > 0 && behind.length < 2)) continue;
    for (const migration of behind) held.delete(migration);
    const [kind, name, other] = group[0].place.split(" ");
    yield {
      tone: toneOf(behind),
      title:
        kind === "path"
          ? `No traffic from ${name} to ${other}`
          : kind === "host"
            ? `Transfers of host ${name} have stopped`
            : `Transfers over rack ${name}'s uplink have stopped`,
      detail: effectOf(behind),
      advice: "The hosts redial by themselves, and resume within 10 s of the path healing.",
      link: link(
        behind.length === 1
          ? `migrations/${behind[0].id}`
          : `${kind === "rack" ? "racks" : "hosts"}/${name}`,
      ),
      held: behind,
      rack: kind === "rack" ? name : undefined,
    };
  }
}

function* hostsToLookAt(hosts: Host[]): Iterable<Incident> {
  const kinds = {
    dead: "Uncordon each once it is mended.",
    quarantined: "Back after being called dead. Look at each, then uncordon it.",
  };
  for (const [state, advice] of Object.entries(kinds)) {
    const ids = hosts.filter((host) => host.state === state).map(({ id }) => id);
    if (ids.length === 0) continue;
    yield {
      tone: "warning",
      title: `${count(ids.length, "host")} ${state}`,
      detail: some(ids),
      advice,
      link: ids.length === 1 ? link(`hosts/${ids[0]}`) : link("hosts", { state }),
      held: [],
    };
  }
}

const longestPause = (held: Migration[]) => most(held, (m) => m.paused_for_s);

const toneOf = (held: Migration[]): Tone =>
  longestPause(held) >= LONG_PAUSE_S ? "grave" : "warning";

function effectOf(held: Migration[]) {
  const longest = longestPause(held);
  const blocked = sum(held, (m) => m.blocked_vcpus ?? 0);
  const unheard = held.filter((m) => m.blocked_vcpus === undefined).length;
  const effects = [
    unheard < held.length && `${count(blocked, "vCPU")} blocked`,
    unheard > 0 && `${count(unheard, "guest")} out of sight, and probably blocked`,
  ].filter(Boolean);
  const since = longest > 0 ? ` for ${held.length > 1 ? "up to " : ""}${duration(longest)}` : "";
  return `${count(held.length, "migration")} paused${since}; ${effects.join("; ")}.`;
}
