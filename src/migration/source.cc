// The guest's fate on the source: every change of phase is in this file.
#include "migration/source.h"

namespace ferry::migration {
namespace {

using Phase = SourcePhase;

constexpr size_t kMaxBusyRanges = 65536;

}  // namespace

void Source::offer(SourceRecord& record, const wire::Orders::Migrate& order) {
  record.phase = Phase::kNone;
  record.begin(order);
  record.phase = Phase::kOffered;
}

void Source::reopen(SourceRecord& record) {
  FERRY_CHECK(record.phase == Phase::kKept);
  record.phase = Phase::kCommitted;
}

wire::LaneMessage Source::farewell(std::string_view reason) {
  wire::LaneMessage message;
  message.mutable_farewell()->set_reason(std::string(reason));
  return message;
}

Source::Source(SourceRecord& record, PageSet copied, SourceMemory& memory, const Settings& settings,
               Time now)
    : Side(record, wire::SOURCE, settings, now),
      record_(record),
      memory_(memory),
      server_(memory, std::move(copied)) {
  FERRY_CHECK(phase() != Phase::kNone);
  // The last agent may have died between stopping the guest and committing.
  if (phase() == Phase::kOffered) emit(ResumeGuest{});
}

bool Source::committed() const { return phase() != Phase::kOffered && phase() != Phase::kAborted; }

void Source::abort(std::string_view reason) {
  if (phase() != Phase::kOffered) return;
  reason_ = reason;
  record_.phase = Phase::kAborted;
}

// Promise 1: the refusal below is the only way back from kCommitted. It comes from the very control
// block that we committed to, which check_hello has seen to.
Result<> Source::on_word(const wire::Word& word) {
  if (word.stance() == wire::STANCE_PREPARED) return {};
  if (word.stance() == wire::STANCE_REFUSED) {
    if (heard_started_) return fail("a refusal after the start");
    if (phase() == Phase::kOffered || phase() == Phase::kCommitted) {
      reason_ = "the destination refused: " + printable(word.reason());
      record_.phase = Phase::kAborted;
    }
    return {};
  }
  if (!committed()) return fail("a start before the commit");
  heard_started_ = true;
  if (word.stance() == wire::STANCE_FINISHED && phase() == Phase::kCommitted) {
    record_.phase = Phase::kCompleted;
  }
  return {};
}

void Source::on_verdict(const wire::Orders::Verdict& verdict) {
  using Verdict = wire::Orders::Verdict;
  if (verdict.kind() == Verdict::ABORT || verdict.kind() == Verdict::DESTINATION_DEAD) {
    abort(verdict.reason());
  }
  if (phase() != Phase::kCommitted) return;
  if (verdict.kind() == Verdict::COMPLETED) record_.phase = Phase::kCompleted;
  if (verdict.kind() == Verdict::DESTINATION_DEAD) {
    reason_ = verdict.reason();
    record_.phase = Phase::kKept;
  }
}

void Source::on_guest_stopped(const std::string& state) {
  if (!std::exchange(stopping_, false) || phase() != Phase::kOffered) return;
  if (state.size() > kMaxStateBytes) return abort("the guest's state is too large");
  const auto* agreed = std::get_if<Agreed>(&channel_);
  if (agreed == nullptr || !agreed->proceeding) return emit(ResumeGuest{});
  record_.guest_state.assign(state);
  record_.phase = Phase::kCommitted;
  note("committed");
}

bool Source::lanes_are_up() const {
  for (uint32_t lane = 0; lane < lanes_; ++lane) {
    if (!has_lane(lane)) return false;
  }
  return std::holds_alternative<Agreed>(channel_);
}

void Source::hand_over(Time now) {
  if (phase() == Phase::kOffered && allowed_ && lanes_are_up() && !stopping_) {
    auto& agreed = std::get<Agreed>(channel_);
    if (!std::exchange(agreed.proceeding, true)) {
      record_.data_pages = memory_.data_pages();
      auto& proceed = *send(kUrgentLane, now).message.mutable_proceed();
      proceed.set_data_pages(record_.data_pages);
      encode_ranges(memory_.busy_pages(kMaxBusyRanges), *proceed.mutable_busy());
    } else if (agreed.ready || (spec().mode() == wire::WARM && !server_.warm_pass_pays(now))) {
      stopping_ = true;
      emit(StopGuest{});
    }
  }
  if (phase() == Phase::kCommitted && !heard_started_ && passes(HoldPoint::kHandover) &&
      std::holds_alternative<Agreed>(channel_) && !std::exchange(start_sent_, true)) {
    send(kUrgentLane, now)
        .message.mutable_start()
        ->set_state(std::string(record_.guest_state.view()));
  }
}

void Source::advance(Time now) {
  if (const Result<> welcomed = welcome(now); !welcomed) {
    on_bad_frame({epoch(), kUrgentLane}, welcomed.error(), now);
  }
  const auto leave = [&](wire::Outcome::Result result, std::string_view reason) {
    if (has_lane(kUrgentLane)) send(kUrgentLane, now).message = farewell(reason);
    end({}, result, reason, now);
  };
  if (phase() == Phase::kCompleted) return leave(wire::Outcome::COMPLETED, "");
  if (guest_died_) return leave(wire::Outcome::DIED, "the source's guest died");
  if (phase() == Phase::kAborted) {
    emit(ResumeGuest{});
    return leave(wire::Outcome::ABORTED, reason_);
  }
  // No farewell: should that destination be alive after all, it must destroy nothing.
  if (phase() == Phase::kKept) return end({}, wire::Outcome::LOST, reason_, now);
  hand_over(now);
}

wire::MigrationReport Source::report(Time now) const {
  wire::MigrationReport report = Side::report(now);
  if (!committed()) {
    report.set_state(wire::PREPARING);
  } else if (std::holds_alternative<Down>(channel_)) {
    report.set_state(wire::PAUSED);
  } else if (!std::holds_alternative<Agreed>(channel_)) {
    report.set_state(wire::RECONCILING);
  } else {
    report.set_state(heard_started_ ? wire::TRANSFERRING : wire::HANDOVER);
  }
  report.set_ready(lanes_are_up());
  report.set_released(allowed_);
  report.set_pages_missing(phase() == Phase::kCompleted ? 0 : server_.missing());
  return report;
}

}  // namespace ferry::migration
