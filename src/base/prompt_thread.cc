#include "base/prompt_thread.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace ferry {
namespace {

// struct sched_attr of sched_setattr(2), which Debian 12's C library does not declare.
struct Attributes {
  uint32_t size = sizeof(Attributes);
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t slice_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

constexpr uint64_t kResetOnFork = 1;
constexpr uint64_t kShortestSliceNs = 100'000;

}  // namespace

void make_thread_prompt() {
  Attributes attributes{};
  // Safe: the kernel writes at most the size that it is given.
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;  // the operator has chosen otherwise
  attributes.flags = kResetOnFork;
  attributes.slice_ns = kShortestSliceNs;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace ferry
