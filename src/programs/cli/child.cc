#include "programs/cli/child.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/fd.h"
#include "base/files.h"

namespace ferry::cli {

Child::Child(std::vector<std::string> command, int output) {
  std::vector<char*> arguments;
  for (auto& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const pid_t parent = ::getpid();
  pid_ = ::fork();
  FERRY_CHECK(pid_ >= 0);
  if (pid_ != 0) return;

  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(output, STDOUT_FILENO);
  ::dup2(output, STDERR_FILENO);
  if (::getppid() == parent) ::execv(arguments.front(), arguments.data());
  ::_exit(127);
}

Child::~Child() {
  if (running()) ::kill(pid_, SIGTERM);
  // Wait before killing it, because a stopping etcd hands over its leadership first.
  const auto deadline = now() + 5s;
  while (running() && now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  if (running()) ::kill(pid_, SIGKILL);
  succeeds();
}

bool Child::running() {
  if (pid_ != 0 && ::waitpid(pid_, &status_, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

bool Child::succeeds() {
  while (pid_ != 0 && ::waitpid(pid_, &status_, 0) < 0 && errno == EINTR) continue;
  pid_ = 0;
  return status_ == 0;
}

Result<std::string> output_of(std::vector<std::string> command) {
  const Fd output(::memfd_create("output", MFD_CLOEXEC));
  const bool succeeded = Child(std::move(command), output.get()).succeeds();
  const std::string said = read_file("/proc/self/fd/" + std::to_string(output.get())).value_or("");
  return succeeded ? Result<std::string>(said) : fail(said);
}

Result<std::string> ask_ferry_qemu(std::vector<std::string> arguments) {
  const auto program = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "ferry-qemu";
  if (!std::filesystem::exists(program)) return fail(program.string() + " is not installed");
  arguments.insert(arguments.begin(), program);
  const Result<std::string> said = output_of(std::move(arguments));
  return said ? said : fail(said.error().substr(0, said.error().find('\n')));
}

Result<std::string> find_program(const std::string& name, const std::string& package) {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (::access((folder + "/" + name).c_str(), X_OK) == 0) return folder + "/" + name;
  }
  return fail(name + " is not on PATH; it comes with the package " + package);
}

}  // namespace ferry::cli
