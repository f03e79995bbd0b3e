// All that a page shows is named by its address, so that any address can be shared.

import { useEffect, useState } from "preact/hooks";

export interface Route {
  page: string;
  id?: string;
  query: Record<string, string>;
}

function current(): Route {
  const [path, query] = location.hash.replace(/^#\/?/, "").split("?");
  const [page, id] = path.split("/");
  return { page, id, query: Object.fromEntries(new URLSearchParams(query)) };
}

export function useRoute(): Route {
  const [route, setRoute] = useState(current);
  useEffect(() => {
    const follow = () => setRoute(current());
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return route;
}

export function link(path: string, query: Record<string, string | undefined> = {}) {
  const given = Object.entries(query).filter((entry): entry is [string, string] => !!entry[1]);
  return `#/${path}${given.length ? `?${new URLSearchParams(given)}` : ""}`;
}
