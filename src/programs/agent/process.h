#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::agent {

// A process that need not be our child, held by a descriptor so that its id can't be reused.
class Process {
 public:
  struct Command {
    std::vector<std::string> arguments;
    int output;                  // becomes its standard output and error
    std::vector<int> inherited;  // become 3, 4, ...
    int pid_file = -1;  // written by the child itself, so that no crash of ours can hide it
  };

  // In a session of its own, so that it outlives us.
  static Result<Process> spawn(const Command& command);
  // Nothing if there is no such process.
  static Result<std::optional<Process>> find(pid_t pid);

  // Readable once it has ended.
  int fd() const { return fd_.get(); }
  void kill() const;
  // Once it has ended: its exit code, or -1 if it was killed or is not our child.
  int reap() const;

 private:
  explicit Process(Fd fd) : fd_(std::move(fd)) {}

  Fd fd_;
};

}  // namespace ferry::agent
