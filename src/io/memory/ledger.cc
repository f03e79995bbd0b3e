#include "io/memory/ledger.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/units.h"
#include "io/memory/shared_file.h"

namespace ferry::memory {
namespace {

// Many threads draw at once, so each account's credit is a small part of what is free.
constexpr uint64_t kCreditsInFreeMemory = 16;
constexpr uint64_t kMostCreditBytes = 64 * kMiB;

// What stays free for the host's programs, and for the incoming guest's own process.
uint64_t margin_of(const Limit& limit) {
  return std::clamp<uint64_t>(limit.total_bytes / 128, 64 * kMiB, 2 * kGiB);
}

// The agent and the guest each need 8 bytes of page table for a page.
uint64_t bytes_to_hold(uint64_t pages) { return pages * (kPageBytes + 16); }

uint64_t less(uint64_t a, uint64_t b) { return a - std::min(a, b); }

dev_t filesystem_of(int fd) {
  struct stat status{};
  ::fstat(fd, &status);
  return status.st_dev;
}

Result<> check_fit(uint64_t needed_bytes, uint64_t spare_bytes, std::string_view where) {
  if (needed_bytes <= spare_bytes) return {};
  return fail(fmt::format(
      "no room: the host is out of memory: the guest needs {} MiB more, and {} can spare {}",
      (needed_bytes + kMiB - 1) / kMiB, where, spare_bytes / kMiB));
}

Failure fail_for_unknown_room(const std::string& reason) {
  return fail("the host can't tell how much memory it has free: " + reason);
}

}  // namespace

Ledger& Ledger::of_this_process() {
  // Never destroyed, since other threads may free images while the process exits.
  static auto* const ledger = new Ledger([] { return read_limits(); });
  return *ledger;
}

Result<> Ledger::Account::promise(uint64_t pages, uint64_t foreign_pages) {
  const MutexLock lock(ledger_.mutex_);
  auto& promises = ledger_.promised_pages_;
  credit_pages_ = 0;
  if (const auto own = promises.find(this); own != promises.end() && own->second >= pages)
    return {};
  // The debts are read before the limits, so a page that is taken in between is never overlooked.
  const uint64_t needed = less(pages, count_allocated_pages(fd_));
  const dev_t own_tmpfs = filesystem_of(fd_);
  uint64_t owed = 0;
  uint64_t owed_on_this_tmpfs = 0;
  for (const auto& [other, promised] : promises) {
    if (other == this) continue;
    const uint64_t rest = less(promised, count_allocated_pages(other->fd_));
    owed += rest;
    if (other->fd_ == kNoFile || filesystem_of(other->fd_) == own_tmpfs) owed_on_this_tmpfs += rest;
  }
  const Result<std::vector<Limit>> limits = ledger_.read_limits_();
  if (!limits) return fail_for_unknown_room(limits.error());
  for (const Limit& limit : *limits) {
    const uint64_t kept = owed + (&limit == &limits->front() ? foreign_pages : 0);
    const uint64_t spare = less(limit.free_bytes, margin_of(limit) + bytes_to_hold(kept));
    // Even a guest with no pages needs the margin, for its process.
    const uint64_t bytes = bytes_to_hold(pages == 0 ? 1 : needed);
    if (Result<> fits = check_fit(bytes, spare, limit.name); !fits) return fits;
  }
  // A tmpfs of no blocks has no limit.
  if (struct statfs tmpfs{}; ::fstatfs(fd_, &tmpfs) == 0 && tmpfs.f_blocks > 0) {
    const uint64_t spare = less(tmpfs.f_bavail * tmpfs.f_bsize, owed_on_this_tmpfs * kPageBytes);
    if (Result<> fits = check_fit(needed * kPageBytes, spare, "its tmpfs"); !fits) return fits;
  }
  promises[this] = pages;
  return {};
}

void Ledger::Account::owe(uint64_t pages) {
  const MutexLock lock(ledger_.mutex_);
  ledger_.promised_pages_[this] = pages;
}

void Ledger::Account::withdraw() {
  const MutexLock lock(ledger_.mutex_);
  ledger_.promised_pages_.erase(this);
}

uint64_t Ledger::Account::debt() const {
  const MutexLock lock(ledger_.mutex_);
  const auto own = ledger_.promised_pages_.find(this);
  return own == ledger_.promised_pages_.end() ? 0 : less(own->second, count_allocated_pages(fd_));
}

// Half of the margin may be used, so that a promise which just fitted is kept. A full tmpfs needs
// no check: it fails the allocation, and harms nobody.
Result<> Ledger::Account::draw_on(std::atomic<int64_t>& credit_pages, uint64_t pages,
                                  bool needs_all) {
  const auto cost = static_cast<int64_t>(pages);
  if (credit_pages.fetch_sub(cost) >= cost) return {};
  const Result<std::vector<Limit>> limits = ledger_.read_limits_();
  if (!limits) return fail_for_unknown_room(limits.error());
  const uint64_t needed = std::max(pages, needs_all ? debt() : 0);
  uint64_t credit = kMostCreditBytes;
  for (const Limit& limit : *limits) {
    const uint64_t spare = less(limit.free_bytes, margin_of(limit) / 2);
    if (Result<> fits = check_fit(bytes_to_hold(needed), spare, limit.name); !fits) return fits;
    credit = std::min(credit, spare / kCreditsInFreeMemory);
  }
  credit_pages = static_cast<int64_t>(credit / kPageBytes);
  return {};
}

}  // namespace ferry::memory
