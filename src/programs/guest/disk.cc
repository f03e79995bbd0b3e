#include "programs/guest/disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <thread>
#include <unordered_map>
#include <utility>

#include "base/clock.h"
#include "programs/guest/page.h"
#include "programs/guest/tempo.h"

namespace ferry::guest {
namespace {

constexpr uint64_t kBlocksInAnExtent = 64;
constexpr size_t kMostRangesListed = 2048;  // so that they fit in a packet

// A block's version is 0 for a hole, 1 from the boot, and otherwise 2 more than its write's number.
class DiskProgram {
 public:
  struct Step {
    uint64_t block;
    uint64_t version;
  };

  DiskProgram(const Workload& workload, uint64_t blocks)
      : seed_(scramble(~workload.seed())),
        blocks_(blocks),
        data_percent_(workload.disk_data_percent()),
        discard_percent_(workload.disk_discard_percent()) {}

  uint64_t version_at_boot(uint64_t block) const {
    return Generator{fold(seed_, block / kBlocksInAnExtent)}.chance(data_percent_) ? 1 : 0;
  }

  Step step(uint64_t number) const {
    Generator generator{fold(~seed_, number)};
    const uint64_t block = generator.below(blocks_);
    return {block, generator.chance(discard_percent_) ? 0 : number + 2};
  }

  Page contents(Step step) const {
    Page page;
    page.write({.seed = seed_}, PageIndex(step.block), {.version = step.version});
    return page;
  }

 private:
  uint64_t seed_;
  uint64_t blocks_;
  double data_percent_;
  double discard_percent_;
};

off_t offset_of(uint64_t block) { return static_cast<off_t>(block * kPageBytes); }

Result<> write_block(int fd, const DiskProgram& program, DiskProgram::Step step) {
  constexpr int kDiscard = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  if (step.version == 0 && ::fallocate(fd, kDiscard, offset_of(step.block), offset_of(1)) == 0) {
    return {};
  }
  const Page page = program.contents(step);
  const ssize_t bytes = TEMP_FAILURE_RETRY(::pwrite(fd, &page, sizeof page, offset_of(step.block)));
  if (std::cmp_not_equal(bytes, sizeof page)) return fail_with_errno("can't write its disk");
  return {};
}

}  // namespace

Result<> Disk::fill(const Workload& workload) const {
  const DiskProgram program(workload, blocks_);
  for (uint64_t extent = 0; extent < blocks_; extent += kBlocksInAnExtent) {
    if (program.version_at_boot(extent) == 0) continue;
    for (uint64_t block = extent; block < std::min(extent + kBlocksInAnExtent, blocks_); ++block) {
      if (Result<> written = write_block(fd_, program, {block, 1}); !written) return written;
    }
  }
  if (::fdatasync(fd_) != 0) return fail_with_errno("can't flush its disk");
  return {};
}

void Disk::run(uint32_t place, State& state, RunGate& gate, const Record& record) {
  gate.enter(place);
  const double rate = state.workload.disk_writes_per_s();
  if (rate <= 0) return gate.leave(place);
  Tempo tempo(rate, now());
  for (;;) {
    while (gate.is_open() && tempo.is_due(now())) {
      if (const Result<> written = write_next(state, record); !written) {
        fmt::print(stderr, "ferry-guest: {}\n", written.error());
        ::_exit(1);
      }
      tempo.handle_access(now());
    }
    gate.leave(place);
    std::this_thread::sleep_until(tempo.wake_time(now()));
    if (gate.enter(place)) tempo.handle_stall_end(now());
  }
}

Result<> Disk::write_next(State& state, const Record& record) {
  const DiskProgram program(state.workload, blocks_);
  const DiskProgram::Step step = program.step(state.disk_writes);
  if (Result<> written = write_block(fd_, program, step); !written) return written;
  {
    const MutexLock lock(mutex_);
    if (open_) open_->insert({step.block, step.block + 1});
    has_written_ = true;
  }
  if (++state.disk_writes % state.workload.disk_flush_every() != 0) return {};
  if (TEMP_FAILURE_RETRY(::fdatasync(fd_)) != 0) return fail_with_errno("can't flush its disk");
  record.append({Event::Kind::kDiskFlush, 0, unix_time_ns(), state.disk_writes, 0, 0});
  return {};
}

Result<wire::GuestStatus::DiskList> Disk::list(const wire::GuestCommand::ListDisks& command,
                                               bool is_stopped) {
  if (command.migration() != migration_ && command.round() == 0 && command.from() == 0) {
    migration_ = command.migration();
    open_round_ = 0;
  }
  const bool closes = command.round() == open_round_ && command.from() == 0;
  const bool is_closed = open_round_ > 0 && command.round() == open_round_ - 1;
  if (command.migration() != migration_ || !(closes || is_closed) || command.from() >= blocks_) {
    return fail("it does not have that round of its disk's writes");
  }
  wire::GuestStatus::DiskList list;
  if (closes) closed_.emplace(blocks_);
  {
    const MutexLock lock(mutex_);
    if (closes) {
      std::swap(open_, closed_);
      has_written_ = false;
      ++open_round_;
    }
    list.set_is_last(is_stopped && !has_written_);
  }
  list.set_to(blocks_);
  if (command.round() == 0) return list;
  const migration::PageRanges written =
      closed_.value().present({command.from(), blocks_}, kMostRangesListed);
  if (written.size() == kMostRangesListed) list.set_to(written.back().end);
  migration::encode_ranges(written, *list.mutable_written());
  return list;
}

Result<uint64_t> count_bad_blocks(int fd, const Workload& workload, uint64_t blocks,
                                  uint64_t writes, uint64_t unsaved) {
  const DiskProgram program(workload, blocks);
  std::unordered_map<uint64_t, uint64_t> saved;
  std::multimap<uint64_t, uint64_t> later;
  for (uint64_t number = 0; number < writes + unsaved; ++number) {
    const DiskProgram::Step step = program.step(number);
    if (number < writes) {
      saved[step.block] = step.version;
    } else {
      later.emplace(step.block, step.version);
    }
  }
  uint64_t bad = 0;
  for (uint64_t block = 0; block < blocks; ++block) {
    Page found;
    if (std::cmp_not_equal(::pread(fd, &found, sizeof found, offset_of(block)), sizeof found)) {
      return fail("the disk can't be read");
    }
    const auto has = [&](uint64_t version) {
      const Page expected = program.contents({block, version});
      return std::memcmp(&found, &expected, sizeof found) == 0;
    };
    const auto written = saved.find(block);
    const auto [first, end] = later.equal_range(block);
    const bool is_right =
        has(written == saved.end() ? program.version_at_boot(block) : written->second) ||
        std::any_of(first, end, [&](const auto& entry) { return has(entry.second); });
    if (!is_right) ++bad;
  }
  return bad;
}

}  // namespace ferry::guest
