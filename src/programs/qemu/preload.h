#pragma once

// What ferry-qemu and the library that it preloads into QEMU say to each other. The library does
// only what no other process can do for QEMU: it makes userfaultfds, and calls madvise().

#include <cstdint>

namespace ferry::qemu::preload {

// QEMU is started with these open. kFaultDeviceFd is /dev/userfaultfd, and only for an incoming VM.
constexpr int kSocketFd = 3;
constexpr int kFaultDeviceFd = 4;

// Before QEMU's main() runs, the library sends one packet: an errno or 0, and these descriptors.
enum Descriptor {
  kMaps,
  kPagemap,
  kTrackingUserfault,
  kSamplingUserfault,
  kPageUserfault,
  kDescriptors
};

// Each of these is answered by an errno or 0.
struct Advice {
  uint64_t address;
  uint64_t bytes;
  int64_t advice;
};

}  // namespace ferry::qemu::preload
