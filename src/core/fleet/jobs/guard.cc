#include "core/fleet/jobs/guard.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "core/fleet/dispatch/look_ahead.h"
#include "core/fleet/jobs/canaries.h"
#include "core/fleet/jobs/doubts.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/notices.h"
#include "core/fleet/jobs/older_leaders.h"
#include "core/fleet/jobs/patching.h"
#include "core/fleet/jobs/places.h"
#include "core/fleet/jobs/prospects.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/soak.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/jobs/turns.h"
#include "core/fleet/model/hosts_down.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/judge.h"

namespace ferry::fleet {
namespace {

using Canary = api::Canary;

// Each host that was proven without a mishap lets this many be unproven.
constexpr uint32_t kGrowth = 2;
// A roll aims to be done when this much of its window has passed.
constexpr double kWindowToUse = 0.75;

uint32_t less(uint32_t a, uint32_t b) { return a - std::min(a, b); }

// A part is through as soon as its last host is patched. A leader of 0.4 tells of no single kind,
// and if it has given up on some of its guests, its canary may wait for them for ever.
bool has_canary_to_soak(const api::Job& part, const std::string& hardware) {
  if (part.canary().has_places())
    return part.ended_at() == 0 && places_of(part, hardware).has_one();
  const Canary::State state = part.canary().state();
  return part.ended_at() == 0 &&
         (state == Canary::soaking || (state == Canary::loading && part.vms().waiting() == 0));
}

void hold(Model& model, const Job& job, const std::string& doubt, bool is_from_outside = false) {
  if (doubt != job.record->view().held()) model.edit(job).mutable_view()->set_held(doubt);
  sign_hold(model, job);
  std::string others;
  for (const auto& [cell, part] : job.watch.other_parts) {
    if (others.empty() && !part.held().empty()) others = "in cell " + cell + ", " + part.held();
  }
  is_from_outside |= doubt.empty() && others.empty();
  if (others.empty()) others = doubt_of_other_rolls(model, job);
  if (!needs_news(model, job)) job.watch.other_rolls_doubt.clear();  // the other cells are gone
  if (others.empty()) others = job.watch.other_rolls_doubt;
  const std::string& last_heard = job.record->view().held_by_others();
  if (others.empty() && !job.watch.news_at && needs_news(model, job)) others = last_heard;
  if (others != last_heard) model.edit(job).mutable_view()->set_held_by_others(others);
  const std::string& why = doubt.empty() ? others : doubt;
  if (std::exchange(job.watch.is_held, !why.empty()) != job.watch.is_held) {
    const std::string news = why.empty() ? "is no longer held" : "is held, as " + why;
    model.announce("job", why.empty() ? "released" : "held", fmt::format("{} {}", job.id, news))
        .set_job(std::string(job.id));
    for (const Migration* move : model.totals->in_flight) model.recheck_orders(*move->source);
  }
  const bool lacks_news = job.is(api::JobRequest::rolling) && !has_news(model, job);
  job.watch.hold = why.empty() && lacks_news ? "another cell has not been heard" : why;
  if (!why.empty() && !job.request().patch_level().empty()) {
    model.suspect_levels.insert(job.request().patch_level());
  }
  limit_hold_from_outside(model, job, is_from_outside ? why : "");
}

// Such a command may veto a move, or attach its guest's disks.
std::string why_it_cannot_move(const Model& model, const Job& job) {
  if (model.settings.lacking_move_command.empty() || job.record->view().part_is_through())
    return "";
  return fmt::format("the leader of cell {} has no --{}, which another controller has",
                     model.leadership.cell.value, model.settings.lacking_move_command);
}

// A roll's hosts of one kind of hardware, in this cell.
struct Tally {
  uint32_t waiting = 0;
  uint32_t emptying = 0;
  bool sends_guests = false;  // one of those still has some
  uint32_t unproven = 0;
  uint32_t in_doubt = 0;       // of the others, those that may be a forgotten roll's canary
  bool repatches_one = false;  // a host that has had the untried patch is about to get it again
  uint32_t proven = 0;
  uint32_t spotless = 0;                  // of those, the ones that had no mishap
  uint32_t set_aside = 0;                 // of the unproven ones
  std::set<std::string> racks_set_aside;  // of those
  bool has_carried_guests = false;
  Canary::State state = Canary::patching;  // of those that are unproven
};

bool awaits_notice(const Model& model, const Job& job, const Host& host) {
  const auto is_owed = [&](const Vm* vm) { return is_under_notice(model, job, *vm); };
  return host.phase() == Phase::WAITING && model.unix_time() < job.notices_end_at &&
         std::ranges::any_of(*host.vms, is_owed);
}

std::map<std::string, Tally> tally_hosts(const Model& model, const Job& job) {
  std::map<std::string, Tally> tallies;
  for (const Host* host : job.status->hosts) {
    const HostStatus& status = *host->status;
    Tally& tally = tallies[hardware_of(*host)];
    const bool is_left_out =
        status.recorded.quarantined || status.keeps_only_lost_images ||
        (host->report->guests().empty() && Judge(model).find_lasting_doubt(*host));
    if (host->phase() == Phase::FAILED || is_written_off(model, job, *host) ||
        (is_left_out && !is_unproven(*host))) {
      // The next step fails such a host (health.cc).
      tally.in_doubt += !is_left_out && has_limit(job) && may_be_forgotten_canary(model, *host);
      continue;
    }
    // A host that falls silent before its patch does not hold up the others.
    const bool can_go = status.reachable && status.blocker.empty() &&
                        !is_put_off(model, job, *host) && !awaits_notice(model, job, *host);
    tally.waiting += host->phase() == Phase::WAITING && can_go;
    tally.emptying += host->phase() == Phase::EMPTYING && can_go;
    tally.sends_guests |= host->phase() == Phase::EMPTYING && can_go && !host->vms->empty();
    // An earlier roll's canary becomes this one's as soon as it is heard.
    const bool is_unheard_canary = host->phase() == Phase::WAITING && !status.reachable &&
                                   shows_level(job.request(), *host) && has_untried_patch(*host);
    const bool counts = is_unproven(*host) || is_unheard_canary ||
                        may_be_down_unrecorded(model, job, *host) ||
                        is_down_for_forgotten_roll(job, *host);
    tally.unproven += counts;
    tally.in_doubt += !counts && may_be_forgotten_canary(model, *host);
    const std::string& level = job.request().patch_level();
    const bool is_in_forgotten_patch =
        host->report->stays_closed() && !host->holds().has(Hold::kFailure);
    tally.repatches_one |= host->phase() == Phase::EMPTYING && is_in_forgotten_patch &&
                           !level.empty() && host->intent->untried_level == level;
    if (is_unproven(*host) && host->findings().is_set_aside) {
      ++tally.set_aside;
      tally.racks_set_aside.insert(host->rack());
    }
    const bool is_proven = host->attempt().is_proven();
    tally.proven += is_proven;
    const Attempt::Findings& findings = host->findings();
    tally.spotless += is_proven && !findings.had_mishap && !findings.fell_silent_alone &&
                      !is_speed_hidden(job, *host);
    tally.has_carried_guests |= host->attempt().stage == Attempt::kProven;
    if (host->is_soaking() && (!host->findings().is_set_aside || tally.unproven == 1)) {
      tally.state = canary_state_of(*host);
    }
  }
  return tallies;
}

// Each kind of hardware is tried in one cell at a time, in the order of the job's cells. A cell
// loses its turn while none of its hosts can be patched, and gets it back only once the later cell
// says that it waits.
bool is_tried_in_other_cell(const Model& model, const Job& job, const std::string& hardware) {
  bool is_earlier = true;
  for (const std::string& cell : job.record->view().cells()) {
    is_earlier &= cell != model.leadership.cell.value;
    const api::Job* part = find(job.watch.other_parts, cell);
    if (part == nullptr && is_earlier) return true;
    if (part == nullptr || (has_had_its_turn(*part) && !has_canary_to_soak(*part, hardware)))
      continue;
    const bool waits =
        part->canary().state() == Canary::waiting || places_of(*part, hardware).awaits_canary();
    const bool has_turn = is_earlier || places_of(*part, hardware).has_one() ||
                          (!waits && part->after_cell().empty());
    if (has_turn && std::ranges::count(part->canary().trying(), hardware) > 0) return true;
  }
  return false;
}

void mark_untried_patches(Model& model, const Job& job) {
  const std::string& level = job.request().patch_level();
  for (const auto& [name, host] : model.hosts()) {
    const bool is_marked = host.intent->untried_level == level;
    const bool has_it_from_job = host.status->job == &job && host.may_have_patch() &&
                                 (is_unproven(host) || has_given_way(job, host));
    const bool is_in_other_roll =
        host.status->job != &job && host.status->job && host.may_have_patch();
    if (is_in_other_roll || (!is_marked && !has_it_from_job)) continue;
    // Two rolls with no level may have different patches.
    if (level.empty() && !(host.status->job == &job && host.may_have_patch())) continue;
    const auto* kind = find(job.watch.allowances, hardware_of(host));
    if (kind == nullptr || kind->as_canaries == is_marked) continue;
    model.edit(host).untried_level = is_marked ? std::nullopt : std::optional(level);
  }
}

// Fills in what this cell lends or wants (places.h), and returns how many places it may use.
uint32_t share_places(const Model& model, const Job& job, const Tally& tally, uint32_t unproven,
                      Canary::Places& places) {
  const api::Job& view = job.record->view();
  if (tally.proven == 0) {
    const bool has_turn = view.after_cell().empty() && !has_had_its_turn(view);
    places.set_has_one(unproven > 0);
    places.set_wants_one(unproven > 0 || (has_turn && tally.waiting + tally.emptying > 0));
    return borrow_place(model, job, places);
  }
  const uint32_t earned =
      std::max({job.request().canary_hosts(), kGrowth * tally.spotless, kGrowth});
  if (!tally.has_carried_guests) return earned;
  const uint32_t least = has_had_its_turn(view) ? 0 : 1;
  const uint32_t kept =
      std::max(least, less(earned, places_wanted_elsewhere(job, places.hardware())));
  // Its last hosts have been well for the soak time, and can get no guest for now.
  if (has_had_its_turn(view) && watch_left(model, job) <= 0s) unproven = 0;
  places.set_lent(less(earned, std::max(kept, unproven)));
  return kept;
}

void allow_hosts(Model& model, const Job& job) {
  job.watch.allowances.clear();
  job.watch.awaits_place = false;
  if (job.request().canary_hosts() == 0) return;
  const Canary& recorded = job.record->view().canary();
  Canary canary;
  canary.set_state(recorded.state());
  std::optional<Canary::State> state;
  Canary::State state_at_work = Canary::waiting;
  bool any_on_trial = false;
  bool any_proven = false;
  for (auto& [hardware, tally] : tally_hosts(model, job)) {
    bool is_proven = tally.proven > 0;
    if (is_proven)
      tally.has_carried_guests ? canary.add_proven(hardware) : canary.set_soaked_empty(true);
    for (const auto& [cell, part] : job.watch.other_parts) {
      is_proven |= std::ranges::count(part.canary().proven(), hardware) > 0;
    }
    any_proven |= is_proven;
    if (!is_proven) tally.unproven += tally.in_doubt;
    const bool is_on_trial = !is_proven && (tally.unproven > 0 || tally.repatches_one);
    const bool waits = !is_proven && !is_on_trial && is_tried_in_other_cell(model, job, hardware);
    uint32_t limit = waits ? 0 : std::max(job.request().canary_hosts(), kGrowth * tally.spotless);
    // Firmware can flood its switch, so only a proven patch goes on past a rack that is silent.
    const bool goes_past = tally.proven > 0 || (is_proven && tally.racks_set_aside.size() < 2);
    const uint32_t unproven = tally.unproven - (goes_past ? tally.set_aside : 0);
    if (job.has_other_parts()) {
      Canary::Places& places = *canary.mutable_places()->add_kinds();
      places.set_hardware(hardware);
      places.set_awaits_canary(waits);
      const uint32_t share = share_places(model, job, tally, unproven, places);
      if (is_proven && !is_proven_by_older_leader(job, hardware)) limit = std::min(limit, share);
      job.watch.awaits_place |= is_proven && limit == 0 && places.wants_one();
      job.watch.awaits_place |= waits && is_turn_needed_by_canary(job);
    }
    job.watch.allowances[hardware] = {.to_empty = less(limit, unproven + tally.emptying),
                                      .to_patch = less(limit, unproven),
                                      .as_canaries = !is_proven,
                                      .is_on_trial = is_on_trial};
    if (is_proven || tally.waiting + tally.emptying + tally.unproven == 0) continue;
    canary.add_trying(hardware);
    state = std::min(state.value_or(Canary::waiting), waits ? Canary::waiting : tally.state);
    any_on_trial |= is_on_trial;
    if (is_on_trial || tally.sends_guests) state_at_work = std::min(state_at_work, tally.state);
  }
  if (any_on_trial) state = state_at_work;  // the other kinds only wait for that one
  if (job.has_other_parts()) {
    job.watch.awaits_place |= job.watch.has_canary_ready && !any_on_trial;
    if (claim_trial(model, job)) canary.mutable_places()->set_claims_trial(true);
  }
  // A cell that regains its turn patches nothing until a later one must have heard of that.
  if (!std::ranges::includes(recorded.trying(), canary.trying())) job.watch.turn_at = model.now();
  for (auto& [hardware, allowance] : job.watch.allowances) {
    if (allowance.as_canaries && job.record->view().cells_size() > 1 &&
        job.watch.news_at < job.watch.turn_at + kNewsTakes) {
      allowance.to_patch = 0;
    }
  }
  if (state || any_proven) canary.set_state(state.value_or(Canary::passed));
  for (const Host* host : job.status->hosts) {
    if (is_unproven(*host) && !host->attempt().is_canary &&
        job.watch.allowances[hardware_of(*host)].as_canaries) {
      model.edit(*host).attempt.is_canary = true;
    }
  }
  if (canary.state() != recorded.state()) {
    const std::string& name = Canary::State_Name(canary.state());
    model.announce("job", "canary_" + name, fmt::format("{}: its canary is now {}", job.id, name))
        .set_job(std::string(job.id));
  }
  if (canary.SerializeAsString() != recorded.SerializeAsString()) {
    *model.edit(job).mutable_view()->mutable_canary() = std::move(canary);
  }
}

// Unless the operator chose a width, a roll has no more hosts down than its window needs.
uint32_t width_of(const Model& model, const Job& job) {
  const api::JobRequest& request = job.request();
  const uint32_t ceiling = share_of_hosts_down(*job.record);
  const double start = std::max(job.record->view().created_at(), request.not_before());
  const double left_s = start + kWindowToUse * (request.not_after() - start) - model.unix_time();
  const double work_s = job.record->view().longest_patch_s() *
                        static_cast<double>(job.status->hosts.size() - job.status->hosts_done);
  if (request.max_hosts_down() > 0 || left_s <= 0 || work_s == 0) return ceiling;
  return std::min(ceiling, saturated<uint32_t>(std::ceil(work_s / left_s)));
}

// Waiting for a window, a patch, a soak or another cell counts as progress, since each of those
// waits has its own end.
void note_progress(Model& model, const Job& job) {
  const auto is_timed = [&](const Host* host) {
    const bool is_patched = host->phase() == Phase::PATCHING || host->phase() == Phase::CHECKING;
    return (is_patched && job.request().patch_deadline_s() > 0) ||
           (host->is_soaking() && host->watch.soak.counted_at &&
            soak_left(model, job, *host) > 0s && !awaits_speed_test(job, *host));
  };
  const auto advances = [&](const Migration* migration) {
    return model.job_of(*migration) == &job && model.now() - last_progress(model, *migration) < 2s;
  };
  const api::Job& view = job.record->view();
  const auto done = saturated<uint64_t>(view.bytes_done()) + job.status->hosts_done;
  // Neither an election, nor the wait for news that follows one, frees a job that is stuck.
  const Duration limit = model.settings.stuck_job;
  if (!job.watch.progress_at) {
    job.watch.progress_at = model.awake() - (view.stuck() ? limit : 0s);
    job.watch.done = done;
  }
  const bool only_lacks_news = !job.watch.hold.empty() && !job.watch.is_held;
  const bool waits = !job.may_start_moves() && !(view.stuck() && only_lacks_news);
  if (std::exchange(job.watch.done, done) != done || waits || lacks_time_to_patch(model, job) ||
      model.unix_time() < job.notices_end_at || view.part_is_through() ||
      (view.canary().state() == Canary::waiting && !is_turn_needed_by_canary(job)) ||
      awaits_other_course(model, job) || (job.watch.awaits_place && !is_turn_awaited(job)) ||
      std::ranges::any_of(model.totals->in_flight, advances) ||
      std::ranges::any_of(job.status->hosts, is_timed)) {
    job.watch.progress_at = model.awake();
  }
  const bool is_stuck = model.awake() - *job.watch.progress_at >= limit;
  if (is_stuck != view.stuck()) model.edit(job).mutable_view()->set_stuck(is_stuck);
}

}  // namespace

bool is_suspect(const Model& model, const Host& host) {
  if (model.suspect_levels.contains(host.report->patch_level())) return true;
  const Job* job = host.status->job;
  return job && !job->watch.hold.empty() && host.may_have_patch();
}

bool is_unproven(const Host& host) { return is_down(host) || host.is_soaking(); }

bool has_untried_patch(const Host& host) {
  const std::optional<std::string>& level = host.intent->untried_level;
  return level && (level->empty() || *level == host.status->recorded.level ||
                   (host.status->job && host.may_have_patch()));
}

bool is_last_resort(const Model& model, const Host& host) {
  const auto is_lost = [](const Vm* vm) { return vm->status->state == api::Vm::lost; };
  if (is_suspect(model, host) || model.uncleared_levels.contains(host.report->patch_level()) ||
      has_untried_patch(host) || std::ranges::any_of(*host.vms, is_lost)) {
    return true;
  }
  const Job* earlier = find(model.jobs(), host.intent->uncleared_by);
  if (earlier && !earlier->record->view().held().empty()) return true;
  if (earlier && earlier->active() && !earlier->watch.hold.empty()) return true;  // by another cell
  if (!host.may_have_patch()) return false;
  if (const Job* job = host.status->job) {
    // One that proves nothing, such as a canary that was replaced, waits for its kind's canary.
    const Attempt::Stage stage = host.attempt().reached();
    return stage == Attempt::kSoaking ||
           (stage == Attempt::kWatched &&
            std::ranges::count(job->record->view().canary().trying(), hardware_of(host)) > 0);
  }
  const Job* ended = find(model.jobs(), host.attempt().job);
  return ended && !ended->record->view().held().empty();
}

void recall_patches(Model& model) {
  update_untried_levels(model);
  model.suspect_levels.clear();
  model.uncleared_levels = uncleared_levels(model);
}

bool has_halted_for_harm(const Job& job) {
  const auto has_halted = [](const api::Job& part) {
    return part.halted() && !part.held().empty();
  };
  return has_halted(job.record->view()) ||
         std::ranges::any_of(job.watch.other_parts | std::views::values, has_halted);
}

std::string hardware_of(const Host& host) {
  return host.may_have_patch() ? host.attempt().before.hardware : hardware_label_of(host);
}

std::string hardware_label_of(const Host& host) {
  const wire::Labels labels = host.labels();
  const wire::Labelled subject{labels, host.id, host.rack(), host.cell};
  return std::string(subject.value_of("hardware").value_or(""));
}

uint64_t abilities_of(const Host& host) {
  std::string pools;
  for (const wire::NodeShare& node : host.report->nodes()) {
    if (node.pool_mib() == 0 && node.giant_pool_mib() == 0) continue;
    pools += fmt::format(" {} {}", node.pool_mib(), node.giant_pool_mib());
  }
  return std::hash<std::string>{}(fmt::format("{} {} {}{}", host.status->recorded.memory_pages,
                                              *host.hypervisor_digest,
                                              fmt::join(host.report->labels(), ","), pools));
}

void guard(Model& model, const Job& job) {
  take_turns(model, job);
  job.watch.too_early = model.unix_time() < job.request().not_before();
  // Whatever halts one part stops all, though it may say nothing against the patch.
  job.watch.halted_in.clear();
  for (const auto& [cell, part] : job.watch.other_parts) {
    if (part.halted()) job.watch.halted_in = cell;
  }
  if (job.is(api::JobRequest::rolling)) {
    if (model.settings.patch_command && !job.record->has_patch_command())
      model.edit(job).set_has_patch_command(true);
    if (model.settings.health_command && !job.record->has_health_command())
      model.edit(job).set_has_health_command(true);
    update_harm(model, job);
    auto [doubt, is_from_outside] = examine_hosts(model, job);
    if (const std::string option = lacking_command(model, job); doubt.empty() && !option.empty()) {
      const bool had_it = option == "--patch-command" ? job.record->has_patch_command()
                                                      : job.record->has_health_command();
      doubt = fmt::format("the leader of cell {} has no {}, which {}", model.leadership.cell.value,
                          option, had_it ? "an earlier one had" : "another controller has");
    }
    hold(model, job, doubt.empty() ? why_it_cannot_move(model, job) : doubt, is_from_outside);
    for (const Host* host : job.status->hosts) {
      note_forgotten_run(model, job, *host);
      note_if_patched(model, job, *host);
    }
    allow_hosts(model, job);
    mark_untried_patches(model, job);
    job.watch.width = width_of(model, job);
  } else {
    hold(model, job, why_it_cannot_move(model, job));
  }
  if (const std::string why = why_halt(model, job); !why.empty()) halt(model, job, why);
  note_progress(model, job);
}

}  // namespace ferry::fleet
