#pragma once

#include <filesystem>
#include <string>

#include "base/fd.h"
#include "base/mutex.h"

namespace ferry::qemu {

// What the VM writes to its serial port. The file keeps only the latest output, so a VM can't fill
// the host's run folder, and a full folder costs nothing but that output. Thread-safe.
class Console {
 public:
  // `record` gets all of this copy's output, unless it is empty.
  Console(Fd socket, std::filesystem::path file, const std::filesystem::path& record);

  int fd() const { return socket_.get(); }
  // Reads the output that is waiting. Returns false once QEMU has closed the socket.
  bool read();

  // The last lines travel with the VM, so that its console continues after a move.
  std::string tail();
  void continue_from(const std::string& tail);

 private:
  void append(std::string_view text) FERRY_REQUIRES(mutex_);

  const Fd socket_;
  const std::filesystem::path path_;
  const Fd record_;
  Mutex mutex_;
  std::string text_ FERRY_GUARDED_BY(mutex_);  // what the file should hold
  Fd file_ FERRY_GUARDED_BY(mutex_);           // closed when the file must be rewritten from text_
};

}  // namespace ferry::qemu
