#include "programs/qemu/state/clock_keeper.h"

#include <thread>

#include "base/clock.h"

namespace ferry::qemu {
namespace {

constexpr Duration kEagerInterval = 500ms;
constexpr Duration kEagerFor = 60s;
constexpr Duration kCalmInterval = 30s;
constexpr long long kLatestDateS = 1LL << 32U;  // so that no sum of dates overflows

GuestClock::Moment this_moment() { return {now(), unix_time()}; }

}  // namespace

ClockKeeper::ClockKeeper(FindDomain find_domain, bool incoming)
    : find_domain_(std::move(find_domain)), clock_(this_moment()) {
  if (incoming) on_stop(now());
  std::thread([this] { keep(); }).detach();
}

void ClockKeeper::on_stop(Time at) {
  const MutexLock lock(mutex_);
  runs_since_ = Time::max();
  clock_.on_stop(at);
}

void ClockKeeper::on_free_run() {
  const MutexLock lock(mutex_);
  if (runs_since_ != Time::max()) return;
  runs_since_ = now();
  read_at_ = runs_since_ + kEagerInterval;  // the VM needs its working set first
  changed_.notify_all();
}

void ClockKeeper::read_soon() {
  const MutexLock lock(mutex_);
  read_at_ = now();
  changed_.notify_all();
}

CarriedClock ClockKeeper::pack() const {
  const MutexLock lock(mutex_);
  return clock_.pack(this_moment());
}

void ClockKeeper::note_lead(Duration lead) {
  const MutexLock lock(mutex_);
  clock_.note_lead(lead);
}

void ClockKeeper::unpack(const CarriedClock& carried, Duration offered_at) {
  const MutexLock lock(mutex_);
  clock_.unpack(carried, offered_at, this_moment());
}

void ClockKeeper::keep() {
  while (true) {
    await_turn();
    read_and_correct();
    const MutexLock lock(mutex_);
    const bool is_eager = !clock_.is_settled() && runs_since_ > now() - kEagerFor;
    read_at_ = now() + (is_eager ? kEagerInterval : kCalmInterval);
  }
}

void ClockKeeper::await_turn() {
  MutexLock lock(mutex_);
  while (now() < std::max(runs_since_, read_at_)) {
    changed_.wait_until(lock, runs_since_ == Time::max() ? now() + kCalmInterval : Time(read_at_));
  }
}

void ClockKeeper::read_and_correct() {
  const Result<libvirt::Handle> domain = find_domain_();
  long long seconds = 0;
  unsigned nanoseconds = 0;
  const Time asked = now();
  if (!domain || ::virDomainGetTime(domain->get(), &seconds, &nanoseconds, 0) != 0) return;
  const Time answered = now();
  if (seconds < 0 || seconds > kLatestDateS) return;

  MutexLock lock(mutex_);
  if (runs_since_ > asked) return;  // it has stopped meanwhile
  const std::optional<Duration> date =
      clock_.on_reading({asked, answered, seconds * 1s + nanoseconds * 1ns});
  lock.unlock();
  if (date) ::virDomainSetTime(domain->get(), *date / 1s, (*date % 1s).count(), 0);
}

}  // namespace ferry::qemu
