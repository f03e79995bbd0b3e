import type { Job, Migration } from "../api/types";

export const number = (value: number) => value.toLocaleString("en-US");

export const count = (value: number, noun: string) =>
  `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

/** "a, b, c and 7 more". */
export function some(names: string[], most = 3) {
  const rest = names.length - most;
  return names.slice(0, most).join(", ") + (rest > 0 ? ` and ${number(rest)} more` : "");
}

export const capitalised = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);

const OPENING_WORD =
  /^(an|every|it|its|no|that|the|their|there|they|this|(cell|host|job|rack)(?= \S+ (is|has) )) /;

/** The controller's words often begin with a name, such as db, which must keep its case. */
export const sentence = (text: string) => (OPENING_WORD.test(text) ? capitalised(text) : text);

export const words = (state: string) => state.replaceAll("_", " ");

function scaled(value: number, step: number, units: string[]) {
  let unit = 0;
  for (; value >= step && unit < units.length - 1; unit++) value /= step;
  return `${+value.toFixed(value < 100 ? 1 : 0)} ${units[unit]}`;
}

export const bytes = (value: number) =>
  scaled(value, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);

export const mebibytes = (value: number) => bytes(value * 2 ** 20);

/** In bits a second, as link speeds are usually given. */
export const rate = (bytesPerS: number) =>
  scaled((bytesPerS * 8) / 1e6, 1000, ["Mbit/s", "Gbit/s", "Tbit/s"]);

export function duration(seconds: number) {
  if (seconds > 0 && seconds < 0.9995) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 10) return `${+seconds.toFixed(1)} s`;
  const whole = Math.round(seconds);
  if (whole < 60) return `${whole} s`;
  const minutes = Math.floor(whole / 60);
  if (minutes < 10 && whole % 60 > 0) return `${minutes} min ${whole % 60} s`;
  if (minutes < 60) return `${minutes} min`;
  return `${Math.floor(minutes / 60)} h${minutes % 60 > 0 ? ` ${minutes % 60} min` : ""}`;
}

/** These two are empty for a figure that is not known. */
export const rateOf = (bytesPerS?: number) => (bytesPerS === undefined ? "" : rate(bytesPerS));
export const timeOf = (seconds?: number) => (seconds === undefined ? "" : duration(seconds));

/** Gives a range while silent hosts leave some of the stall unmeasured. It is divided among
 * `guests`. */
export function stall({ stall_s, stall_at_most_s = 0 }: Job | Migration, guests = 1) {
  const measured = duration(stall_s / guests);
  return stall_at_most_s > stall_s
    ? `${measured} to ${duration(stall_at_most_s / guests)}`
    : measured;
}

/** Rounds down, so that 100% means all of it. */
export const percent = (share: number) => `${Math.floor(share * 100)}%`;

export const share = (done: number, total: number) => (total > 0 ? Math.min(done / total, 1) : 0);

const TIME = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DAY = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });

export const clock = (unixS: number) => TIME.format(unixS * 1000);

/** The time of day, and the day too unless it is today. */
export function moment(unixS: number) {
  const day = DAY.format(unixS * 1000);
  return day === DAY.format() ? clock(unixS) : `${day} ${clock(unixS)}`;
}

export function jobTitle({ kind, request }: Job) {
  if (kind === "migrate") return `Move ${request.vm}`;
  const hosts = some(request.hosts ?? []) + (request.selector ? ` with ${request.selector}` : "");
  return `${kind === "rolling" ? "Roll through" : "Evacuate"} ${hosts}`;
}
