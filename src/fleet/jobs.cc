#include "fleet/jobs.h"

#include <fmt/format.h>

#include "fleet/events.h"
#include "fleet/verdicts.h"
#include "fleet/views.h"

namespace ferry::fleet {
namespace {

using Request = api::JobRequest;

constexpr uint32_t kMigrateAttempts = 5;
constexpr size_t kShunnedHosts = 3;
// How long a job whose guests don't fit waits for room; and the same, while a host may yet return.
constexpr Duration kPatienceForRoom = 5s;
constexpr Duration kPatienceForHosts = 60s;
// How long a job waits for a missing host that has no guest left to move.
constexpr Duration kPatienceForVerdict = 30s;

bool shows_patch(const Request& request, const Host& host, const std::string& level) {
  if (!request.patch_level().empty()) return level == request.patch_level();
  return !level.empty() && !host.record.patch_level().empty() && level != host.record.patch_level();
}

bool is_down(const Host& host) {
  return host.record.phase() == Phase::LATCHING || host.record.phase() == Phase::PATCHING;
}

bool keeps_only_lost_images(const Inventory& inventory, const Host& host) {
  return host.report.guests_size() > 0 &&
         std::ranges::all_of(host.report.guests(), [&](const wire::GuestReport& guest) {
           const Vm* vm = find(inventory.vms, VmId(guest.spec().vm()));
           return is_kept(guest.state()) && vm && vm->record.life() == Life::LOST;
         });
}

// Why a job can end without this host, once it has no guest left to move; empty if it can't.
std::string excuse(const Inventory& inventory, const Job& job, const Host& host) {
  const records::Host& record = host.record;
  if (record.phase() == Phase::FAILED) return "was not patched: " + record.patch_failure();
  if (is_written_off(inventory, job, host)) return "is dead";
  if (record.quarantined()) return "is quarantined";
  if (keeps_only_lost_images(inventory, host)) return "keeps the image of a lost guest";
  const Duration patience =
      host.heard() ? kPatienceForVerdict : inventory.settings.presume_lost_after;
  if (job.is(Request::evacuate) && inventory.silence(host) >= patience) return "is unreachable";
  return "";
}

void advance_evacuated(Inventory& inventory, Host& host) {
  if (host.record.phase() == Phase::DONE || !host.says_safe()) return;
  host.record.set_evacuated(true);
  set_phase(inventory, host, Phase::DONE);
}

void advance_rolled(Inventory& inventory, const Job& job, Host& host, uint32_t& down) {
  const Phase::Phase phase = host.record.phase();
  if (phase >= Phase::DONE || !inventory.reachable(host) || host.record.quarantined()) return;
  const wire::Report& report = host.report;
  const bool safe = host.says_safe();

  if (host.patch_done) {
    // It stays down in the record until it is back, so that a new leader would finish the step.
    if (!host.lift_cordon) set_phase(inventory, host, Phase::DONE);
  } else if (shows_patch(job.request(), host, report.patch_level()) && !report.safe_to_reboot()) {
    if (phase != Phase::WAITING) return_to_service(inventory, host);
    set_phase(inventory, host, Phase::DONE);
  } else if (!job.may_start_moves()) {
    return;
  } else if (phase <= Phase::EMPTYING) {
    const bool empty = report.guests_size() == 0 && host.migrations.empty() && report.cordoned();
    if ((safe || (empty && phase == Phase::EMPTYING)) && below(down, job.record.max_hosts_down())) {
      ++down;
      set_phase(inventory, host, safe ? Phase::PATCHING : Phase::LATCHING);
    }
  } else if (report.guests_size() > 0) {
    // The record is old: the host has been in service since.
    set_phase(inventory, host, Phase::EMPTYING);
  } else if (safe && phase == Phase::LATCHING) {
    set_phase(inventory, host, Phase::PATCHING);
  } else if (safe && !std::exchange(host.patch_asked, true)) {
    inventory.outbox.patches.push_back({host.id(), Incarnation(report.incarnation()), job.id()});
  }
}

// A store that forgot some hosts can't say whether a rack has more, which are silent just now. A
// hosts file can.
bool may_lack_hosts(const Inventory& inventory, const Job& job) {
  const auto is_host = [&](const std::string& name) {
    return inventory.hosts.contains(HostId(name));
  };
  return inventory.store_forgot && !inventory.hosts_are_listed &&
         !std::ranges::all_of(job.request().hosts(), is_host) &&
         inventory.now - inventory.reign.start < kPatienceForHosts;
}

void finish(Inventory& inventory, Job& job, api::Job::State state, const std::string& reason) {
  api::Job view = view_of(inventory, job, Query());
  view.set_ended_at(inventory.unix_time());
  view.set_bytes_per_s(0);
  view.set_time_left_s(0);
  if (state != api::Job::failed) view.clear_waiting();
  constexpr int kWaitingKept = 1000;
  if (view.waiting_size() > kWaitingKept) {
    view.mutable_waiting()->DeleteSubrange(kWaitingKept, view.waiting_size() - kWaitingKept);
  }

  for (auto& [id, host] : inventory.hosts) {
    if (host.record.job() != view.id() || host.record.phase() >= Phase::DONE) continue;
    const bool stays_empty = job.is(Request::evacuate) && state != api::Job::cancelled;
    if (stays_empty) {
      host.record.set_evacuated(true);
      inventory.save(host);
    } else if (host.record.phase() != Phase::WAITING && host.record.phase() != Phase::PATCHING &&
               !host.report.safe_to_reboot()) {
      // A host that was called safe may be about to lose power, so only an operator reopens it.
      return_to_service(inventory, host);
    }
  }
  *job.record.mutable_view() = std::move(view);
  set_state(inventory, job, state, reason);
}

bool has_flights(Inventory& inventory, const Job& job) {
  bool any = false;
  for (Migration* migration : Members(inventory.in_flight)) {
    if (inventory.job_of(*migration) != &job) continue;
    if (job.state() == api::Job::running) return true;
    if (job.state() == api::Job::cancelling && !migration->committed()) {
      abort_migration(inventory, *migration, "its job was cancelled");
    } else if (migration->ours() && !migration->released) {
      abort_migration(inventory, *migration, "its job was paused");
    }
    any |= !migration->ended();
  }
  return any;
}

bool has_waited_for_room(const Inventory& inventory, Job& job, bool stuck) {
  if (!stuck) {
    job.stuck_since.reset();
    return false;
  }
  if (!job.stuck_since) job.stuck_since = inventory.now;
  const bool all_here =
      inventory.census_done && std::ranges::all_of(inventory.hosts, [&](auto& entry) {
        return inventory.reachable(entry.second);
      });
  return inventory.now - *job.stuck_since >= (all_here ? kPatienceForRoom : kPatienceForHosts);
}

}  // namespace

bool covers(const Request& request, const Host& host) {
  return std::ranges::any_of(request.hosts(), [&](const std::string& name) {
    return name == "all" || name == host.record.name() || name == host.record.rack();
  });
}

Phase::Phase first_phase(const Request& request, const Host& host) {
  if (request.kind() == Request::evacuate) return Phase::EMPTYING;
  const bool patched =
      !request.patch_level().empty() && host.report.patch_level() == request.patch_level();
  return patched ? Phase::DONE : Phase::WAITING;
}

void join_covering_job(Inventory& inventory, Host& host) {
  if (inventory.job_of(host)) return;
  for (const auto& [id, job] : inventory.jobs) {
    if (!job.active() || !covers(job.request(), host)) continue;
    host.record.set_job(id.value);
    host.record.set_patch_level(host.report.patch_level());
    host.record.clear_patch_failure();
    host.lift_cordon = false;
    return set_phase(inventory, host, first_phase(job.request(), host));
  }
}

bool is_written_off(const Inventory& inventory, const Job& job, const Host& host) {
  if (host.record.declared_dead()) return true;
  if (!host.proven_off || host.record.phase() == Phase::PATCHING) return false;
  return job.is(Request::evacuate) || inventory.silence(host) >= kPatienceForVerdict;
}

bool is_to_be_emptied(const Host& host) { return host.record.phase() <= Phase::LATCHING; }

std::vector<const Vm*> waiting_guests(const Inventory& inventory, const Job& job) {
  std::vector<const Vm*> guests;
  const auto waits = [](const Vm& vm) { return vm.is_alive() && vm.migrations.empty(); };
  if (job.is(Request::migrate)) {
    const Vm* vm = find(inventory.vms, job.record.vm());
    if (vm && waits(*vm) && vm->record.generation() == job.record.generation()) {
      guests.push_back(vm);
    }
    return guests;
  }
  for (const auto& [name, host] : inventory.hosts) {
    if (host.record.job() != job.record.view().id() || !is_to_be_emptied(host)) continue;
    for (const Vm* vm : host.vms) {
      if (waits(*vm)) guests.push_back(vm);
    }
  }
  return guests;
}

void set_phase(Inventory& inventory, Host& host, Phase::Phase phase) {
  host.record.set_phase(phase);
  host.phase_batch = inventory.batch;
  host.patch_asked = host.patch_done = false;
  if (phase == Phase::EMPTYING) host.lift_cordon = false;
  inventory.save(host);
}

void return_to_service(Inventory& inventory, Host& host) {
  if (host.record.cordoned() || host.record.quarantined()) return;
  host.record.set_evacuated(false);
  host.lift_cordon = true;
  host.lift_stamp = inventory.ask(host);
  inventory.save(host);
}

void note_reboot(Inventory& inventory, Host& host, const wire::Report& report) {
  const Job* job = inventory.job_of(host);
  if (job == nullptr || !job->is(Request::rolling) || host.record.phase() != Phase::PATCHING) {
    return;
  }
  const std::string& wanted = job->request().patch_level();
  if (wanted.empty() || report.patch_level() == wanted) {
    set_phase(inventory, host, Phase::DONE);
  } else {
    note_patch(inventory, host, fmt::format("it came back at level '{}'", report.patch_level()));
  }
}

void note_patch(Inventory& inventory, Host& host, const std::string& failure) {
  if (failure.empty()) {
    host.patch_done = inventory.changed = true;
    return return_to_service(inventory, host);
  }
  host.record.set_patch_failure(failure);
  host.record.set_cordoned(true);
  set_phase(inventory, host, Phase::FAILED);
}

void count_move(Inventory& inventory, const Migration& ended) {
  const api::Migration& move = ended.view();
  Job* job = inventory.job_of(ended);
  if (Vm* vm = find(inventory.vms, ended.vm()); vm && move.state() == api::Migration::completed) {
    vm->failed_moves = 0;
    vm->shunned.clear();
    vm->last_failure.clear();
  } else if (vm && ended.ours() && job && job->state() == api::Job::running) {
    vm->retry_at = inventory.now + std::min(vm->failed_moves++, 20u) * 500ms;
    vm->last_failure = move.reason();
    if (inventory.reachable(*ended.source.host)) vm->shunned.push_back(ended.destination.host);
    if (vm->shunned.size() > kShunnedHosts) vm->shunned.erase(vm->shunned.begin());
    ++job->failed_moves;
  }
  if (job == nullptr) return;

  api::Job& view = *job->record.mutable_view();
  view.set_stall_s(view.stall_s() + move.stall_s());
  const Host& destination = *ended.destination.host;
  if (move.state() == api::Migration::completed) {
    view.set_bytes_done(view.bytes_done() + move.bytes_total());
    // A guest that must move again has not moved yet.
    if (inventory.job_of(destination) != job || !is_to_be_emptied(destination)) {
      view.mutable_vms()->set_moved(view.vms().moved() + 1);
    }
  }
  inventory.save(*job);
}

void count_loss(Inventory& inventory, Vm& vm) {
  if (vm.record.life() != Life::ALIVE) return;
  for (auto& [id, job] : inventory.jobs) {
    if (!job.active()) continue;
    const Host& host = *vm.host;
    const bool waiting = job.is(Request::migrate)
                             ? job.record.vm() == vm.id().value
                             : inventory.job_of(host) == &job && is_to_be_emptied(host);
    const bool moving = std::ranges::any_of(vm.migrations, [&](const MigrationId& migration) {
      return inventory.job_of(inventory.migrations.at(migration)) == &job;
    });
    if (!waiting && !moving) continue;
    api::Job::Vms& counts = *job.record.mutable_view()->mutable_vms();
    counts.set_lost(counts.lost() + 1);
    vm.record.add_counted_lost_by(id.value);
    inventory.save(job);
  }
}

void uncount_move(Inventory& inventory, const Migration& reopened) {
  Job* job = inventory.job_of(reopened);
  if (job == nullptr) return;
  api::Job& view = *job->record.mutable_view();
  view.set_stall_s(std::max(0.0, view.stall_s() - reopened.view().stall_s()));
  inventory.save(*job);
}

void uncount_loss(Inventory& inventory, Vm& vm) {
  for (const std::string& id : vm.record.counted_lost_by()) {
    Job* job = find(inventory.jobs, JobId(id));
    if (job == nullptr || !job->active()) continue;
    api::Job::Vms& counts = *job->record.mutable_view()->mutable_vms();
    counts.set_lost(std::max(counts.lost(), 1u) - 1);
    inventory.save(*job);
  }
  vm.record.clear_counted_lost_by();
}

void set_state(Inventory& inventory, Job& job, api::Job::State state, const std::string& reason) {
  job.record.mutable_view()->set_state(state);
  job.record.mutable_view()->set_reason(reason);
  inventory.save(job);
  announce(inventory, job);
}

void advance(Inventory& inventory, Job& job) {
  std::vector<Host*> hosts;
  uint32_t down = 0;
  bool patch_failed = false;
  for (auto& [id, host] : inventory.hosts) {
    if (host.record.job() != job.record.view().id()) continue;
    hosts.push_back(&host);
    down += is_down(host) && !is_written_off(inventory, job, host);
    patch_failed |= host.record.phase() == Phase::FAILED;
  }
  // A patch that broke one host would break the next.
  if (patch_failed && job.state() != api::Job::cancelling) {
    set_state(inventory, job, api::Job::cancelling, "a patch failed");
  }

  std::vector<std::string> excuses;
  bool hosts_finished = true;
  for (Host* host : hosts) {
    job.is(Request::rolling) ? advance_rolled(inventory, job, *host, down)
                             : advance_evacuated(inventory, *host);
    if (host->record.phase() == Phase::DONE) continue;
    const std::string why = excuse(inventory, job, *host);
    hosts_finished &= !why.empty();
    if (!why.empty()) excuses.push_back(host->record.name() + " " + why);
  }
  const bool flying = has_flights(inventory, job);
  if (flying || job.state() == api::Job::paused) return job.stuck_since.reset();

  const std::string remarks = fmt::format("{}", fmt::join(excuses, "; "));
  if (job.state() == api::Job::cancelling) {
    return finish(inventory, job, patch_failed ? api::Job::failed : api::Job::cancelled, remarks);
  }
  const std::vector<const Vm*> waiting = waiting_guests(inventory, job);
  if (waiting.empty() && hosts_finished) {
    if (may_lack_hosts(inventory, job)) return;
    return finish(inventory, job, api::Job::completed, remarks);
  }
  if (job.is(Request::migrate) && job.failed_moves >= kMigrateAttempts) {
    return finish(inventory, job, api::Job::failed, waiting.front()->last_failure);
  }
  const bool stuck =
      !waiting.empty() && down == 0 &&
      std::ranges::all_of(waiting, [](const Vm* vm) { return cannot_fit(vm->wait); });
  if (has_waited_for_room(inventory, job, stuck)) {
    const Vm& first = *waiting.front();
    const std::string example =
        first.misfit.empty() ? "" : fmt::format(", such as {} ({})", first.label(), first.misfit);
    finish(inventory, job, api::Job::failed,
           fmt::format("{} of its guests fit nowhere{}", waiting.size(), example));
  }
}

}  // namespace ferry::fleet
