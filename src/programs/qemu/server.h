#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/mutex.h"
#include "programs/qemu/vm.h"

namespace ferry::qemu {

// Answers the commands of wire/guest.proto. The calling thread reads them, and answers those that
// need no monitor. A second thread passes the others to the Vm one by one, and may block there.
class Server {
 public:
  explicit Server(Vm& vm);

  // Returns once QEMU has ended. The second thread runs on, so the caller must exit the process.
  void run();

 private:
  struct Connection {
    Fd socket;
    uint64_t number;  // in the order of accepting
  };
  struct Task {
    std::shared_ptr<const Connection> connection;
    wire::GuestCommand command;
    std::vector<Fd> fds;
  };

  // These run on the thread that reads commands.
  void accept_connection();
  bool receive(const std::shared_ptr<const Connection>& connection);

  // These run on the thread that drives QEMU.
  void work();
  std::optional<Task> take_task();
  void obey(const Task& task);
  Result<> load(const Task& task);

  void answer(const Connection& connection, const Result<>& done, std::span<const int> fds = {},
              uint64_t state_file_bytes = 0) const;

  Vm& vm_;
  std::vector<std::shared_ptr<const Connection>> connections_;
  uint64_t accepted_ = 0;
  const Fd task_added_;
  std::atomic<uint64_t> agent_ = 0;  // the newest connection that has tried to change anything
  Mutex mutex_;
  std::deque<Task> tasks_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu
