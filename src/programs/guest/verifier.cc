#include "programs/guest/verifier.h"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cerrno>
#include <cstring>

#include "io/memory/shared_file.h"
#include "programs/guest/page.h"
#include "programs/guest/parallel.h"
#include "programs/guest/program.h"

namespace ferry::guest {
namespace {

constexpr uint64_t kBlockBytes = kBlockPages * kPageBytes;
constexpr size_t kBlocksPerBatch = 128;

// The expected contents of each page that has been written since boot.
using Versions = boost::unordered_flat_map<uint64_t, Contents>;

class Replay {
 public:
  explicit Replay(const State& target)
      : texture_(texture_of(target.workload)),
        layout_(target.workload, target.pages),
        state_(boot_state(target.workload, target.shape())) {
    std::vector<Versions> by_vcpu(target.vcpus.size());
    if (target.workload.pattern() != Workload::idle) {
      in_parallel(by_vcpu.size(), 1,
                  [&](uint32_t vcpu) { by_vcpu[vcpu] = run(vcpu, target.vcpus[vcpu].steps); });
    }
    for (const Versions& versions : by_vcpu) written_.insert(versions.begin(), versions.end());
  }

  const VcpuState& vcpu(uint32_t index) const { return state_.vcpus[index]; }

  // For each block: should any page in it be non-zero?
  std::vector<bool> data_blocks() const {
    std::vector<bool> blocks(count_blocks(state_.pages));
    for (uint64_t block = 0; block < blocks.size(); ++block) {
      blocks[block] = layout_.is_filled(block);
    }
    for (const auto& [page, contents] : written_) blocks[page / kBlockPages] = true;
    return blocks;
  }

  bool matches(PageIndex index, const Page& found) const {
    const Contents contents = contents_in(written_, index);
    if (contents == Contents{}) return found.is_zero();
    Page expected;
    expected.write(texture_, index, contents);
    return std::memcmp(&found, &expected, sizeof expected) == 0;
  }

 private:
  Contents contents_in(const Versions& versions, PageIndex page) const {
    const auto found = versions.find(page.value);
    return found == versions.end() ? Contents{layout_.version(page)} : found->second;
  }

  Versions run(uint32_t vcpu, uint64_t steps) {
    const Program program(state_.workload, state_.shape(), vcpu);
    VcpuState state = state_.vcpus[vcpu];
    Versions versions;
    while (state.steps < steps) {
      const Access access = program.next(state);
      const Contents found = contents_in(versions, access.page);
      if (access.write != Write::kNone) {
        versions[access.page.value] = found.after(access.write, state.steps);
      }
      state.saw(access.page, found.fingerprint());
    }
    state_.vcpus[vcpu] = state;
    return versions;
  }

  Texture texture_;
  BootLayout layout_;
  State state_;
  Versions written_;
};

// Returns the blocks that should hold data, plus those for which the file may have data. Every
// other block is proven to be a hole and is expected to be one, so it needs no check.
Result<std::vector<uint64_t>> blocks_to_read(std::vector<bool> wanted, int image_fd) {
  std::vector<uint64_t> blocks;
  uint64_t next_held = 0;
  bool is_proven = false;  // that nothing is held before next_held
  for (uint64_t block = 0; block < wanted.size(); ++block) {
    if (!wanted[block] && next_held <= block) {
      const off_t data = ::lseek(image_fd, static_cast<off_t>(block * kBlockBytes), SEEK_DATA);
      if (data < 0 && errno != ENXIO) return fail_with_errno("seeking in the image");
      next_held = data < 0 ? wanted.size() : data / kBlockBytes;
      is_proven = next_held > block &&
                  memory::is_proven_hole(image_fd, block * kBlockBytes, next_held * kBlockBytes);
    }
    if (wanted[block] || !is_proven) blocks.push_back(block);
  }
  return blocks;
}

// One bit for each wrong page of the block. Reads, since a mapping would fill holes.
Result<uint64_t> check_block(const Replay& replay, int image_fd, uint64_t block, uint64_t pages) {
  thread_local std::vector<Page> found(kBlockPages);
  const uint64_t first = block * kBlockPages;
  const uint64_t count = std::min(kBlockPages, pages - first);
  const ssize_t bytes =
      ::pread(image_fd, found.data(), count * kPageBytes, static_cast<off_t>(first * kPageBytes));
  if (std::cmp_not_equal(bytes, count * kPageBytes)) return fail("the image can't be read");
  uint64_t wrong = 0;
  for (uint64_t page = 0; page < count; ++page) {
    if (!replay.matches(PageIndex(first + page), found[page])) wrong |= uint64_t{1} << page;
  }
  return wrong;
}

}  // namespace

Result<Verdict> verify(const State& state, int image_fd) {
  const Replay replay(state);
  Verdict verdict;
  for (uint32_t vcpu = 0; vcpu < state.vcpus.size(); ++vcpu) {
    verdict.steps += state.vcpus[vcpu].steps;
    if (state.vcpus[vcpu] != replay.vcpu(vcpu)) verdict.bad_digests.push_back(vcpu);
  }

  const Result<std::vector<uint64_t>> blocks = blocks_to_read(replay.data_blocks(), image_fd);
  if (!blocks) return fail(blocks.error());
  std::vector<Result<uint64_t>> wrong(blocks->size());
  in_parallel(blocks->size(), kBlocksPerBatch, [&](size_t item) {
    wrong[item] = check_block(replay, image_fd, (*blocks)[item], state.pages);
  });
  for (size_t item = 0; item < wrong.size(); ++item) {
    if (!wrong[item]) return fail(wrong[item].error());
    for (uint64_t bits = *wrong[item]; bits != 0; bits &= bits - 1) {
      if (++verdict.bad_pages > Verdict::kMaxPagesListed) continue;
      verdict.first_bad_pages.push_back((*blocks)[item] * kBlockPages + std::countr_zero(bits));
    }
  }
  return verdict;
}

}  // namespace ferry::guest
