#include "programs/qemu/clock_keeper.h"

#include <sys/socket.h>

#include "base/clock.h"

namespace ferry::qemu {
namespace {

constexpr Duration kTolerance = 100ms;
constexpr Duration kPatience = 5s;
constexpr Duration kUsualInterval = 10s;
// Don't retry faster: a VM that has just moved should fetch its working set before the pages of
// qemu-guest-agent.
constexpr Duration kRetryInterval = 250ms;
constexpr int kMostQuickRetries = 40;  // a VM may refuse to have its clock set

}  // namespace

ClockKeeper::ClockKeeper(Fd channel) : agent_(std::move(channel), kPatience) {
  std::thread([this] { run(); }).detach();
}

void ClockKeeper::check_soon() {
  const MutexLock lock(mutex_);
  due_ = true;
  asked_.notify_one();
}

void ClockKeeper::run() {
  while (true) {
    {
      MutexLock lock(mutex_);
      asked_.wait_for(lock, kUsualInterval, [this] {
        mutex_.assert_held();
        return due_;
      });
      due_ = false;
    }
    for (int tries = 0; tries < kMostQuickRetries; ++tries) {
      std::this_thread::sleep_for(kRetryInterval);
      const Finding finding = check();
      if (finding == Finding::kRight) break;
      // The VM may be held up before it obeys, so only the next check tells whether this worked.
      if (finding == Finding::kWrong) {
        std::ignore = agent_.call("guest-set-time", {{"time", unix_time().count()}});
      }
    }
  }
}

ClockKeeper::Finding ClockKeeper::check() {
  // This byte is never valid in JSON, so it makes qemu-guest-agent drop any half of a request that
  // a move cut off.
  ::send(agent_.fd(), "\xff", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
  const Duration asked = unix_time();
  const Result<Json> answer = agent_.call("guest-get-time");
  const Duration answered = unix_time();
  if (!answer || !answer->is_int64()) return Finding::kUnknown;
  // The VM read its clock at some moment between `asked` and `answered`.
  const Duration said(answer->get_int64());
  if (said < asked - kTolerance || said > answered + kTolerance) return Finding::kWrong;
  return answered - asked <= kTolerance ? Finding::kRight : Finding::kUnknown;
}

}  // namespace ferry::qemu
