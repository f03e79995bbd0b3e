#pragma once

#include <string>

#include "base/fd.h"
#include "core/migration/page_range.h"

namespace ferry::qemu {

// Reads a dirty bitmap from QEMU's NBD server, which has exported it with a node of that size.
// Gives the blocks that are dirty, in rising order. Where they are scattered over more ranges than
// memory should hold, it adds the small gaps between them. It fails if QEMU is silent for seconds.
Result<migration::PageRanges> read_exported_bitmap(Fd socket, const std::string& export_name,
                                                   const std::string& bitmap, uint64_t bytes);

}  // namespace ferry::qemu
