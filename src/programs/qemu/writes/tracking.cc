#include "programs/qemu/writes/tracking.h"

#include <fcntl.h>

#include "base/clock.h"
#include "programs/qemu/disks/drives.h"
#include "wire/census.h"

namespace ferry::qemu {
namespace {

// An agent gives a Track five seconds, and a Stop nine.
constexpr Duration kTimeInATrack = 1s;
constexpr Duration kTimeBeforeTheStop = 2s;
constexpr Duration kTimeForLastPages = 3s;
// Such as a job of libvirt's, like the lock of a stop that was just put off.
constexpr Duration kLongestHindrance = 30s;
constexpr Duration kBetweenTidyings = 500ms;
// After so many, the VM moves by post-copy, so that it does move.
constexpr uint32_t kMostFailures = 3;
constexpr Duration kMemoryOfFailures = 1h;

// Empty if QEMU does not answer.
std::string run_state(Qmp& monitor) {
  return text_at(monitor.call("query-status").value_or(nullptr), "/status");
}

}  // namespace

Tracking::Tracking(Parts parts)
    : monitor_(parts.monitor),
      kind_(parts.kind),
      loan_(parts.loan),
      covers_(parts.covers),
      ask_libvirt_(std::move(parts.ask_libvirt)),
      resume_(std::move(parts.resume)),
      page_log_fd_(parts.page_log_fd),
      pages_(parts.pages) {}

std::string Tracking::why_no_log() const {
  if (failures_.count >= kMostFailures && now() < failures_.forgotten_at) return failures_.latest;
  return why_unusable(kind_);
}

void Tracking::count_failure(const std::string& why) {
  const uint32_t earlier = now() < failures_.forgotten_at ? failures_.count : 0;
  failures_ = {earlier + 1, now() + kMemoryOfFailures, "QEMU's dirty log keeps failing: " + why};
}

void Tracking::tell(wire::GuestStatus& status) const {
  status.set_sweeps(true);
  status.set_tracking(page_log_.has_value());
  status.set_not_yet(is_behind_);
  status.set_no_hybrid(why_no_log());
}

Result<> Tracking::obey(const wire::GuestCommand::Track& command, const Source& source) {
  is_behind_ = false;
  if (!command.may_be_repeated()) return fail(wire::kOnlyPostcopy);
  if (const std::string why = why_no_log(); !why.empty()) return fail(why);
  if (!page_log_) {
    Result<memory::PageLog> adopted =
        memory::PageLog::adopt(Fd(::fcntl(page_log_fd_, F_DUPFD_CLOEXEC, 0)), pages_);
    if (!adopted) return fail("the page log: " + adopted.error());
    page_log_ = std::move(*adopted);
    page_log_->set_dirty({0, pages_});
  }
  const uint64_t below = command.has_below() ? std::min(command.below(), pages_) : pages_;
  has_protected_ |= below > 0 && !command.only_prepares();
  if (has_protected_) {
    const Result<bool> has_caught_up = catch_up(source);
    hindered_since_ = has_caught_up ? std::nullopt : std::optional(hindered_since_.value_or(now()));
    if (hindered_since_ && now() > *hindered_since_ + kLongestHindrance) {
      return fail(has_caught_up.error());
    }
    is_behind_ = !has_caught_up.value_or(false);
    if (is_behind_) return {};
  }
  const migration::PageRange swept{std::min(command.sweep_from(), below), below};
  collect(command.has_sweep_from() ? swept : migration::PageRange{0, pages_});
  return {};
}

void Tracking::collect(migration::PageRange range) {
  if (!page_log_) return;
  log_ ? log_->take(range, page_log_->dirty_bits()) : page_log_->set_dirty(range);
}

Result<bool> Tracking::catch_up(const Source& source) {
  if (log_ && log_->trouble()) end_log();
  if (const Result<> started = log_ ? Result<>() : start_log(source); !started) {
    return fail(started.error());
  }
  Result<bool> has_caught_up = log_->catch_up(kTimeInATrack);
  if (!has_caught_up.value_or(false)) return has_caught_up;
  const Result<> rests = log_->rest();
  return rests ? Result<bool>(true) : fail(rests.error());
}

// Under QEMU 10 anybody who stops the VM completes the log, and QEMU then gives the disks up. So
// they are covered first.
Result<> Tracking::start_log(const Source& source) {
  if (Result<> fit = source.check_fit(); !fit) return fit;
  if (Result<> idle = await_idle_domain(); !idle) return idle;
  const auto start = [&]() -> Result<std::unique_ptr<WriteLog>> {
    const Result<BlockPlaces> places = source.find_places();
    if (!places) return fail(places.error());
    const Result<std::vector<std::string>> disks = drives::writable_nodes(monitor_);
    Result<> ready = disks ? loan_.take_out() : fail(disks.error());
    if (ready) ready = covers_.put_on(*disks);
    if (!ready) return fail(ready.error());
    return WriteLog::start(monitor_, kind_, *places, source.keeps);
  };
  Result<std::unique_ptr<WriteLog>> started = start();
  if (!started) {
    if (run_state(monitor_) == "running") count_failure(started.error());
    return fail(started.error());
  }
  log_ = std::move(*started);
  return {};
}

void Tracking::end_log() {
  if (std::exchange(is_finished_, false)) log_.reset();
  if (!log_) return;
  const std::optional<std::string> trouble = log_->trouble();
  std::ignore = log_->cancel();
  log_.reset();
  if (trouble && run_state(monitor_) == "running") count_failure(*trouble);
}

void Tracking::begin_move() {
  end_log();
  has_protected_ = is_behind_ = false;
  hindered_since_.reset();
}

void Tracking::turn_off() {
  begin_move();
  page_log_.reset();
}

// QEMU wakes while the handover is being prepared.
bool Tracking::hurry() {
  if (log_ && !(log_->has_listed_all() && log_->catch_up(0s))) end_log();
  return log_ != nullptr;
}

// What was written while QEMU rested is listed before the stop, as far as there is time.
Result<WriteLog::Ending> Tracking::finish() {
  const Result<bool> caught_up = log_->catch_up(kTimeBeforeTheStop);
  Result<WriteLog::Ending> ending =
      caught_up ? log_->finish(kTimeForLastPages) : fail(caught_up.error());
  is_finished_ = ending.has_value();
  if (ending) return ending;
  count_failure(ending.error());
  log_.reset();
  return fail(kLogFailed + ending.error());
}

bool Tracking::may_lack_disks() {
  if (!loan_.is_out()) return false;
  const std::string state = run_state(monitor_);
  return state.empty() || state == "postmigrate";
}

bool Tracking::is_tidying_due() const {
  if (log_) return log_->trouble().has_value();
  return (loan_.is_out() || covers_.may_exist()) && now() >= tidy_at_;
}

Result<> Tracking::await_idle_domain() {
  const Result<IdleDomain> domain = ask_libvirt_();
  return domain ? WriteLog::await_end(monitor_) : fail(domain.error());
}

Result<> Tracking::tidy() {
  end_log();
  if (!loan_.is_out() && !covers_.may_exist()) return {};
  tidy_at_ = now() + kBetweenTidyings;
  if (Result<> idle = await_idle_domain(); !idle) return idle;
  Result<> back = take_disks_back();
  if (back) back = covers_.take_off();
  // Either the covers or the loan must be left, so that this is tried again.
  if (!back && !covers_.may_exist()) return back;
  const Result<> repaid = loan_.repay();
  return back ? repaid : back;
}

Result<> Tracking::tidy_in_handover() {
  if (!loan_.is_out() && !covers_.may_exist()) return {};
  if (Result<> over = log_ ? Result<>() : WriteLog::await_end(monitor_); !over) return over;
  // Only tidy() takes the disks back, and only while something is left for it to do.
  if (covers_.may_exist() && may_lack_disks()) return fail("QEMU has given its disks up");
  if (Result<> bare = covers_.take_off(); !bare) return bare;
  return log_ ? Result<>() : loan_.repay();
}

// For a log that was completed unasked. QEMU 10 does that only once somebody has stopped the VM,
// which must stay stopped. QEMU 7.2 stops the VM itself if somebody raises its downtime limit, and
// libvirt then knows of no reason for the pause.
Result<> Tracking::take_disks_back() {
  const std::string state = run_state(monitor_);
  if (state.empty()) return fail("QEMU does not answer");
  // A reset turns the first into the second.
  if (state != "postmigrate" && state != "prelaunch") return {};
  const Result<IdleDomain> shown = ask_libvirt_();
  if (!shown) return fail(shown.error());
  if (Result<> fit = drives::check_fit_to_take_back(monitor_, shown->xml); !fit) return fit;
  if (kind_ == LogKind::kBallasted) {
    return shown->is_paused_for_no_reason ? resume_() : fail("it is suspended");
  }
  // A VM that slept goes back to its sleep, and only from there can it be woken.
  if (shown->is_asleep) return monitor_.order("cont");
  return monitor_.order("blockdev-set-active", {{"active", true}});
}

}  // namespace ferry::qemu
