#include "fleet/watch.h"

#include "fleet/adoption.h"
#include "fleet/census.h"
#include "fleet/events.h"
#include "fleet/progress.h"
#include "fleet/verdicts.h"

namespace ferry::fleet {
namespace {

void note_waits_on(Host& host) {
  const auto waits = [](const Vm* vm) { return !vm->is_settled(); };
  if (!host.migrations.empty() || std::any_of(host.vms.begin(), host.vms.end(), waits)) {
    host.note_wait();
  }
}

void watch_host(Inventory& inventory, Host& host) {
  const Settings& settings = inventory.settings;
  const Duration silence = inventory.silence(host);
  if (host.heard() || silence >= settings.silence_limit) announce_if_changed(inventory, host);
  if (host.dead()) {
    // It sends no report that would have its guests looked at again, when a move of theirs ends.
    for (Vm* vm : Members(host.vms)) review(inventory, *vm);
    if (host.proven_dead()) return;
    note_waits_on(host);
  }

  // While a new fleet's hosts are being started, there is nothing to prove.
  const bool may_matter = host.record.incarnation() != 0 || !inventory.vms.empty();
  if (settings.power_probe && may_matter && silence >= settings.quiet_limit &&
      inventory.now >= host.next_probe_at) {
    host.next_probe_at = inventory.now + settings.probe_interval;
    inventory.outbox.probes.push_back(
        {host.id(), Incarnation(host.record.incarnation()), host.reports});
  }
  if (silence >= settings.presume_lost_after) {
    for (Vm* vm : host.vms) announce_if_presumed_lost(inventory, *vm);
  }
}

void check_own_hearing(Inventory& inventory) {
  const Settings& settings = inventory.settings;
  int with_gaps_less_without = 0;
  for (const auto& [id, host] : inventory.hosts) {
    if (!host.heard() || inventory.silence(host) > 2 * settings.flap_memory) continue;
    const bool gap = inventory.silence(host) >= settings.quiet_limit ||
                     host.outage_ended_at > inventory.now - settings.flap_memory;
    with_gaps_less_without += gap ? 1 : -1;
  }
  inventory.hard_of_hearing = with_gaps_less_without > 0;
}

double gib_being_reserved(const Host& destination) {
  double gib = 0;
  for (const Migration* migration : destination.migrations) {
    if (migration->destination.host != &destination || migration->committed()) continue;
    gib += to_bytes(migration->spec().vm().pages()) / kGiB;
  }
  // Sizes are a host's word, and may be too large to count in nanoseconds.
  return std::min(gib, 1e4);
}

// Agents never time a migration out. Before the commit, giving up costs only what was prepared.
void watch_prepare(Inventory& inventory, Migration& migration) {
  const Migration::Side& source = migration.source;
  const bool heard =
      inventory.reachable(*source.host) && inventory.reachable(*migration.destination.host);
  if (heard && source.listed && source.listed->ready()) migration.last_healthy_at = inventory.now;
  const Duration stuck = inventory.now - migration.last_healthy_at;

  if (migration.view().bytes_done() > 0) {
    if (stuck < inventory.settings.stuck_warm_pass) return;
    return abort_migration(inventory, migration, "its warm pass was cut for too long");
  }
  for (const Host* host : {migration.destination.host, source.host}) {
    if (inventory.silence(*host) >= inventory.settings.silence_limit &&
        !inventory.hard_of_hearing) {
      return abort_migration(inventory, migration, host->record.name() + " went silent");
    }
  }
  // A destination reserves memory for one guest after another, and this may be the last.
  double& gib = migration.most_gib_being_reserved;
  gib = std::max(gib, gib_being_reserved(*migration.destination.host));
  const Duration allowance = inventory.settings.stuck_prepare + from_seconds(3 * gib);
  // Patience grows, so that hosts which are merely slow get there in the end.
  if (stuck > allowance * (1 + inventory.vms.at(migration.vm()).failed_moves)) {
    abort_migration(inventory, migration, "the hosts did not reach each other in time");
  }
}

void forget_old_records(Inventory& inventory) {
  while (inventory.history.size() > inventory.settings.ended_migrations_kept) {
    inventory.forget_oldest_migration();
  }
  while (inventory.jobs.size() > inventory.settings.ended_jobs_kept) {
    const auto oldest = std::ranges::min_element(inventory.jobs, {}, [](const auto& entry) {
      return std::pair(entry.second.active(), entry.second.record.view().ended_at());
    });
    if (oldest->second.active()) break;
    inventory.unsaved_jobs.insert(oldest->first);
    inventory.jobs.erase(oldest);
  }
}

}  // namespace

void keep_watch(Inventory& inventory) {
  take_census(inventory);
  check_own_hearing(inventory);
  for (auto& [id, host] : inventory.hosts) watch_host(inventory, host);
  for (Migration* migration : Members(inventory.in_flight)) {
    announce_if_presumed_lost(inventory, inventory.vms.at(migration->vm()));
    migration->committed() ? update_state(inventory, *migration)
                           : watch_prepare(inventory, *migration);
  }
  measure_uplinks(inventory);
  forget_old_records(inventory);
}

void absorb_probe(Inventory& inventory, const Probe& probe, Power power) {
  Host* host = find(inventory.hosts, probe.host);
  // If it has spoken since, it may have been off only before the boot that we now know.
  if (host == nullptr || power != Power::kOff || host->proven_dead() ||
      host->reports != probe.asked) {
    return;
  }
  host->proven_off = true;
  absorb_death(inventory, *host);
}

}  // namespace ferry::fleet
