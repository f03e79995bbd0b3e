import { useEffect, useRef, useState } from "preact/hooks";
import { type ApiError, get } from "./api/client";
import { SILENCE_LIMIT_S, useAge, usePoll } from "./api/poll";
import { setToken, takeTokenFromAddress, token } from "./api/token";
import type { Status } from "./api/types";
import { duration } from "./model/format";
import { EventList, GuestList, HostList, JobList, MigrationList } from "./pages/lists";
import { MigrationPage } from "./pages/MigrationPage";
import { NewJob } from "./pages/NewJob";
import { Overview } from "./pages/Overview";
import { GuestPage, HostPage, RackPage } from "./pages/places";
import { Readiness } from "./pages/Readiness";
import { SignIn } from "./pages/SignIn";
import { Icon, Problem, toneOfState } from "./parts/basics";
import { Header } from "./parts/Header";
import { WithLosses } from "./parts/losses";
import { link, type Route, useRoute } from "./route";

function Page({ route, status, offline }: { route: Route; status: Status; offline: boolean }) {
  const { page, id, query } = route;
  switch (page) {
    case "":
      return <Overview status={status} offline={offline} />;
    case "jobs":
      return id ? <Overview status={status} offline={offline} jobId={id} /> : <JobList />;
    case "migrations":
      return id ? <MigrationPage id={id} now={status.time} /> : <MigrationList query={query} />;
    case "hosts":
      return id ? <HostPage id={id} /> : <HostList query={query} />;
    case "guests":
      return id ? <GuestPage id={id} /> : <GuestList query={query} />;
    case "racks":
      return id ? <RackPage id={id} /> : <HostList query={query} />;
    case "events":
      return <EventList query={query} />;
    case "readiness":
      return <Readiness query={query} />;
    case "new":
      return <NewJob mayChange={status.role !== "viewer"} />;
    default:
      return <Problem>There is no such page.</Problem>;
  }
}

function SignedIn({ onSignOut }: { onSignOut: (refusal?: ApiError) => void }) {
  const route = useRoute();
  const { value: status, at, error } = usePoll("", () => get<Status>("/status"));
  const age = useAge(at);
  const refused = error?.status === 401;
  const offline = !refused && (!!error || age > SILENCE_LIMIT_S);
  const isOverview = route.page === "" || (route.page === "jobs" && !!route.id);
  const worst = offline || isOverview ? undefined : status?.concerns[0];
  const cells = offline ? [] : (status?.cells ?? []);
  const leaderless = cells.filter((cell) => !cell.available).map((cell) => cell.id);
  const main = useRef<HTMLElement>(null);

  useEffect(() => {
    if (refused) onSignOut(error);
  }, [error]);
  useEffect(() => {
    scrollTo(0, 0);
    main.current!.focus({ preventScroll: true });
  }, [route.page, route.id]);

  const shown = status ? `What you see is ${duration(Math.ceil(age))} old. ` : "";
  return (
    <>
      <Header page={route.page} status={status} offline={offline} onSignOut={() => onSignOut()} />
      {offline && (
        <p class="banner grave">
          <Icon tone="grave" /> <b role="alert">Lost the controller.</b> {shown}Still trying; any
          other controller serves this page too. Migrations under way need no controller, and carry
          on.
        </p>
      )}
      {worst && (
        <p class={`banner ${toneOfState(worst.severity)}`}>
          <Icon tone={toneOfState(worst.severity)} /> <a href={link("")}>{worst.title}</a>
        </p>
      )}
      {leaderless.length > 0 && (
        <p class="banner warning">
          <Icon tone="warning" /> No leader answers for {leaderless.join(", ")}. The lists below
          leave out the hosts, guests, migrations and jobs there.
        </p>
      )}
      <main ref={main} tabIndex={-1} class={offline ? "stack stale" : "stack"}>
        {status && (
          <WithLosses status={status}>
            <Page route={route} status={status} offline={offline} />
          </WithLosses>
        )}
      </main>
    </>
  );
}

export function App() {
  const [secret, setSecret] = useState(token);
  const [refusal, setRefusal] = useState<ApiError>();
  function use(next: string | null, why?: ApiError) {
    setToken(next);
    setSecret(next);
    setRefusal(why);
  }
  useEffect(
    () => addEventListener("hashchange", () => takeTokenFromAddress() && location.reload()),
    [],
  );
  return secret ? (
    <SignedIn onSignOut={(why) => use(null, why)} />
  ) : (
    <SignIn refusal={refusal} onToken={use} />
  );
}
