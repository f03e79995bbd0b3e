#include "core/migration/testing/model_disk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace ferry::migration::testing {

using Kind = DiskJob::Kind;

ModelDisk::ModelDisk(uint64_t blocks) : truth(blocks), open_(blocks), closed_(blocks) {
  constexpr uint8_t kGarbage = 0xee;
  for (uint64_t block = 0; block < blocks; ++block) {
    truth[block] = block / 40 % 4 == 3 ? 0 : block % 200 + 1;
  }
  source = {truth, truth, wire::DiskMark::CURRENT};
  destination.cache = destination.saved = std::vector<uint8_t>(blocks, kGarbage);
  destination.mark = wire::DiskMark::ARRIVING;
}

void ModelDisk::write(uint64_t block, uint8_t value) {
  truth.at(block) = source.cache.at(block) = source.saved.at(block) = value;
  open_.insert({block, block + 1});
}

bool ModelDisk::keeps_its_promise() const {
  if (destination.mark != wire::DiskMark::CURRENT) return source.saved == truth;
  return destination.saved == truth && source.mark != wire::DiskMark::CURRENT;
}

// A mark that fails is written all the same, which is the worse case. An erasure is not.
void ModelDisk::carry_out(wire::Role role, DiskJob& job, bool guest_is_stopped) {
  if (fails(role, job)) job.failure = "the disk is full";
  if (job.kind == Kind::kMark && (job.failure.empty() || job.mark == wire::DiskMark::CURRENT)) {
    (role == wire::SOURCE ? source : destination).mark = job.mark;
  }
  if (!job.failure.empty()) return;
  if (job.kind == Kind::kOpen && role == wire::DESTINATION) job.at = noted;
  if (job.kind == Kind::kList) list(job, guest_is_stopped);
  if (job.kind == Kind::kRead) read(job);
  if (job.kind == Kind::kWrite) store(job);
  if (job.kind == Kind::kSync) {
    destination.saved = destination.cache;
    noted = job.at;
  }
}

void ModelDisk::list(DiskJob& job, bool guest_is_stopped) {
  if (job.at.round() == open_round_) {
    std::swap(open_, closed_);
    open_ = PageSet(truth.size());
    ++open_round_;
  }
  if (job.at.round() + 1 != open_round_) {
    job.failure = "it no longer has that round";
    return;
  }
  const PageRange rest{job.at.from(), truth.size()};
  if (job.at.round() == 0) {
    PageSet data(truth.size());
    for (uint64_t block = rest.begin; block < rest.end; ++block) {
      if (source.cache[block] != 0) data.insert({block, block + 1});
    }
    job.data = data.present(rest, ranges_in_a_list);
  } else {
    job.data = closed_.present(rest, ranges_in_a_list);
  }
  job.to = job.data.size() == ranges_in_a_list ? job.data.back().end : rest.end;
  job.is_last = guest_is_stopped && open_.count(open_.all()) == 0;
}

void ModelDisk::read(DiskJob& job) {
  const auto bytes = std::make_shared<std::vector<DiskBlock>>();
  const PageRanges wanted = std::exchange(job.data, {});
  bytes->reserve(count_pages(wanted));
  for (const PageRange& range : wanted) {
    for (uint64_t block = range.begin; block < range.end; ++block) {
      const uint8_t value = source.cache.at(block);
      append_range(value == 0 ? job.zeros : job.data, {block, block + 1});
      if (value != 0) bytes->emplace_back().bytes[0] = std::byte{value};
    }
  }
  blocks_read += bytes->size();
  job.bytes = bytes;
}

void ModelDisk::store(const DiskJob& job) {
  FERRY_CHECK(destination.mark == wire::DiskMark::ARRIVING);
  size_t next = 0;
  for (const PageRange& range : job.data) {
    for (uint64_t block = range.begin; block < range.end; ++block) {
      destination.cache.at(block) = static_cast<uint8_t>(job.bytes->at(next++).bytes[0]);
    }
  }
  for (const PageRange& range : job.zeros) {
    for (uint64_t block = range.begin; block < range.end; ++block) destination.cache.at(block) = 0;
  }
}

}  // namespace ferry::migration::testing
