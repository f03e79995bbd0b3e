#include "core/fleet/jobs/put_off.h"

#include <fmt/format.h>

#include "base/text.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/rack_outages.h"
#include "core/fleet/jobs/unmovable.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

// A command may fail once or twice for reasons of its own.
constexpr uint32_t kVetoesInARow = 3;
// The wait doubles each time that the host is put off.
constexpr Duration kFirstWait = 5s;
constexpr Duration kLongestWait = 5min;
constexpr Duration kTimeToWake = 60s;

// The command has refused it again in this turn of its host, and has not relented since.
bool is_vetoed(const Host& host, const Vm& vm) {
  const Host::Watch::Vetoes* vetoes = find(host.watch.vetoes, vm.id);
  const auto is_approved = [](const Migration* move) { return !move->intent->awaits_approval; };
  return vetoes && vetoes->count >= kVetoesInARow && vetoes->last >= host.visit().since &&
         std::ranges::none_of(*vm.migrations, is_approved);
}

bool waits_for_its_guest(const Model& model, const Host& host) {
  return host.phase() == Phase::WAITING &&
         (host.watch.put_off_until > model.awake() || host.watch.only_hung_guests_since);
}

bool hangs(const Vm* vm) {
  return vm->status->is_alive() &&
         condition_of(*vm).trouble() == wire::GuestCondition::UNRESPONSIVE;
}

}  // namespace

bool is_put_off(const Model& model, const Job& job, const Host& host) {
  return waits_for_its_guest(model, host) ||
         (host.phase() == Phase::WAITING &&
          (job.watch.racks_set_aside.contains(host.rack()) || waits_for_outages(job, host)));
}

void count_veto(const Model& model, const EndedMove& move) {
  Table<Host::Watch::Vetoes>& vetoes = move.source->watch.vetoes;
  if (move.failure && move.failure->cause == wire::APPROVAL_REFUSED) {
    ++vetoes[move.vm].count;
    vetoes[move.vm].last = model.awake();
  } else {
    vetoes.erase(move.vm);
  }
}

// Its other guests leave first, so that only the vetoed ones are left for its next turn.
bool step_back_if_vetoed(Model& model, const Host& host) {
  Host::Watch& watch = host.watch;
  if (host.phase() != Phase::EMPTYING || watch.vetoes.empty()) return false;
  bool any = false;
  for (const Vm* vm : *host.vms) {
    if (!vm->status->is_alive()) continue;
    if (!is_vetoed(host, *vm)) return false;
    any = true;
  }
  if (!any) return false;
  watch.put_off_for = std::clamp(2 * watch.put_off_for, kFirstWait, kLongestWait);
  watch.put_off_until = model.awake() + watch.put_off_for;
  give_back(model, host);
  return true;
}

bool step_back_if_guests_hang(Model& model, const Host& host) {
  std::optional<Time>& since = host.watch.only_hung_guests_since;
  const auto may_leave = [&](const Vm* vm) {
    return vm->status->is_alive() && !hangs(vm) && !is_vetoed(host, *vm);
  };
  const bool is_emptying = host.phase() == Phase::EMPTYING;
  if (!host.status->has_disobedient_guest || std::ranges::none_of(*host.vms, hangs) ||
      (is_emptying && std::ranges::any_of(*host.vms, may_leave))) {
    since.reset();
    return false;
  }
  if (!is_emptying) return false;
  if (!since) since = model.awake();
  if (model.awake() - *since < kTimeToWake) return false;
  for (const Migration* move : *host.migrations) {
    if (!move->status->committed && model.job_of(*move) == host.status->job) {
      withdraw_migration(model, *move, "its guest does not answer");
    }
  }
  give_back(model, host);
  return true;
}

std::string describe_put_off(const Model& model, const Job& job) {
  std::vector<std::string> vetoed;
  std::vector<std::string> hung;
  for (const Host* host : job.status->hosts) {
    if (!waits_for_its_guest(model, *host)) continue;
    if (!host->watch.vetoes.empty()) vetoed.push_back(host->name());
    if (host->watch.only_hung_guests_since) hung.push_back(host->name());
  }
  std::set<std::string> racks = job.watch.racks_set_aside;
  racks.insert(job.watch.silent_racks.begin(), job.watch.silent_racks.end());
  for (const auto& [witness, waits] : job.watch.witnesses) {
    if (waits) racks.insert(witness->rack());
  }
  std::vector<std::string> parts{describe_awaited_guests(model, job)};
  if (!vetoed.empty()) {
    parts.push_back(fmt::format("it has put off {}, where the before-move command refuses a guest",
                                some_of(vetoed)));
  }
  if (!hung.empty()) {
    parts.push_back(fmt::format("it has put off {}, where a guest is unresponsive", some_of(hung)));
  }
  if (!racks.empty()) {
    parts.push_back(fmt::format("it waits out an outage of rack {} that hit unpatched hosts too",
                                some_of({racks.begin(), racks.end()})));
  }
  if (!job.watch.spared_racks.empty()) {
    parts.emplace_back(
        "it gives its patch to no other rack while several that have it have outages");
  }
  return sentences(parts);
}

}  // namespace ferry::fleet
