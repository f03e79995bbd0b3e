// A cell's counts, and what needs attention in it.
#include <fmt/format.h>

#include <cmath>

#include "base/text.h"
#include "core/fleet/model/gatherings.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/status/concerns.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/routes.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

constexpr size_t kMostRacksNamed = 3;
constexpr size_t kMostEndedGuests = 10'000;

struct Outage {
  std::vector<const Host*> silent;
  std::vector<const Migration*> paused;
};

// A leader that is ready has waited long enough for its hosts. A host that has failed its patch has
// a concern of its own, until an operator skips it.
bool is_silent(const Model& model, const Host& host) {
  const HostStatus& status = *host.status;
  return status.state == api::unreachable && !status.retired &&
         (model.cell->ready || status.declared_dead) &&
         !(status.out_for_failure && host.vms->empty());
}

// A new leader is ready a moment before it calls a move between two silent hosts paused.
bool is_paused(const Model& model, const Migration& move) {
  return move.status->state == api::Migration::paused ||
         (move.status->committed && is_silent(model, *move.source) &&
          is_silent(model, *move.destination));
}

std::map<std::string, Outage> outages_by_rack(const Model& model) {
  std::map<std::string, Outage> racks;
  for (const auto& [id, host] : model.hosts()) {
    if (is_silent(model, host)) racks[host.rack()].silent.push_back(&host);
  }
  std::vector<const Migration*> paused;
  std::map<std::string_view, int> pauses;
  for (const Migration* move : model.totals->in_flight) {
    // One that waits for memory is no outage. It is listed as stuck, with its cause.
    if (!is_paused(model, *move) || move->progress->lacks_memory()) continue;
    paused.push_back(move);
    ++pauses[move->source->rack()], ++pauses[move->destination->rack()];
  }
  // A pause is put down to its silent end, or else to the end whose rack has more pauses.
  const auto blame = [&](const Host* end) {
    return std::pair(is_silent(model, *end), pauses[end->rack()]);
  };
  for (const Migration* move : paused) {
    racks[std::ranges::max(move->source, move->destination, {}, blame)->rack()].paused.push_back(
        move);
  }
  return racks;
}

// Counts those that the hosts have, and those that have left but still need their pages.
std::string guests_on(const Model& model, const std::vector<const Host*>& hosts) {
  std::set<const Vm*> leaving;
  size_t count = 0;
  for (const Host* host : hosts) {
    count += host->vms->size();
    for (const Migration* move : *host->migrations) {
      if (move->source == host) leaving.insert(*move->vm);
    }
  }
  count +=
      std::ranges::count_if(leaving, [&](const Vm* vm) { return !contains(hosts, &vm->host()); });
  const bool is_new_fleet = model.totals->has_heard_a_host && !model.totals->predates_store;
  const auto is_unaccounted = [](const Host* host) { return host->status->is_unaccounted; };
  if (is_new_fleet || std::ranges::none_of(hosts, is_unaccounted)) return counted(count, "guest");
  return count == 0 ? "an unknown number of guests" : "at least " + counted(count, "guest");
}

// `where` is "rack r0", or "5 racks of cell a".
void add_outage(const Model& model, const Outage& outage, const std::string& place,
                const std::string& where, api::CellStatus& status) {
  const auto is_heard_there = [&](const auto& entry) {
    return entry.second.rack() == place && entry.second.status->reachable;
  };
  const bool is_whole_rack =
      where == "rack " + place && std::ranges::none_of(model.hosts(), is_heard_there);
  const std::string who = is_whole_rack ? "Rack " + place + " is"
                          : outage.silent.size() == 1
                              ? "Host " + outage.silent[0]->name() + " is"
                              : fmt::format("{} hosts in {} are", outage.silent.size(), where);
  const std::string silence =
      fmt::format("{} silent, with {}", who, guests_on(model, outage.silent));
  for (const Host* host : outage.silent)
    add_concern(status, api::Concern::hosts_silent, host->id, "", place).set_title(silence);
  double longest_s = 0;
  for (const Migration* move : outage.paused)
    longest_s = std::max(longest_s, view_of(model, *move).paused_for_s());
  const std::string title =
      fmt::format("{} paused at {}", counted(outage.paused.size(), "move"), where);
  const std::string detail =
      fmt::format("{}; the longest pause is {}",
                  outage.silent.empty() ? "the controllers hear every host there" : silence,
                  duration_text(longest_s));
  for (const Migration* move : outage.paused)
    add_concern(status, api::Concern::moves_paused, (*move->vm)->name(), detail, place)
        .set_title(title);
}

