#pragma once

// Tells which hosts have the same vm-folders, without opening or locking a file. It is for reports:
// a move goes by the marks of disks.h. Any call may hang with its storage.

#include <string>
#include <vector>

#include "wire/census.pb.h"

namespace ferry::qemu {

using Storage = std::vector<wire::Census::Storage>;

// It leaves out those that are missing.
Storage identify_folders(const std::vector<std::string>& folders);

// The ids of those that have the files. A file that is on another file system than its folder's, or
// in none of them, adds nothing.
std::vector<uint64_t> storage_of(const std::vector<std::string>& files, const Storage& storage);

}  // namespace ferry::qemu
