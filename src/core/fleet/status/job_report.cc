#include "core/fleet/status/job_report.h"

#include <algorithm>

#include "core/fleet/status/stall.h"

namespace ferry::fleet {
namespace {

constexpr size_t kJobsKept = 8;  // for each guest

bool has_arrived(const MigrationStatus& status) {
  return status.state == api::Migration::completed;
}

const char* result_of(const Attempt& attempt) {
  switch (attempt.stage) {
    case Attempt::kWaiting:
      return "waiting";
    case Attempt::kEmptying:
    case Attempt::kLatching:
      return "emptying";
    case Attempt::kEmptied:
      return "emptied";
    case Attempt::kPatching:
    case Attempt::kChecking:
      return "patching";
    case Attempt::kFailed:
      return attempt.visit.is_skipped ? "skipped" : "failed";
    default:
      return "patched";
  }
}

}  // namespace

void count_move(std::vector<api::VmInJob>& in_jobs, const Job& job, const Migration& migration,
                const MigrationStatus& before) {
  auto entry = std::ranges::find(in_jobs, job.id, &api::VmInJob::job);
  if (entry == in_jobs.end()) {
    if (before.ended()) return;  // its first end was not counted here
    if (in_jobs.size() >= kJobsKept) in_jobs.erase(in_jobs.begin());
    entry = in_jobs.emplace(in_jobs.end());
    entry->set_job(std::string(job.id));
    entry->set_from(migration.spec.source());
  }
  const auto count = [&](const MigrationStatus& status, int sign) {
    if (!status.ended()) return;
    const auto add = [&](int64_t sum) { return std::max<int64_t>(sum + sign, 0); };
    if (has_arrived(status)) entry->set_moves(add(entry->moves()));
    if (!has_arrived(status)) entry->set_failed_moves(add(entry->failed_moves()));
    entry->set_stall_s(std::max(0.0, entry->stall_s() + sign * status.stall_s));
  };
  const MigrationStatus& status = *migration.status;
  count(before, -1);
  count(status, +1);
  entry->set_unmeasured_stall_s(with_change(entry->unmeasured_stall_s(), before, status));
  if (!status.ended() || status.state == before.state) return;
  entry->set_ended_at(status.ended_at);
  if (has_arrived(status)) entry->set_to(migration.spec.destination());
}

const api::VmInJob* in_job(const Vm& vm, std::string_view job) {
  const auto entry = std::ranges::find(*vm.in_jobs, job, &api::VmInJob::job);
  return entry == vm.in_jobs->end() ? nullptr : &*entry;
}

api::HostInJob in_job(const Host& host) {
  const Attempt& attempt = host.attempt();
  api::HostInJob view;
  view.set_result(result_of(attempt));
  const Attempt::ForReport& notes = attempt.for_report;
  view.set_level_before(attempt.first_level.empty() ? notes.level.value_or("")
                                                    : attempt.first_level);
  view.set_was_canary(attempt.is_canary || notes.was_canary);
  const std::string& failure = attempt.visit.failure.reason;
  if (attempt.stage == Attempt::kFailed) {
    view.set_failure(failure.empty() ? notes.pardoned_failure : failure);
  }
  return view;
}

}  // namespace ferry::fleet