// Silent hosts and paused moves, by the rack that they share, or for the whole cell if many do.
void add_outages(const Model& model, api::CellStatus& status) {
  const std::map<std::string, Outage> racks = outages_by_rack(model);
  if (racks.size() <= kMostRacksNamed) {
    for (const auto& [rack, outage] : racks)
      add_outage(model, outage, rack, "rack " + rack, status);
    return;
  }
  Outage all;
  for (const auto& [rack, outage] : racks) {
    std::ranges::copy(outage.silent, std::back_inserter(all.silent));
    std::ranges::copy(outage.paused, std::back_inserter(all.paused));
  }
  add_outage(model, all, status.id(), fmt::format("{} racks of cell {}", racks.size(), status.id()),
             status);
}

template <typename State>
void write_counts(const std::map<State, uint32_t>& counts,
                  google::protobuf::Map<std::string, uint32_t>& by_name) {
  uint32_t total = 0;
  for (const auto& [state, count] : counts) {
    const auto* value = google::protobuf::GetEnumDescriptor<State>()->FindValueByNumber(state);
    if (count > 0) by_name[value ? value->name() : ""] = count;
    total += count;
  }
  by_name["total"] = total;
}

void add_concerns(const Host& host, api::CellStatus& status) {
  if (host.status->retired) return;
  if (!host.report->no_model_guests().empty() && !host.report->has_hypervisor()) {
    add_concern(status, api::Concern::hosts_run_no_guests, host.id);
  }
  if (host.is_on_fallback()) add_concern(status, api::Concern::hosts_on_fallback, host.id);
  if (host.status->has_lied) add_concern(status, api::Concern::false_report, host.id);
  if (host.status->state == api::quarantined)
    add_concern(status, api::Concern::host_quarantined, host.id);
  if (host.status->state == api::dead && !host.status->out_for_failure)
    add_concern(status, api::Concern::host_dead, host.id);
  if (host.status->out_for_failure && !host.visit().is_skipped) {
    const Hold& failure = host.holds()[Hold::kFailure];
    add_concern(
        status,
        failure.blame == Blame::kPatch ? api::Concern::host_failed : api::Concern::host_set_aside,
        host.id, host.name() + ": " + failure.reason);
  }
  if (host.report->host().empty()) {
    for (const std::string& guest : host.status->recorded.disobedient_guests) {
      add_concern(status, api::Concern::guest_disobeys, guest,
                  fmt::format("{} on {}, when that host was last heard", guest, host.id));
    }
  }
  if (!host.status->has_disobedient_guest) return;
  for (const wire::GuestReport& image : host.report->guests()) {
    if (!disobeys(image.condition())) continue;
    add_concern(status, api::Concern::guest_disobeys, wire::name_of(image.spec()),
                fmt::format("{} on {}: {}", wire::name_of(image.spec()), host.id,
                            image.condition().reason()));
  }
}

void add_if_slow(const Model& model, const Host& host, std::string_view verb,
                 const Slowness& slowness, api::CellStatus& status) {
  if (slowness.rate == 0 || slowness.rate * kGrey > slowness.expected_rate) return;
  add_dated_concern(status, api::Concern::hosts_slow, host.id,
                    fmt::format("{} {} at {:.0f} Mbit/s, where {:.0f} are expected", host.id, verb,
                                std::ceil(to_mbit(slowness.rate)), to_mbit(slowness.expected_rate)),
                    model.unix_time() - to_seconds(model.awake() - slowness.seen_at));
}

