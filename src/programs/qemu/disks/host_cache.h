#pragma once

// A writable disk may go through its host's cache. That is flushed before the VM stops, and the VM
// arrives without it, so that nothing old in the destination's cache can be read. Its definition
// keeps its own mode for the next start, so the destination also drops what it has of those files.
//
// Only NBD, and files on some kinds of storage, have been tested so. No other disk may be cached.

#include <string>
#include <vector>

#include "base/result.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {

constexpr const char* kUnfitCache =
    "a writable disk has a cache mode that Ferry can't move: give it 'none' or 'directsync'";

// Whether a writable disk is cached though its kind must not be, or ignores the guest's flushes.
bool has_unfit_cache(const std::string& live_xml);

// Whether a file that lies on that kind of file system, as statfs() names it, may be cached
// although several hosts mount it.
bool may_share_cached_files(int64_t file_system);

// Whether a writable disk names a mode that without_host_cache() replaces.
bool names_host_cache(const std::string& live_xml);

// The guest sees no difference, since its disk's write cache stays on or off.
std::string without_host_cache(const std::string& live_xml);

// The writable disks' files that go through the page cache.
std::vector<std::string> cached_files_of(const std::string& live_xml);

// Every file of a VM that has such a file, or will have one after its next start.
std::vector<std::string> files_to_forget(const Description& description);

// Both block for as long as the storage does.
Result<> flush_host_cache(const std::vector<std::string>& files);
void drop_host_cache(const std::vector<std::string>& files);

}  // namespace ferry::qemu
