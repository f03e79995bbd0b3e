#include "programs/qemu/enrolled/qemu_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

namespace ferry::qemu::enrolled {
namespace {

constexpr off_t kMostBytes = 4096;

// QEMU writes either to the file or to a pipe of virtlogd's.
Fd open_log(pid_t qemu, const std::string& domain) {
  std::string path = "/proc/" + std::to_string(qemu) + "/fd/2";
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) {
    path = "/var/log/libvirt/qemu/" + domain + ".log";
  }
  return Fd(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

QemuLog::QemuLog(pid_t qemu, const std::string& domain)
    : file_(open_log(qemu, domain)), begin_(::lseek(file_.get(), 0, SEEK_END)) {}

std::string QemuLog::last_words() const {
  const off_t from = std::max(begin_, ::lseek(file_.get(), 0, SEEK_END) - kMostBytes);
  std::string text(kMostBytes, '\0');
  text.resize(std::max<ssize_t>(::pread(file_.get(), text.data(), text.size(), from), 0));
  return text;
}

}  // namespace ferry::qemu::enrolled
