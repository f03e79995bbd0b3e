#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "programs/guest/machine.h"
#include "wire/guest.pb.h"

namespace ferry::guest {

// The descriptors that a guest is started with.
constexpr int kListenerFd = 3;
constexpr int kImageFd = 4;
constexpr int kPageLogFd = 5;
constexpr int kControlBlockFd = 6;
constexpr int kDiskFd = 10;  // only with --disk-blocks

// Answers the commands of wire/guest.proto on any number of connections, whatever the vCPUs are
// blocked on. The listener must be non-blocking.
class Server {
 public:
  explicit Server(Machine& machine) : machine_(machine) {}

  [[noreturn]] void run();

 private:
  struct Connection {
    Fd socket;            // closed when the connection is to be forgotten
    uint64_t number = 0;  // in the order of accepting
    bool inspecting = false;
    std::optional<wire::GuestCommand::CommandCase> unanswered;
    std::string refusal;                                   // of that command
    std::optional<wire::GuestStatus::DiskList> disk_list;  // likewise
  };

  void wait_and_receive();
  void accept_connection();
  void receive(Connection& connection);
  Result<> obey(const wire::GuestCommand& command, Connection& connection);
  Result<> load(const std::string& bytes);
  Result<> list_disk(const wire::GuestCommand::ListDisks& command, Connection& connection);
  wire::GuestStatus::Run run_state(const Connection& connection) const;
  Machine::Hold hold() const;
  bool can_answer(const Connection& connection) const;
  void answer(Connection& connection) const;

  Machine& machine_;
  std::vector<Connection> connections_;
  uint64_t accepted_ = 0;
  uint64_t agent_ = 0;       // the newest connection to send a command that changes anything
  bool stopped_ = false;     // by an agent's Stop, which holds after its connection closes
  bool halted_ = false;      // likewise by a Halt
  bool awaits_run_ = false;  // it has loaded a state, and has not run since
  Time loaded_at_;
  std::string load_failure_;
};

}  // namespace ferry::guest
