#pragma once

#include <string_view>

#include "base/fd.h"
#include "base/result.h"
#include "programs/qemu/messages.pb.h"

namespace ferry::qemu {

// For a stream that QEMU has not written to that file itself.
Result<> write_stream(const Fd& state, std::string_view stream);
// Makes a VM's state of a file that holds QEMU's migration stream. Video memory is in that
// stream, so it is compressed if it would not fit otherwise.
Result<> append_trailer(const Fd& state, const Trailer& trailer);
// Leaves only QEMU's stream in `state`, which may then point into `room`.
Result<Trailer> cut_trailer(std::string_view& state, std::string& room);

}  // namespace ferry::qemu
