#include "programs/guest/server.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/clock.h"
#include "io/memory/run_mark.h"
#include "wire/packet.h"

namespace ferry::guest {
namespace {

using Command = wire::GuestCommand;
using Status = wire::GuestStatus;

constexpr size_t kMaxConnections = 64;
// On a host with a CPU to spare, Run follows Load this soon, and sleeping between them would
// lengthen the blackout. Don't yield meanwhile: that gives the CPU away for milliseconds.
constexpr Duration kRunSpin = 100us;

}  // namespace

void Server::run() {
  while (true) {
    machine_.set_hold(hold());
    for (Connection& connection : connections_) {
      if (can_answer(connection)) answer(connection);
    }
    // A closed connection may have been a verifier's, which kept the guest stopped. So after a
    // close, go round again without sleeping.
    if (std::erase_if(connections_, [](const Connection& each) { return !each.socket; }) == 0) {
      wait_and_receive();
    }
  }
}

void Server::wait_and_receive() {
  std::vector<pollfd> watched;
  watched.reserve(connections_.size() + 2);
  for (const Connection& connection : connections_) {
    // Answers must go in order, so don't read more from a connection that is still waiting for one.
    watched.push_back({connection.socket.get(), connection.unanswered ? short{0} : short{POLLIN}});
  }
  const pollfd& listener = watched.emplace_back(kListenerFd, POLLIN);
  const pollfd& progress = watched.emplace_back(machine_.progress_fd(), POLLIN);
  const bool expects_run = awaits_run_ && now() < loaded_at_ + kRunSpin;
  const int ready = ::poll(watched.data(), watched.size(), expects_run ? 0 : -1);
  if (ready <= 0) return;

  for (size_t index = 0; index < connections_.size(); ++index) {
    if (watched[index].revents != 0) receive(connections_[index]);
  }
  if (listener.revents != 0) accept_connection();
  if (progress.revents != 0) machine_.clear_progress_fd();
}

void Server::accept_connection() {
  Fd socket(::accept4(kListenerFd, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket && connections_.size() < kMaxConnections) {
    connections_.push_back({.socket = std::move(socket), .number = ++accepted_});
  }
}

void Server::receive(Connection& connection) {
  Command command;
  const wire::Transfer transfer = connection.unanswered
                                      ? wire::Transfer::kClosed
                                      : wire::receive_packet(connection.socket.get(), command)
                                            .value_or(wire::Transfer::kClosed);
  if (transfer == wire::Transfer::kClosed) connection = {};
  if (transfer != wire::Transfer::kDone) return;

  const Result<> obeyed = obey(command, connection);
  connection.unanswered = command.command_case();
  connection.refusal = obeyed ? "" : obeyed.error();
}

Result<> Server::obey(const Command& command, Connection& connection) {
  if (command.has_stop() || command.has_run() || command.has_load() || command.has_track() ||
      command.has_halt()) {
    if (connection.number < agent_) return fail("a newer connection has taken over");
    agent_ = connection.number;
  }
  switch (command.command_case()) {
    case Command::kAttach:
    case Command::kQuery:
      return {};
    case Command::kStop:
      if (machine_.disk() != nullptr && !command.stop().moves_disks()) {
        return fail("it has a local disk, which this agent can't move");
      }
      stopped_ = machine_.is_loaded() && !awaits_run_;
      halted_ = false;
      return {};
    case Command::kHalt:
      halted_ = machine_.is_loaded() && !awaits_run_;
      return {};
    case Command::kRun:
      if (stopped_ && !memory::set_run_mark(kImageFd))
        return fail_with_errno("can't mark the image");
      stopped_ = halted_ = awaits_run_ = false;
      return {};
    case Command::kLoad:
      return load(command.load().state());
    case Command::kTrack:
      return machine_.page_tables().track(command.track());
    case Command::kInspect:
      if (!machine_.is_loaded() || awaits_run_) return fail("the guest has not started");
      if (halted_ || machine_.page_tables().is_awaiting_pages())
        return fail("the guest is still missing pages");
      connection.inspecting = true;
      return {};
    case Command::kListDisks:
      return list_disk(command.list_disks(), connection);
    case Command::kSample:  // the model keeps its accessed bits all the time
    case Command::kDescribe:
    case Command::kRelease:
    case Command::kLimitWrites:
    case Command::COMMAND_NOT_SET:
      break;
  }
  return fail("unknown command");
}

Result<> Server::list_disk(const Command::ListDisks& command, Connection& connection) {
  if (machine_.disk() == nullptr) return fail("it has no local disk");
  // A halted thread may be parked with the disk's lock.
  if (!machine_.is_loaded() || awaits_run_ || halted_) return fail("the guest does not run here");
  Result<Status::DiskList> list = machine_.disk()->list(command, stopped_ && machine_.is_still());
  if (!list) return fail(list.error());
  connection.disk_list = std::move(*list);
  return {};
}

Result<> Server::load(const std::string& bytes) {
  if (machine_.is_loaded()) return {};
  if (load_failure_.empty()) {
    Result<State> state = decode_state(bytes);
    const Result<> loaded = state ? machine_.load(std::move(*state)) : fail(state.error());
    awaits_run_ = loaded.has_value();
    loaded_at_ = now();
    if (loaded) return {};
    load_failure_ = loaded.error();
  }
  return fail(load_failure_);
}

// Hide a verifier's pause from other connections, so that an agent can't mistake it for its own
// Stop having taken effect.
Status::Run Server::run_state(const Connection& connection) const {
  if (!machine_.is_loaded()) return load_failure_.empty() ? Status::EMPTY : Status::UNLOADABLE;
  if (awaits_run_) return Status::LOADED;
  return stopped_ || halted_ || connection.inspecting ? Status::STOPPED : Status::RUNNING;
}

Machine::Hold Server::hold() const {
  if (halted_) return Machine::Hold::kHalt;
  if (stopped_ || awaits_run_) return Machine::Hold::kForAgent;
  return std::ranges::any_of(connections_, &Connection::inspecting) ? Machine::Hold::kForVerifier
                                                                    : Machine::Hold::kNone;
}

bool Server::can_answer(const Connection& connection) const {
  if (!connection.unanswered) return false;
  if (connection.unanswered == Command::kHalt && halted_) return machine_.is_halted();
  const bool needs_stillness =
      connection.inspecting || (connection.unanswered == Command::kStop && stopped_);
  return !needs_stillness || machine_.is_still();
}

void Server::answer(Connection& connection) const {
  Status status;
  status.set_image_address(machine_.memory().address());
  status.set_refusal(connection.refusal);
  status.set_run(run_state(connection));
  status.set_tracking(machine_.page_tables().is_tracking());
  status.set_sweeps(machine_.page_tables().kernel_can_track());
  if (connection.disk_list) *status.mutable_disk_list() = std::move(*connection.disk_list);
  connection.disk_list.reset();
  const bool wants_state = connection.inspecting || connection.unanswered == Command::kStop;
  if (wants_state && status.run() == Status::STOPPED && machine_.is_still()) {
    machine_.page_tables().update_dirty_bits();
    status.set_state(machine_.save());
  }

  std::vector<int> fds;
  if (connection.refusal.empty() &&
      (connection.unanswered == Command::kAttach || connection.unanswered == Command::kInspect)) {
    fds = {kImageFd, kPageLogFd, kControlBlockFd};
    if (machine_.memory().is_incoming()) fds.push_back(machine_.memory().userfaultfd());
    if (connection.unanswered == Command::kInspect && machine_.disk()) fds.push_back(kDiskFd);
  }
  connection.unanswered.reset();
  // If the peer has stopped reading and its socket is full, drop the connection.
  const Result<wire::Transfer> sent = wire::send_packet(connection.socket.get(), status, fds);
  if (!sent || *sent != wire::Transfer::kDone) connection = {};
}

}  // namespace ferry::guest
