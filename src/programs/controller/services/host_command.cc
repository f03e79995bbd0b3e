#include "programs/controller/services/host_command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <map>
#include <vector>

#include "base/log.h"
#include "io/net/event_loop.h"

namespace ferry::controller {
namespace {

constexpr Duration kCheckInterval = 20ms;
constexpr Duration kRetryPause = 500ms;
constexpr size_t kLongestLine = 200;
constexpr int kLockFd = STDERR_FILENO + 1;

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

Result<std::string> result_of(int status, const Fd& output) {
  std::string line(kLongestLine, '\0');
  line.resize(std::max<ssize_t>(pread(output.get(), line.data(), line.size(), 0), 0));
  line.erase(std::ranges::find_if(line, [](char c) { return c < ' ' || c > '~'; }), line.end());
  if (WIFSIGNALED(status)) return fail(fmt::format("it was ended by signal {}", WTERMSIG(status)));
  if (WEXITSTATUS(status) == 0) return line;
  return fail(
      fmt::format("it exited with {}{}{}", WEXITSTATUS(status), line.empty() ? "" : ": ", line));
}

}  // namespace

class HostCommand::Queue {
 public:
  struct Request {
    std::string command;
    Target target;
    Done done;
  };

  Queue(size_t most_at_once, Duration time_limit)
      : most_at_once_(most_at_once), time_limit_(time_limit) {}
  // Waits for the loop, which may still be in the step that delivered the last result.
  ~Queue() {
    loop_.run_and_wait([this] { timer_.cancel(); });
  }

  void add(Request request) {
    loop_.post([this, request = std::move(request)] {
      waiting_.push_back(request);
      if (running_.size() < most_at_once_) advance();
    });
  }

 private:
  struct Running {
    pid_t process;
    Fd output;
    Done done;
  };

  void advance();
  Result<Running> spawn(const Request& request) const;

  const size_t most_at_once_;
  const Duration time_limit_;
  net::EventLoop loop_;
  net::Timer timer_{loop_};
  std::deque<Request> waiting_;
  std::map<std::string, Running> running_;
};

HostCommand::HostCommand(std::string command, size_t most_at_once, Duration time_limit)
    : command_(std::move(command)), queue_(std::make_shared<Queue>(most_at_once, time_limit)) {}

void HostCommand::run(Target target, Done done) {
  queue_->add({command_, std::move(target), std::move(done)});
}

void HostCommand::Queue::advance() {
  std::erase_if(running_, [](const auto& entry) {
    const Running& running = entry.second;
    int status = 0;
    if (waitpid(running.process, &status, WNOHANG) <= 0) return false;
    running.done(result_of(status, running.output));
    return true;
  });
  for (auto next = waiting_.begin(); next != waiting_.end() && running_.size() < most_at_once_;) {
    if (running_.contains(next->target.subject())) {
      ++next;
      continue;
    }
    auto running = spawn(*next);
    if (!running) {
      // We lack descriptors or memory. Try again later, since reporting a failed patch would halt
      // the job.
      log_warning("command_delayed", {{"host", next->target.host}, {"reason", running.error()}});
      return timer_.after(kRetryPause, [this] { advance(); });
    }
    running_.emplace(next->target.subject(), std::move(*running));
    next = waiting_.erase(next);
  }
  if (!running_.empty()) timer_.after(kCheckInterval, [this] { advance(); });
}

Result<HostCommand::Queue::Running> HostCommand::Queue::spawn(const Request& request) const {
  Fd output(memfd_create("output", MFD_CLOEXEC));
  if (!output) return fail_with_errno("memfd_create");
  const Target& target = request.target;
  std::vector<std::string> arguments{"timeout",
                                     "--signal=KILL",
                                     std::to_string(to_seconds(time_limit_)),
                                     "/bin/sh",
                                     "-c",
                                     request.command + " \"$@\"",
                                     "sh",
                                     target.subject()};
  std::vector<std::string> environment = target.environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }
  environment.push_back("FERRY_HOST=" + target.host.value);
  environment.push_back("FERRY_RACK=" + target.rack.value);
  environment.push_back("FERRY_CELL=" + target.cell.value);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  if (target.lock) posix_spawn_file_actions_adddup2(&files, target.lock->get(), kLockFd);
  posix_spawn_file_actions_addclosefrom_np(&files, kLockFd + (target.lock ? 1 : 0));
  // The command gets its own process group, so that the time limit kills its children too.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETPGROUP);

  pid_t process = 0;
  const int error = posix_spawnp(&process, "timeout", &files, &attributes,
                                 pointers_to(arguments).data(), pointers_to(environment).data());
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  errno = error;
  if (error != 0) return fail_with_errno("can't start timeout(1)");
  return Running{process, std::move(output), request.done};
}

}  // namespace ferry::controller
