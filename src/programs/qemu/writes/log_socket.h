#pragma once

#include "base/fd.h"
#include "base/result.h"
#include "base/units.h"

namespace ferry::qemu {

// The connection on which QEMU writes its list of pages.
//
// A QEMU that waits for room there holds a lock which hot-plugging needs, and that would stop its
// main loop, and the VM's I/O with it. So this is TCP over the loopback: the kernel breaks such a
// connection once nobody has read it for kLongestUnread, even if all of Ferry is frozen. QEMU's
// migration then fails, and the VM runs on.
struct LogSocket {
  static constexpr Duration kLongestUnread = 1s;

  static Result<LogSocket> open();

  Fd reading_end;
  Fd writing_end;
};

}  // namespace ferry::qemu
