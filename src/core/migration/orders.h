#pragma once

#include "base/result.h"
#include "base/units.h"
#include "wire/control.pb.h"

namespace ferry::migration {

constexpr uint64_t kMaxImagePages = 4096 * kGiB / kPageBytes;
constexpr uint32_t kMaxVcpus = 256;

// Whether what an order says is fit to be recorded and acted on.
Result<> check_spec(const wire::VmSpec& spec);
Result<> check_order(const wire::Orders::Migrate& order);

}  // namespace ferry::migration
