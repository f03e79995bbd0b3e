#include "programs/qemu/writes/write_log.h"

#include <sys/socket.h>

#include <thread>

#include "base/clock.h"
#include "programs/qemu/writes/log_socket.h"

namespace ferry::qemu {
namespace {

constexpr Duration kLookInterval = 2ms;
constexpr Duration kTimeToEnd = 3s;
constexpr int64_t kFewPages = 256;
// QEMU lists about 4 GiB a second, but may have to fetch the pages from swap.
constexpr Duration kLeastTimeForARound = 2min;
constexpr uint64_t kLeastPagesInASecond = 64 * kMiB / kPageBytes;

// This ends the return path without an error, so the acknowledgement never comes.
constexpr std::string_view kNothingToReturn{"\0\1\0\4\0\0\0\0", 8};

Duration longest_round(const BlockPlaces& places) {
  uint64_t pages = 0;
  for (const auto& [name, place] : places) pages += place.size();
  return kLeastTimeForARound + pages / kLeastPagesInASecond * 1s;
}

// Gives what QEMU then says of its migration.
Result<Json> await_outcome(Qmp& monitor) {
  for (const Time until = now() + kTimeToEnd;; std::this_thread::sleep_for(kLookInterval)) {
    const bool is_last_try = now() >= until;
    Result<Json> migration = monitor.call("query-migrate");
    if (!migration) return migration;
    const std::string status = text_at(*migration, "/status");
    if (status.empty() || status == "completed" || status == "failed" || status == "cancelled") {
      const Result<Json> vm = monitor.call("query-status");
      if (!vm) return fail(vm.error());
      if (text_at(*vm, "/status") != "finish-migrate") return migration;
    }
    if (is_last_try) return fail("QEMU's migration does not end");
  }
}

}  // namespace

Result<std::unique_ptr<WriteLog>> WriteLog::start(Qmp& monitor, LogKind kind, BlockPlaces places,
                                                  KeepsBlock keeps) {
  Result<LogSocket> socket = LogSocket::open();
  if (!socket) return fail(socket.error());
  if (kind == LogKind::kAcknowledged &&
      ::send(socket->reading_end.get(), kNothingToReturn.data(), kNothingToReturn.size(),
             MSG_NOSIGNAL) != std::ssize(kNothingToReturn)) {
    return fail_with_errno("can't write to QEMU");
  }
  auto log = std::make_unique<WriteLog>(monitor, kind, std::move(places), std::move(keeps),
                                        std::move(socket->reading_end));
  Result<> done = set_up_log(monitor, kind);
  if (done) done = monitor.give_fd("ferry-log", socket->writing_end.get());
  if (done) done = monitor.order("migrate", {{"uri", "fd:ferry-log"}});
  if (!done) return fail("QEMU can't list the VM's writes: " + done.error());
  return log;
}

Result<> WriteLog::await_end(Qmp& monitor) {
  const Result<Json> outcome = await_outcome(monitor);
  return outcome ? Result<>() : fail(outcome.error());
}

WriteLog::WriteLog(Qmp& monitor, LogKind kind, BlockPlaces places, KeepsBlock keeps, Fd socket)
    : monitor_(monitor),
      kind_(kind),
      longest_round_(longest_round(places)),
      socket_(std::move(socket)),
      pages_(std::move(places), std::move(keeps)),
      reading_(std::async(std::launch::async, [this] { return read(); })) {}

WriteLog::~WriteLog() {
  ::shutdown(socket_.get(), SHUT_RDWR);
  reading_.wait();
}

WriteLog::Reading WriteLog::read() {
  const auto receive = [this](std::span<char> into) -> Result<size_t> {
    while (true) {
      const ssize_t count = ::recv(socket_.get(), into.data(), into.size(), 0);
      if (count >= 0) return count;
      if (errno != EINTR) return fail_with_errno("can't read it");
    }
  };
  Reading reading{page_stream::read_all(receive, pages_), now()};
  // This resets the connection, so QEMU does not wait for a reader that has given up.
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(socket_.get(), &nowhere, sizeof nowhere);
  return reading;
}

bool WriteLog::is_over(Duration patience) const {
  return reading_.wait_for(patience) == std::future_status::ready;
}

std::optional<std::string> WriteLog::trouble() const {
  if (given_up_for_ || !is_over()) return given_up_for_;
  const Result<std::string>& devices = reading_.get().devices;
  return devices ? "QEMU completed its list of written pages unasked" : devices.error();
}

// What is read after this may be cut short, and so is never used.
Failure WriteLog::give_up(std::string why) {
  given_up_for_ = why;
  ::shutdown(socket_.get(), SHUT_RDWR);
  return fail(std::move(why));
}

// A guest that writes fast always leaves many pages. So the round also ends once QEMU has listed as
// many as one look had found.
Result<> WriteLog::follow(Round& round) {
  const Result<Json> migration = monitor_.call("query-migrate");
  if (!migration) return fail(migration.error());
  const int64_t looks = number_at(*migration, "/ram/dirty-sync-count");
  const int64_t sent =
      number_at(*migration, "/ram/normal") + number_at(*migration, "/ram/duplicate");
  const int64_t left = number_at(*migration, "/ram/remaining") / static_cast<int64_t>(kPageBytes);
  if (!round.looks_before) round.looks_before = looks;
  if (looks <= *round.looks_before) return {};
  if (!round.due_pages) round.due_pages = sent + left;
  if (sent >= *round.due_pages || left <= kFewPages) round.sent_pages = sent;
  return {};
}

Result<bool> WriteLog::catch_up(Duration patience) {
  const Time until = now() + patience;
  if (kind_ == LogKind::kBallasted) {
    if (const Result<> holds = check_ballast_holds(monitor_); !holds) return give_up(holds.error());
  }
  if (const Result<> set = set_pace(monitor_, Pace::kHurrying); !set) return fail(set.error());
  if (!round_) round_ = Round{.give_up_at = now() + longest_round_};
  Round& round = *round_;
  do {
    if (const std::optional<std::string> why = trouble()) return fail(*why);
    if (has_listed_all() && !round.sent_pages) {
      if (const Result<> followed = follow(round); !followed) return fail(followed.error());
    }
    if (round.sent_pages && std::cmp_greater_equal(pages_.count(), *round.sent_pages)) {
      round_.reset();
      return true;
    }
    if (now() > round.give_up_at) {
      return give_up(has_listed_all() ? "QEMU does not catch up with the VM's writes"
                                      : "QEMU takes too long for its first pass");
    }
    std::ignore = is_over(kLookInterval);
  } while (now() < until);
  return false;
}

Result<> WriteLog::rest() { return set_pace(monitor_, Pace::kResting); }

// QEMU answers no command while it lists the last pages, so only the socket can cut that short.
Result<WriteLog::Ending> WriteLog::finish(Duration patience) {
  if (const std::optional<std::string> why = trouble()) return fail(*why);
  const Time asked_at = now();
  const bool is_ballasted = kind_ == LogKind::kBallasted;
  const Result<> asked = is_ballasted ? lift_ballast(monitor_) : monitor_.order("stop");
  if (!asked) return give_up(asked.error());
  if (!is_over(patience)) return give_up("QEMU took too long to list the VM's last pages");
  const Reading& reading = reading_.get();
  const Result<Json> outcome = await_outcome(monitor_);
  if (!outcome) return give_up(outcome.error());
  if (const std::string cause = text_at(*outcome, "/error-desc"); !cause.empty()) {
    return give_up("QEMU can't save the VM: " + cause);
  }
  if (!reading.devices) return give_up(reading.devices.error());
  if (text_at(*outcome, "/status") != "completed") return give_up("QEMU can't save the VM");
  if (!has_listed_all()) return give_up("QEMU has left pages out of its list");
  const Time by_qemu = reading.ended_at - number_at(*outcome, "/downtime") * 1ms;
  return Ending{*reading.devices, is_ballasted ? std::max(asked_at, by_qemu) : asked_at,
                pages_.kept()};
}

// Not by `migrate_cancel`, which could hit a migration that somebody has begun since ours failed.
Result<> WriteLog::cancel() {
  std::ignore = give_up(trouble().value_or("it was cancelled"));
  return await_end(monitor_);
}

}  // namespace ferry::qemu
