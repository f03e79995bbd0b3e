#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "programs/qemu/messages.pb.h"

namespace ferry::qemu {

// Fails if a QEMU with these arguments has NUMA nodes that no image can hold.
Result<> check_node_sizes(const std::vector<std::string>& arguments);

// Makes each of the memory backends among QEMU's arguments a part of the image. Returns what the
// library needs to map them (see preload_ram.h), which is nothing if one fills the image.
Result<std::string> replace_backends(std::vector<std::string>& arguments, int image_fd,
                                     const Equipment& equipment);

}  // namespace ferry::qemu
