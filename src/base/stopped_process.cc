#include "base/stopped_process.h"

#include <fmt/format.h>

#include "base/files.h"

namespace ferry {

bool has_a_stopped_thread(pid_t pid) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       !error && thread != end; thread.increment(error)) {
    const std::string status = read_file(thread->path() / "status").value_or("");
    if (status.find("\nState:\tT") != std::string::npos) return true;
  }
  return false;
}

}  // namespace ferry
