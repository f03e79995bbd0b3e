import { useEffect, useRef, useState } from "preact/hooks";
import { ApiError, get, getItems } from "../api/client";
import type { Status } from "../api/types";
import { link } from "../route";
import { Icon } from "./basics";

const PAGES = {
  "": "Overview",
  jobs: "Jobs",
  migrations: "Migrations",
  hosts: "Hosts",
  guests: "Guests",
  events: "Events",
  new: "New job",
  readiness: "Readiness",
};

/** The page of whatever has this name. Rejects if nothing has. */
function find(text: string) {
  const name = encodeURIComponent(text);
  const rack = async () => {
    if ((await getItems(`/hosts?rack=${name}&limit=1&partial=true`)).length === 0)
      throw new Error();
    return `racks/${name}`;
  };
  const others = Object.entries({
    hosts: "hosts",
    vms: "guests",
    migrations: "migrations",
    jobs: "jobs",
  });
  return Promise.any([
    rack(),
    ...others.map(([path, page]) => get(`/${path}/${name}`).then(() => `${page}/${name}`)),
  ]);
}

function Search() {
  const input = useRef<HTMLInputElement>(null);
  const [missed, setMissed] = useState("");
  useEffect(() => {
    function onKey(event: KeyboardEvent) {
      const typing = (event.target as Element).matches("input, select");
      if (typing || event.ctrlKey || event.metaKey || event.altKey) return;
      const page = Object.keys(PAGES)[Number(event.key) - 1];
      if (page !== undefined) location.hash = link(page);
      if (event.key !== "/") return;
      event.preventDefault();
      input.current!.focus();
    }
    addEventListener("keydown", onKey);
    return () => removeEventListener("keydown", onKey);
  }, []);

  async function submit(event: SubmitEvent) {
    event.preventDefault();
    try {
      location.hash = link(await find(input.current!.value.trim()));
      input.current!.value = "";
    } catch (error) {
      const { errors } = error as AggregateError;
      const isUnsure = errors.some((each) => each instanceof ApiError && each.unsure);
      setMissed(isUnsure ? "Can't tell just now" : "Not found");
    }
  }
  return (
    <form role="search" onSubmit={submit} onInput={() => setMissed("")}>
      {missed && <span role="alert">{missed}</span>}
      <input
        ref={input}
        required
        aria-label="Go to a rack, host, guest, migration or job"
        aria-keyshortcuts="/"
        placeholder="Go to a name  ( / )"
      />
    </form>
  );
}

interface Props {
  page: string;
  status?: Status;
  offline: boolean;
  onSignOut: () => void;
}

export function Header({ page, status, offline, onSignOut }: Props) {
  return (
    <header class="top">
      <span class="brand">
        <img src="/icon.svg" alt="" /> Ferry
      </span>
      <nav aria-label="Pages">
        {Object.entries(PAGES).map(([path, name], index) => (
          <a
            key={path}
            href={link(path)}
            aria-current={path === page}
            aria-keyshortcuts={`${index + 1}`}
            title={`Key ${index + 1}`}
          >
            {name}
          </a>
        ))}
      </nav>
      <Search />
      {status && (
        <span class="connection">
          <Icon tone={offline ? "grave" : "good"} />{" "}
          {offline ? "Offline" : `Live from ${status.controller}`} · {status.role}
        </span>
      )}
      <button class="plain" onClick={onSignOut}>
        Sign out
      </button>
    </header>
  );
}
