#include "programs/guest/state.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <bit>

namespace ferry::guest {
namespace {

Result<> check_workload(const Workload& workload) {
  struct Range {
    const char* key;
    double value;
    double least;
    double most;
  };
  const double rate = workload.accesses_per_s();
  const double disk_rate = workload.disk_writes_per_s();
  for (const Range& range : {
           Range{"skew", workload.skew(), 0, 100},
           Range{"hot_percent", workload.hot_percent(), 0, 100},
           Range{"hot_access_percent", workload.hot_access_percent(), 0, 100},
           Range{"run_pages", static_cast<double>(workload.run_pages()), 1, 1e9},
           Range{"shift_every_s", workload.shift_every_s(), 0, 1e9},
           Range{"write_percent", workload.write_percent(), 0, 100},
           Range{"accesses_per_s", rate, rate == 0 ? 0 : 1e-6, 1e9},
           Range{"zero_percent", workload.zero_percent(), 0, 100},
           Range{"zeroing_percent", workload.zeroing_percent(), 0, 100},
           Range{"repeated_percent", workload.repeated_percent(), 0, 100},
           Range{"small_write_percent", workload.small_write_percent(), 0, 100},
           Range{"write_bytes", static_cast<double>(workload.write_bytes()), 64, 4096},
           Range{"disk_writes_per_s", disk_rate, disk_rate == 0 ? 0 : 1e-6, 1e9},
           Range{"disk_flush_every", static_cast<double>(workload.disk_flush_every()), 1, 1e6},
           Range{"disk_data_percent", workload.disk_data_percent(), 0, 100},
           Range{"disk_discard_percent", workload.disk_discard_percent(), 0, 100},
       }) {
    const bool in_range = range.value >= range.least && range.value <= range.most;  // NaN is not
    if (!in_range) {
      return fail(
          fmt::format("workload: {} must be from {} to {}", range.key, range.least, range.most));
    }
  }
  if (!std::has_single_bit(workload.write_bytes())) {
    return fail("workload: write_bytes must be a power of two");
  }
  return {};
}

}  // namespace

Result<> check_shape(Shape shape) {
  if (shape.vcpus < 1 || shape.vcpus > kMaxVcpus) {
    return fail(fmt::format("a guest has from 1 to {} vCPUs", kMaxVcpus));
  }
  if (shape.pages < shape.vcpus || shape.pages > kMaxPages) {
    return fail(fmt::format("a guest has a page for each vCPU, and at most {}", kMaxPages));
  }
  return {};
}

Result<Workload> parse_workload(const std::string& json) {
  Workload workload;
  const auto status = google::protobuf::util::JsonStringToMessage(json, &workload);
  if (!status.ok()) {
    std::string why(status.message());
    std::ranges::replace(why, '\n', ' ');
    return fail("workload: " + why);
  }
  if (Result<> valid = check_workload(workload); !valid) return fail(valid.error());
  return workload;
}

State boot_state(const Workload& workload, Shape shape) {
  State state{.workload = workload, .pages = shape.pages};
  for (uint32_t vcpu = 0; vcpu < shape.vcpus; ++vcpu) {
    state.vcpus.push_back({.generator = {fold(workload.seed(), vcpu)}});
  }
  return state;
}

std::string encode_state(const State& state) {
  SavedState saved;
  *saved.mutable_workload() = state.workload;
  saved.set_pages(state.pages);
  if (state.disk_blocks > 0) {
    saved.set_disk_blocks(state.disk_blocks);
    saved.set_disk_writes(state.disk_writes);
  }
  for (const VcpuState& vcpu : state.vcpus) {
    SavedState::Vcpu& out = *saved.add_vcpus();
    out.set_steps(vcpu.steps);
    out.set_generator(vcpu.generator.state);
    out.set_run_start(vcpu.run_start);
    out.set_digest(vcpu.digest);
  }
  return saved.SerializeAsString();
}

Result<State> decode_state(const std::string& bytes) {
  SavedState saved;
  if (bytes.size() > kMaxStateBytes || !saved.ParseFromString(bytes) || !saved.has_workload()) {
    return fail("the state is malformed");
  }
  State state{.workload = saved.workload(),
              .pages = saved.pages(),
              .disk_blocks = saved.disk_blocks(),
              .disk_writes = saved.disk_writes()};
  for (const SavedState::Vcpu& vcpu : saved.vcpus()) {
    state.vcpus.push_back({vcpu.steps(), {vcpu.generator()}, vcpu.run_start(), vcpu.digest()});
  }
  if (Result<> valid = check_shape(state.shape()); !valid) return fail(valid.error());
  if (Result<> valid = check_workload(state.workload); !valid) return fail(valid.error());
  return state;
}

}  // namespace ferry::guest
