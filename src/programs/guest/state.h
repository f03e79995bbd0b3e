#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "programs/guest/random.h"
#include "programs/guest/state.pb.h"

namespace ferry::guest {

constexpr uint32_t kMaxVcpus = 256;  // keeps an encoded state within kMaxStateBytes
constexpr uint64_t kMaxPages = 4096 * kGiB / kPageBytes;
constexpr size_t kMaxStateBytes = 16 * kKiB;

struct Shape {
  uint64_t pages = 0;
  uint32_t vcpus = 0;

  bool operator==(const Shape&) const = default;
};

struct VcpuState {
  uint64_t steps = 0;
  Generator generator;
  uint64_t run_start = 0;  // where, in the vCPU's stretch, its current run of accesses began
  uint64_t digest = 0;     // of every (page, contents) that it has seen

  // Ends a step.
  void saw(PageIndex page, uint64_t fingerprint) {
    digest = fold(fold(digest, page.value), fingerprint);
    ++steps;
  }

  bool operator==(const VcpuState&) const = default;
};

// The model's equivalent of device state: everything about a guest except its memory.
struct State {
  Workload workload;
  uint64_t pages = 0;
  std::vector<VcpuState> vcpus;
  uint64_t disk_blocks = 0;  // none, if it has no disk
  uint64_t disk_writes = 0;

  Shape shape() const { return {pages, static_cast<uint32_t>(vcpus.size())}; }
};

Result<> check_shape(Shape shape);
Result<Workload> parse_workload(const std::string& json);

State boot_state(const Workload& workload, Shape shape);

std::string encode_state(const State& state);
// Any state that this accepts is safe to run.
Result<State> decode_state(const std::string& bytes);

}  // namespace ferry::guest
