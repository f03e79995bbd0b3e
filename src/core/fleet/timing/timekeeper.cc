#include "core/fleet/timing/timekeeper.h"

#include <unordered_map>

#include "core/fleet/timing/part.h"
#include "core/fleet/timing/report.h"
#include "core/fleet/timing/spread.h"

namespace ferry::fleet {
namespace {

using timing::Doing;

constexpr Duration kPatienceForSource = 3s;  // to give its last figures of a move that has ended
// An election costs a host no more of its count than this, or a tenth if that is more.
constexpr Duration kSaveInterval = 10s;

uint64_t to_ms(double seconds) { return saturated<uint64_t>(seconds * 1e3 + 0.5); }

bool is_open(const Job& job) {
  return job.active() || (job.record->has_timing() && !job.record->timing().is_sealed());
}

Doing::Kind doing_of(const Migration& move) {
  const MigrationStatus& status = *move.status;
  const wire::MigrationReport* source = move.progress->source;
  if (status.state == api::Migration::paused || status.state == api::Migration::reconciling ||
      move.source->status->missed || move.destination->status->missed ||
      (source && source->pauses() > 0 && source->paused_for_ms() > 0)) {
    return Doing::paused;
  }
  if (status.committed) return Doing::sending;
  const bool has_begun = move.progress->figures.bytes_done() > 0;
  if (source == nullptr || !(source->ready() || has_begun)) return Doing::reserving;
  if (source->is_held()) return Doing::stopped;
  const bool may_go = (move.intent->released || source->released()) && !source->waits_for_turn();
  return may_go ? Doing::sending : Doing::prepared;
}

bool lacks_room(const Vm* vm) {
  const Wait wait = vm->plan.wait;
  return vm->status->can_be_planned() && (cannot_fit(wait) || wait == Wait::kRoomBeingMade ||
                                          wait == Wait::kRoomComing || wait == Wait::kRoomHeld);
}

Doing::Kind doing_of(const Job& job, const Host& host) {
  Doing::Kind doing = host.status->waiting_guests > 0 ? Doing::unordered : Doing::emptied;
  for (const Migration* move : *host.migrations) {
    if (move->source == &host && !move->status->one_sided) doing = std::min(doing, doing_of(*move));
  }
  if (host.status->missed) return Doing::paused;
  if (!job.may_start_moves()) return std::min(doing, Doing::stopped);
  const bool has_no_room = doing == Doing::unordered && std::ranges::any_of(*host.vms, lacks_room);
  return has_no_room ? Doing::no_room : doing;
}

}  // namespace

void Timekeeper::load(const std::vector<records::Record>& records) {
  for (const records::Record& record : records) {
    const Host* host = record.has_host() ? find(model_.hosts(), record.host().name()) : nullptr;
    if (host) host->times.value_.assign(record.host().times().begin(), record.host().times().end());
  }
}

void Timekeeper::tick() {
  const Time now = model_.now();
  if (!state_.ticked_at) state_.ticked_at = state_.saved_at = now;
  time_moves(to_seconds(now - *std::exchange(state_.ticked_at, now)));
  weigh_ended_moves();

  const bool may_save = now - state_.saved_at >= kSaveInterval;
  bool must_save = may_save && model_.has_unsaved_figures();
  for (const auto& [id, job] : model_.jobs()) {
    if (!job.active() && is_open(job)) seal(job);
    if (!job.active()) continue;
    for (const Host* host : job.status->hosts) {
      if (host->phase() != Phase::EMPTYING && host->phase() != Phase::LATCHING) continue;
      if (time_host(job, *host) && may_save) {
        edit(job, *host);
        must_save = true;
      }
    }
  }
  if (may_save) state_.saved_at = now;
  if (must_save) model_.save_figures();
}

void Timekeeper::time_moves(double seconds) {
  std::vector<const Migration*> sending;
  std::unordered_map<const Host*, int> leaving, entering;
  for (const Migration* move : model_.totals->in_flight) {
    const Doing::Kind doing = doing_of(*move);
    if (doing == Doing::paused) move->clock.value_.paused_s += seconds;
    if (doing != Doing::sending) continue;
    sending.push_back(move);
    ++leaving[move->source];
    ++entering[move->destination];
  }
  for (const Migration* move : sending) {
    const int out = leaving[move->source];
    const int in = entering[move->destination];
    MoveClock& clock = move->clock.value_;
    clock.sending_s += seconds;
    clock.of_source_s += seconds / out;
    clock.of_destination_s += seconds / in;
    clock.alone_s += seconds / std::max(out, in);
  }
}

bool Timekeeper::time_host(const Job& job, const Host& host) {
  timing::HostTime& time = time_of(job, host);
  if (time.began_ms() == 0) return false;  // under a leader that kept no times
  const uint64_t now_ms = to_ms(model_.unix_time());
  const uint64_t elected_ms =
      to_ms(model_.unix_time() - to_seconds(model_.now() - model_.leadership.start));
  const Doing::Kind doing =
      time.counted_to_ms() < elected_ms ? Doing::unwatched : doing_of(job, host);
  at(*time.mutable_doings_ms(), doing) += now_ms - std::min(now_ms, time.counted_to_ms());
  time.set_counted_to_ms(now_ms);

  const auto& stored = host.stored->times();
  const auto saved = std::ranges::find_if(stored, [&](const auto& one) { return is_of(job, one); });
  const uint64_t saved_ms = saved == stored.end() ? 0 : saved->counted_to_ms();
  const uint64_t emptying_ms = now_ms - std::min(now_ms, time.began_ms());
  return now_ms >= saved_ms + std::max<uint64_t>(kSaveInterval / 1ms, emptying_ms / 10);
}

// The stage's own record is written at once, and this goes with it.
void Timekeeper::note_stage(const Host& host) {
  const Job* job = model_.job_of(host);
  const Attempt::Stage stage = host.attempt().stage;
  if (job == nullptr || stage == Attempt::kWaiting) return;
  timing::HostTime& time = time_of(*job, host);
  const uint64_t now_ms = to_ms(model_.unix_time());
  if (stage == Attempt::kEmptying) {
    if (time.began_ms() == 0) time.set_began_ms(now_ms);
    time.set_counted_to_ms(now_ms);
    time.clear_empty_ms();
    time.clear_back_ms();
  } else if (stage == Attempt::kEmptied || stage == Attempt::kPatching) {
    if (time.began_ms() > 0 && time.empty_ms() == 0) time.set_empty_ms(now_ms);
    time.clear_back_ms();
  } else if (stage == Attempt::kChecking && time.empty_ms() > 0) {
    time.set_back_ms(now_ms);
  }
}

void Timekeeper::note_end(const Job& job, const Migration& move) {
  if (!job.active()) return;
  const api::Migration& figures = move.progress->figures;
  const bool is_aborted = move.status->state == api::Migration::aborted;
  timing::Part& part = model_.edit_timing(job);
  timing::HostTime& source = edit(job, *move.source);
  part.set_ended(part.ended() + 1);
  part.set_aborted(part.aborted() + is_aborted);
  source.set_moves(source.moves() + 1);
  source.set_aborted(source.aborted() + is_aborted);
  state_.unweighed.insert_or_assign(move.spec.id(), model_.now() + kPatienceForSource);
  if (move.status->state == api::Migration::completed) {
    part.set_completed(part.completed() + 1);
    part.set_completed_bytes(part.completed_bytes() + figures.bytes_total());
    source.set_bytes_moved(source.bytes_moved() + figures.bytes_total());
    add_roughly(*part.mutable_took_ms(), to_ms(move.status->ended_at - figures.started_at()));
  } else if (source.began_ms() > 0) {
    auto& doings = *source.mutable_doings_ms();
    const uint64_t wasted_ms = std::min(at(doings, Doing::sending), to_ms(move.clock->of_source_s));
    at(doings, Doing::sending) -= wasted_ms;
    at(doings, Doing::wasted) += wasted_ms;
  }
}

// A move may end on its destination's word, and its source's last report be a second old.
void Timekeeper::weigh_ended_moves() {
  for (auto entry = state_.unweighed.begin(); entry != state_.unweighed.end();) {
    const Migration* move = find(model_.migrations(), entry->first);
    if (move && !move->progress->source_has_ended && model_.now() < entry->second) {
      ++entry;
      continue;
    }
    entry = state_.unweighed.erase(entry);
    const Job* job =
        move && move->status->ended() ? find(model_.jobs(), move->spec.job()) : nullptr;
    if (job == nullptr || !is_open(*job)) continue;
    weigh_move(model_, *job, *move, model_.edit_timing(*job), edit(*job, *move->source),
               edit(*job, *move->destination));
    model_.save_later(*move);
  }
}

void Timekeeper::seal(const Job& job) {
  const auto is_its_move = [&](const auto& entry) {
    const Migration* move = find(model_.migrations(), entry.first);
    return move != nullptr && move->spec.job() == job.id;
  };
  if (std::ranges::any_of(state_.unweighed, is_its_move)) return;
  timing::Part part = part_of(model_, job);
  part.set_is_sealed(true);
  *model_.edit(job).mutable_timing() = std::move(part);
}

// What a host still has of sealed jobs goes as it joins another.
timing::HostTime& Timekeeper::time_of(const Job& job, const Host& host) {
  std::vector<timing::HostTime>& times = host.times.value_;
  const auto found = std::ranges::find_if(times, [&](const auto& one) { return is_of(job, one); });
  if (found != times.end()) return *found;
  std::erase_if(times, [&](const timing::HostTime& one) {
    const Job* other = find(model_.jobs(), one.job());
    return other == nullptr || !is_open(*other) || !is_of(*other, one);
  });
  timing::HostTime& time = times.emplace_back();
  time.set_job(std::string(job.id));
  time.set_job_created_at(job.record->view().created_at());
  return time;
}

// A host that has only been named, and has never reported, must get no record.
timing::HostTime& Timekeeper::edit(const Job& job, const Host& host) {
  if (!host.stored->name().empty() && !host.status->retired) model_.save_later(host);
  return time_of(job, host);
}

}  // namespace ferry::fleet
