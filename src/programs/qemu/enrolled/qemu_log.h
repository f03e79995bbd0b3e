#pragma once

#include <sys/types.h>

#include <string>

#include "base/fd.h"

namespace ferry::qemu::enrolled {

// libvirt's log of a QEMU that Ferry did not start. It names the sender of a signal that ends QEMU.
class QemuLog {
 public:
  QemuLog(pid_t qemu, const std::string& domain);

  // The end of what it has been given since this was made. Empty if it can't be read.
  std::string last_words() const;

 private:
  Fd file_;
  off_t begin_;
};

}  // namespace ferry::qemu::enrolled
