#pragma once

#include <mutex>

#include "core/host/supervisor.h"
#include "io/memory/control_block.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// A guest's Supervisor at work on a real socket, which it replaces whenever that breaks. Answers
// come on the urgent thread, as a handover waits on them. Thread-safe.
class GuestLink : public std::enable_shared_from_this<GuestLink> {
 public:
  // `status` is the guest's answer to Attach.
  GuestLink(Runtime& runtime, std::filesystem::path socket_path,
            std::shared_ptr<const memory::ControlBlock> block, wire::GuestStatus status);

  // With the connection that attached.
  void open(Fd socket);
  // For good. It lets go of the control block once nobody else holds the link.
  void close();

  // `reply` is never called from inside this call, so the caller may hold a lock that it needs.
  void ask(migration::AskGuest request, host::Supervisor::Reply reply);
  void stop_tracking();
  void tick();
  wire::GuestCondition condition();
  bool samples_on_request();

 private:
  using Socket = std::shared_ptr<Fd>;
  using Replies = std::vector<std::function<void()>>;

  // These four need the lock.
  Replies work();
  void use(Fd socket);
  void hang_up();
  Result<> send(wire::GuestCommand& command);

  void receive(const Socket& socket);
  void reply_later(Replies replies);

  Runtime& runtime_;
  const std::filesystem::path socket_path_;
  const std::shared_ptr<const memory::ControlBlock> block_;
  std::mutex mutex_;
  host::Supervisor supervisor_;
  Socket socket_;
  bool closed_ = false;
};

}  // namespace ferry::agent
