#pragma once

#include <future>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::qemu {

// Copies what QEMU sends to a socket into a file, for a QEMU that won't migrate to a file's
// descriptor. The file must outlive it.
class StateCollector {
 public:
  StateCollector() = default;
  StateCollector(const StateCollector&) = delete;
  StateCollector& operator=(const StateCollector&) = delete;
  ~StateCollector() { std::ignore = finish(); }

  // Returns QEMU's end of the socket.
  Result<Fd> start(const Fd& file);
  // Waits until all that was sent is in the file. Does nothing unless it was started.
  Result<> finish();

 private:
  Fd socket_;
  std::future<Result<>> copied_;
};

}  // namespace ferry::qemu
