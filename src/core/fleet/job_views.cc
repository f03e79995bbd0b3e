#include "core/fleet/job_views.h"

#include <fmt/format.h>

#include <cmath>

#include "core/fleet/concerns.h"

namespace ferry::fleet {
namespace {

using api::Concern;

constexpr uint32_t kAbortsWorthAttention = 3;
// A failed job needs attention for this long, or until another is submitted.
constexpr double kFailedJobShownS = 24 * 3600;

bool is_stuck(const Model& model, const Job& job) {
  return job.state() != api::Job::paused && job.watch.progress_at &&
         model.awake() - *job.watch.progress_at >= model.settings.stuck_job;
}

// The mean time of the patches that have ended. Until one has, the longest under way is a lower
// bound.
double usual_patch_s(const Model& model, const Job& job) {
  if (job.record->patches() > 0) return job.record->patching_s() / job.record->patches();
  Duration longest{};
  for (const Host* host : job.status->hosts) {
    if (host->phase() != Phase::PATCHING) continue;
    const Time since = std::max(host->intent->phase_since, model.leadership.start);
    longest = std::max(longest, model.awake() - since);
  }
  return to_seconds(longest);
}

// What a roll has yet to do in this cell.
struct Backlog {
  double hosts = 0;
  double patches_s = 0;     // all of them, end to end
  double last_patch_s = 0;  // the one with the most time to go
  double most_bytes_on_a_host = 0;
  double link_bytes_per_s = 0;  // the fastest that a host declares
};

Backlog backlog_of(const Model& model, const Job& job, double patch_s) {
  Backlog backlog;
  for (const Host* host : job.status->hosts) {
    if (host->phase() > Phase::PATCHING) continue;
    const Time since = std::max(host->intent->phase_since, model.leadership.start);
    const double spent_s = host->phase() == Phase::PATCHING ? to_seconds(model.awake() - since) : 0;
    double bytes = to_bytes(host->status->waiting_pages);
    for (const Migration* move : *host->migrations) {
      if (move->source != host) continue;
      const api::Migration& figures = move->progress->figures;
      const double total = figures.bytes_total();
      bytes += total > 0 ? total - figures.bytes_done() : to_bytes(move->spec.vm().pages());
    }
    ++backlog.hosts;
    backlog.patches_s += std::max(0.0, patch_s - spent_s);
    backlog.last_patch_s = std::max(backlog.last_patch_s, patch_s - spent_s);
    backlog.most_bytes_on_a_host = std::max(backlog.most_bytes_on_a_host, bytes);
    backlog.link_bytes_per_s =
        std::max(backlog.link_bytes_per_s, host->report->link_mbit() * 1e6 / 8);
  }
  return backlog;
}

// Returns 0 if there is nothing to go by yet.
double time_left_of_roll_s(const Model& model, const Job& job, const api::Job& view) {
  const double patch_s = usual_patch_s(model, job);
  const Backlog backlog = backlog_of(model, job, patch_s);
  const double bytes_left = view.bytes_total() - view.bytes_done();
  if (bytes_left > 0 && view.bytes_done() == 0) return 0;
  const bool at_link_speed = !job.request().fill() && job.request().bandwidth_mbit() == 0;
  const double flow = model.peaks->flow > 0 ? model.peaks->flow : backlog.link_bytes_per_s;
  const double fullest_s = flow > 0 ? backlog.most_bytes_on_a_host / flow : 0;

  // Until a roll has widened, its pace is far below what it will reach, so count waves instead.
  const double width = full_width(job);
  if (job.request().canary_hosts() > 0 && job.status->hosts_done < 2 * width) {
    const double waves =
        backlog.hosts / width + waves_lost_to_widening(job.status->hosts_done, width);
    return std::max(waves, 1.0) * (fullest_s + patch_s) + view.canary().soak_left_s();
  }

  // The moves keep the pace that they have had so far, but the end is slower, as fewer hosts are
  // left to send. Graham's bound for list scheduling limits that tail by the fullest host's own
  // time, and half of the bound is expected.
  const double working_s = job.record->working_s() + to_seconds(job.watch.unrecorded_work);
  double moves_s = bytes_left > 0 ? bytes_left / view.bytes_done() * working_s : 0;
  if (at_link_speed && moves_s > 0 && flow > 0) {
    const double senders = std::max(bytes_left / moves_s / flow, 1.0);
    moves_s = std::max(moves_s + fullest_s * (1 - 1 / senders) / 2, fullest_s);
  }
  // The last patch follows the last move. A ceiling on hosts down may make the patches the slower
  // part.
  const uint32_t at_once = job.record->max_hosts_down();
  return std::max(moves_s + backlog.last_patch_s, at_once > 0 ? backlog.patches_s / at_once : 0) +
         view.canary().soak_left_s();
}

}  // namespace

std::vector<std::string> unresolved_failures(const Job& job) {
  std::vector<std::string> failures;
  for (const Host* host : job.status->hosts) {
    const records::Host& record = host->intent->record;
    if (host->phase() != Phase::FAILED || record.skipped()) continue;
    failures.push_back(host->name() + ": " + record.patch_failure());
  }
  return failures;
}

double full_width(const Job& job) {
  if (job.request().canary_hosts() == 0) return 1;
  double width = 0;
  for (const Host* host : job.status->hosts) {
    const double pages = host->status->recorded.memory_pages;
    if (pages > 0) width += std::max(0.0, 1 - host->status->used_pages / pages);
  }
  const uint32_t ceiling = job.record->max_hosts_down();
  return std::max(1.0, ceiling > 0 ? std::min<double>(width, ceiling) : width);
}

std::string why_not_resumable(const Model& model, const Job& job) {
  const std::vector<std::string> failures = unresolved_failures(job);
  const std::string why = why_halt(job.request(), {.failed_hosts = failures}, model.unix_time());
  if (why.empty()) return "";
  return why + (failures.size() > job.request().max_failed_patches()
                    ? "; retry or skip each of them first"
                    : "; give it a later end first");
}

void add_outlook(const Model& model, const Job& job, api::Job& view) {
  for (const Host* host : job.status->hosts) {
    const records::Host& record = host->intent->record;
    if (record.canary() && host->phase() != Phase::FAILED) {
      view.mutable_canary()->add_hosts(host->name());
    }
    if (host->phase() != Phase::FAILED) continue;
    api::Job::Failure& failure = *view.add_failures();
    failure.set_host(host->name());
    failure.set_reason(record.patch_failure().empty() ? "an operator skipped it"
                                                      : record.patch_failure());
    failure.set_skipped(record.skipped());
  }
  if (view.has_canary() && view.canary().state() != api::Canary::passed) {
    const Duration left = job.watch.canaries.soak_left(job.request(), model.awake());
    view.mutable_canary()->set_soak_left_s(std::ceil(to_seconds(left)));
  }
  view.set_stuck(is_stuck(model, job));
  if (job.state() == api::Job::paused) view.set_resume_after(why_not_resumable(model, job));
  if (job.state() == api::Job::running) {
    view.set_reason(why_too_early(job.request(), model.unix_time()));
  }

  // A job that is paused, stuck or waiting shows no time left.
  if (job.state() == api::Job::paused || view.stuck() || job.watch.too_early) return;
  if (job.is(api::JobRequest::rolling)) {
    view.set_time_left_s(time_left_of_roll_s(model, job, view));
  } else if (view.bytes_per_s() > 0) {
    view.set_time_left_s((view.bytes_total() - view.bytes_done()) / view.bytes_per_s());
  }
}

void add_job_concerns(const Model& model, api::CellStatus& status) {
  double latest_submission = 0;
  for (const auto& [id, job] : model.jobs()) {
    latest_submission = std::max(latest_submission, job.record->view().created_at());
  }
  for (const auto& [id, job] : model.jobs()) {
    const api::Job& view = job.record->view();
    if (job.state() == api::Job::paused) {
      add_concern(status, view.halted() ? Concern::job_halted : Concern::job_paused, id,
                  view.reason());
    } else if (job.state() == api::Job::failed && view.ended_at() >= latest_submission &&
               model.unix_time() - view.ended_at() < kFailedJobShownS) {
      add_concern(status, Concern::job_failed, id, view.reason());
    } else if (job.active() && is_stuck(model, job)) {
      add_concern(status, Concern::job_stuck, id,
                  fmt::format("nothing has moved or been patched for {:.0f} s",
                              to_seconds(model.awake() - *job.watch.progress_at)));
    }
    for (const Host* host : job.status->hosts) {
      if (!job.active() || host->phase() > Phase::LATCHING) continue;
      for (const Vm* vm : *host->vms) {
        if (vm->attempts->failed < kAbortsWorthAttention || !vm->status->is_alive()) continue;
        add_concern(status, Concern::moves_keep_failing, vm->id,
                    fmt::format("{} moves of {} failed, the last because {}", vm->attempts->failed,
                                vm->name(), vm->attempts->last_failure));
      }
    }
  }
  for (const auto& [id, host] : model.hosts()) {
    const records::Host& record = host.intent->record;
    if (host.status->out_for_failure) {
      add_concern(status, Concern::host_failed, id, id + ": " + record.patch_failure());
    } else if (record.barred() && record.cordoned()) {
      add_concern(status, Concern::host_barred, id, id + ": " + record.cordon_reason());
    }
  }
}

}  // namespace ferry::fleet