void add_concerns(const Migration& migration, api::CellStatus& status) {
  const wire::MigrationReport* report = migration.freshest_report();
  if (report == nullptr) return;
  const wire::MigrationSpec& spec = migration.spec;
  const auto add = [&](api::Concern::Kind kind, const std::string& cause) {
    add_concern(status, kind, wire::name_of(spec.vm()),
                spec.source() + " to " + spec.destination() + cause);
  };
  if (!is_stuck(*report)) {
    if (report->fallback()) add(api::Concern::moves_on_fallback, "");
    if (report->small_segments()) add(api::Concern::moves_on_small_segments, "");
    if (!report->forwarder().empty()) {
      add(api::Concern::moves_forwarded, ", through " + report->forwarder());
    }
  } else if (report->state() != wire::PAUSED || migration.progress->lacks_memory() ||
             (report->connects() && migration.source->status->reachable)) {
    // A plain cut, or a silent source, is already listed as a pause.
    add(api::Concern::moves_stuck, ": " + report->obstacle());
  }
}

// It lasts until the guest, or the rest of its group, has left that rack.
void add_narrowed_spread(const Model& model, const Vm& vm, api::CellStatus& status) {
  const Host& home = vm.host();
  if (vm.intent->gathered_in != home.rack() || !vm.status->is_alive()) return;
  const std::vector<const Vm*> fellows = fellows_in(model, vm, home.rack());
  if (fellows.empty()) return;
  add_concern(status, api::Concern::spread_narrowed, vm.name(),
              fmt::format("{} had to join {}, of its group {}, in rack {}", vm.name(),
                          fellows[0]->name(), group_of(*vm.spec), home.rack()));
}

}  // namespace

api::CellStatus status_of(const Model& model) {
  api::CellStatus status;
  status.set_id(model.leadership.cell.value);
  status.set_term(model.leadership.term.value);
  status.set_ready(model.cell->ready);
  write_counts(model.totals->hosts, *status.mutable_hosts());
  write_counts(model.totals->vms, *status.mutable_vms());
  write_counts(model.totals->migrations, *status.mutable_migrations());
  for (const auto& [id, host] : model.hosts()) add_concerns(host, status);
  for (const Vm* vm : model.totals->troubled) {
    const VmStatus& guest = *vm->status;
    if (guest.state == api::Vm::lost) {
      add_dated_concern(status, api::Concern::guest_lost, vm->name(),
                        vm->name() + ": " + guest.recorded.reason, *vm->lost_at);
    }
    if (!guest.suspicion.empty())  // also while its deletion waits for a silent host
      add_concern(status, api::Concern::guest_presumed_lost, vm->name(), guest.suspicion);
    if (guest.state == api::Vm::conflict)
      add_concern(status, api::Concern::guest_conflict, vm->name(), guest.recorded.reason);
  }
  for (const auto& [id, vm] : model.vms()) {
    if (!vm.intent->gathered_in.empty()) add_narrowed_spread(model, vm, status);
    const bool is_lost = vm.status->state == api::Vm::lost;
    if ((is_lost || vm.status->state == api::Vm::deleting) &&
        status.ended_guests().size() < kMostEndedGuests) {
      (*status.mutable_ended_guests())[vm.spec->vm()] = is_lost;
    }
  }
  for (const Host* host : model.experience->slow_hosts) {
    add_if_slow(model, *host, "receives", host->experience->receives, status);
    add_if_slow(model, *host, "sends", host->experience->sends, status);
  }
  add_outages(model, status);
  add_job_concerns(model, status);
  for (const Migration* migration : model.totals->in_flight) add_concerns(*migration, status);
  for (const std::string& name : model.shared_names()) {
    const Members<Vm>& named = model.vms_by_name().at(name);
    for (const Vm* vm : named) {
      add_concern(status, api::Concern::name_conflict, vm->id,
                  fmt::format("{} guests are called {}", named.size(), name));
    }
  }
  return status;
}

}  // namespace ferry::fleet
