// One rack, one host or one guest.

import { get, getAll, getItems } from "../api/client";
import { usePoll } from "../api/poll";
import type { FleetEvent, Host, Migration, Vm } from "../api/types";
import { doubted, doubtedAll, only } from "../model/answers";
import { mebibytes, sentence } from "../model/format";
import { Facts, HostLink, Loaded, Panel, State } from "../parts/basics";
import { HostLegend, HostTiles } from "../parts/FleetMap";
import { EventTable, GuestTable, MigrationTable, stateOfGuest } from "../parts/listings";
import { Table } from "../parts/Table";
import { link } from "../route";

export function RackPage({ id }: { id: string }) {
  const hosts = doubtedAll(
    usePoll(id, () => getAll<Host>("/hosts", { rack: id, partial: "true" })),
  );
  const moving = usePoll("", () =>
    getAll<Migration>("/migrations", { active: "true", partial: "true" }),
  );
  const touches = (m: Migration) => m.source_rack === id || m.destination_rack === id;
  return (
    <>
      <Panel title={`Rack ${id}`} aside={<HostLegend hosts={hosts.value ?? []} />}>
        <Loaded from={hosts}>
          {(hosts) => (hosts.length ? <HostTiles hosts={hosts} /> : <p class="empty">No hosts.</p>)}
        </Loaded>
      </Panel>
      <Panel title="In flight, from it or to it">
        <Loaded from={only(moving, touches)}>{(all) => <MigrationTable migrations={all} />}</Loaded>
      </Panel>
    </>
  );
}

/** With `uid`, it leaves out the other guests that have had the same name. */
function Past({ of, uid }: { of: { host: string } | { vm: string }; uid?: string }) {
  const isOurs = ({ vm_uid }: Migration | FleetEvent) => !uid || !vm_uid || vm_uid === uid;
  const query = `${new URLSearchParams(of)}`;
  const migrations = usePoll(query, () =>
    getAll<Migration>("/migrations", { ...of, partial: "true" }),
  );
  const events = usePoll(query, () => getItems<FleetEvent>(`/events?${query}`));
  return (
    <>
      <Panel title="Migrations">
        <Loaded from={only<Migration>(migrations, isOurs)}>
          {(all) => <MigrationTable migrations={all} first={15} />}
        </Loaded>
      </Panel>
      <Panel title="Events">
        <Loaded from={events}>{(all) => <EventTable events={all.filter(isOurs)} />}</Loaded>
      </Panel>
    </>
  );
}

export function HostPage({ id }: { id: string }) {
  const polled = doubted(usePoll(id, () => get<Host>(`/hosts/${id}`)));
  const vms = usePoll(id, () => getAll<Vm>("/vms", { host: id, partial: "true" }));
  return (
    <Loaded from={polled}>
      {(host) => (
        <>
          <Panel
            title={
              <>
                Host {id} <State is={host.state} />
              </>
            }
            aside={host.address}
          >
            {host.reason && <p class="story">{sentence(host.reason)}.</p>}
            {host.blocker && !host.reason?.endsWith(host.blocker.slice(host.id.length)) && (
              <p class="story">{host.blocker}.</p>
            )}
            <Facts
              of={{
                Rack: <a href={link(`racks/${host.rack}`)}>{host.rack}</a>,
                Cell: host.cell,
                "Memory used": (
                  <>
                    {mebibytes(host.used_mib)} <small>of {mebibytes(host.memory_mib)}</small>
                  </>
                ),
                ...Object.fromEntries(
                  (host.pools ?? []).map((pool) => [
                    `Pool ${pool.name}`,
                    pool.trouble ?? `${mebibytes(pool.free_mib)} free`,
                  ]),
                ),
                "Safe to reboot": polled.isOld ? "not known" : host.safe_to_reboot ? "yes" : "no",
                "Patch level": host.patch_level ?? "–",
              }}
            />
          </Panel>
          <Panel title="Guests">
            <Loaded from={vms}>
              {(all) => (
                <GuestTable
                  vms={all}
                  empty={
                    host.migrations_in + host.migrations_out > 0
                      ? "No guest runs here, but moves that are under way need this host."
                      : "No guests."
                  }
                />
              )}
            </Loaded>
          </Panel>
          {!!host.unknown_domains?.length && (
            <Panel title="Domains that Ferry does not know">
              <Table
                rows={host.unknown_domains}
                keyOf={({ name }) => name}
                empty=""
                columns={{ Domain: ({ name }) => name, Memory: (one) => mebibytes(one.memory_mib) }}
              />
            </Panel>
          )}
          <Past of={{ host: id }} />
        </>
      )}
    </Loaded>
  );
}

export function GuestPage({ id }: { id: string }) {
  const vm = usePoll(id, () => get<Vm>(`/vms/${id}`));
  return (
    <Loaded from={vm}>
      {(vm) => (
        <>
          <Panel
            title={
              <>
                Guest {vm.id} <State is={stateOfGuest(vm)} />
              </>
            }
          >
            {vm.reason && <p class="story">{sentence(vm.reason)}.</p>}
            <Facts
              of={{
                UID: vm.uid,
                Host: <HostLink id={vm.host} />,
                Memory: mebibytes(vm.memory_mib),
                vCPUs: vm.vcpus,
                ...(vm.pool !== undefined && {
                  "Local disks": `${mebibytes(vm.disk_mib ?? 0)} in ${vm.pool}`,
                }),
              }}
            />
          </Panel>
          <Past of={{ vm: id }} uid={vm.uid} />
        </>
      )}
    </Loaded>
  );
}
