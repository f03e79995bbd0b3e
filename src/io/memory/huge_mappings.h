#pragma once

#include <cstddef>
#include <span>

namespace ferry::memory {

constexpr int kMadviseCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1

// Whether the file is on a tmpfs that gives it huge pages.
bool has_huge_pages(int fd);

// For a guest's own process. Post-copy and dirty tracking both leave its image mapped in small
// pages, on which it runs up to half as fast. This maps each huge page whole again, while the guest
// runs. Only for a file that has_huge_pages(), and a mapping that no userfaultfd has any more.
void restore_huge_mappings(std::span<std::byte> mapping);

}  // namespace ferry::memory
