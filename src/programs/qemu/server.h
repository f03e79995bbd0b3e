#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/mutex.h"
#include "programs/qemu/domain/domain.h"
#include "programs/qemu/links/driver.h"

namespace ferry::qemu {

// Answers the commands of wire/guest.proto. The calling thread reads them, and answers those that
// need no monitor. A second thread passes the others to the Vm one by one, and may block there.
class Server {
 public:
  explicit Server(const Domain& domain);

  // For a domain that is not under Ferry yet: refuses all work, until `fd` is readable, or
  // nothing has happened for `quiet_ms`.
  void stand_by(int fd, int quiet_ms = -1);
  // For such a domain that will not come after all: says that the guest has shut down.
  [[noreturn]] void give_up(const char* ending);
  // The second thread calls `on_end` once QEMU has ended, unless the VM had shut down.
  [[noreturn]] void run(Driver& vm, std::function<void(std::string reason)> on_end);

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
  void serve_until(int fd, int quiet_ms = -1);
  void accept_connection();
  bool receive(const std::shared_ptr<const Connection>& connection);

  // These run on the thread that drives QEMU.
  void work(const std::function<void(std::string)>& on_end);
  std::optional<Task> take_task();
  void obey(const Task& task);
  void obey_about_disks(const Task& task);
  Result<> load(const Task& task);
  void answer_with_file(const Connection& connection, const Result<Fd>& file) const;

  static void send(const Connection& connection, const wire::GuestStatus& status,
                   std::span<const int> fds = {});
  void answer(const Connection& connection, const Result<>& done, std::span<const int> fds = {},
              uint64_t state_file_bytes = 0) const;

  const Domain& domain_;
  Driver* vm_ = nullptr;  // null while it stands by
  std::vector<std::shared_ptr<const Connection>> connections_;
  uint64_t accepted_ = 0;
  const Fd task_added_;
  std::atomic<uint64_t> agent_ = 0;  // the newest connection that has tried to change anything
  std::atomic<const char*> ending_ = nullptr;  // why the guest has ended, though no QEMU has
  Mutex mutex_;
  std::deque<Task> tasks_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu
