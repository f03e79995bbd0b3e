#pragma once

// A writable disk may go through its host's cache. That is flushed before the VM stops, and the VM
// arrives without it, so that nothing old in the destination's cache can be read. Its definition
// keeps its own mode for the next start.
//
// Only files and NBD have been tested so. A disk of any other kind must not be cached.

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::qemu {

constexpr const char* kUnfitCache =
    "a writable disk has a cache mode that Ferry can't move: give it 'none' or 'directsync'";

// Whether a writable disk is cached though its kind must not be, or ignores the guest's flushes.
bool has_unfit_cache(const std::string& live_xml);

// The guest sees no difference, since its disk's write cache stays on or off.
std::string without_host_cache(const std::string& live_xml);

// The writable disks' files that go through the page cache.
std::vector<std::string> cached_files_of(const std::string& live_xml);

// Writes the files out, again and again, until that is quick. It fails if the VM keeps writing
// faster than its storage, and blocks for as long as the storage does.
Result<> drain_host_cache(const std::vector<std::string>& files);

}  // namespace ferry::qemu
