#include "core/fleet/testing/invariants.h"

#include "base/check.h"
#include "core/fleet/status/judge.h"

namespace ferry::fleet {
namespace {

template <typename State>
void check_counts(std::map<State, uint32_t> kept, const std::map<State, uint32_t>& counted) {
  std::erase_if(kept, [](const auto& entry) { return entry.second == 0; });
  FERRY_CHECK(kept == counted);
}

void check_guests(const Model& model) {
  std::map<api::Vm::State, uint32_t> counts;
  for (const auto& [id, vm] : model.vms()) {
    // Every status is up to date: judging it again changes nothing.
    const Judge::Verdict verdict = Judge(model).status_of(vm);
    FERRY_CHECK(verdict.vm == *vm.status);
    for (const auto& [migration, status] : verdict.migrations) {
      FERRY_CHECK(status == *migration->status && *migration->vm == &vm);
      FERRY_CHECK(status.state != api::Migration::lost || vm.status->recorded.life != Life::ALIVE);
    }
    FERRY_CHECK(vm.host().vms->find(id) == &vm);
    FERRY_CHECK(model.vms_by_name().at(vm.name()).find(id) == &vm);
    FERRY_CHECK(vm.status->state != api::Vm::lost || !vm.status->runs_whole);
    ++counts[*vm.status->state];
  }
  check_counts(model.totals->vms, counts);
}

void check_migrations(const Model& model) {
  std::map<api::Migration::State, uint32_t> counts;
  for (const auto& [id, migration] : model.migrations()) {
    const MigrationStatus& status = *migration.status;
    FERRY_CHECK(status.listed && (status.ended() || *migration.vm != nullptr));
    const Migration* if_in_flight = status.ended() ? nullptr : &migration;
    FERRY_CHECK(model.totals->in_flight.find(id) == if_in_flight);
    FERRY_CHECK(migration.source->migrations->find(id) == if_in_flight);
    FERRY_CHECK(migration.destination->migrations->find(id) == if_in_flight);
    ++counts[status.shown_state()];
  }
  check_counts(model.totals->migrations, counts);
  FERRY_CHECK(model.totals->in_flight.size() + model.totals->history.size() ==
              model.migrations().size());
}

void check_hosts(const Model& model) {
  std::map<api::HostState, uint32_t> counts;
  size_t guests = 0;
  for (const auto& [id, host] : model.hosts()) {
    const HostStatus& status = *host.status;
    FERRY_CHECK(status == Judge(model).status_of(host));
    FERRY_CHECK(!status.job || status.job->status->hosts.find(id) == &host);
    FERRY_CHECK(!status.safe_to_reboot || !status.takes_guests);
    guests += host.vms->size();
    if (!status.retired) ++counts[*status.state];
  }
  check_counts(model.totals->hosts, counts);
  FERRY_CHECK(guests == model.vms().size());

  for (const auto& [id, job] : model.jobs()) {
    uint32_t done = 0, waiting = 0;
    for (const Host* host : job.status->hosts) {
      FERRY_CHECK(host->status->job == &job);
      done += host->status->done;
      waiting += host->status->waiting_guests;
    }
    FERRY_CHECK(done == job.status->hosts_done && waiting == job.status->waiting_guests);
  }
}

}  // namespace

void check_invariants(const Model& model) {
  check_guests(model);
  check_migrations(model);
  check_hosts(model);
}

}  // namespace ferry::fleet
