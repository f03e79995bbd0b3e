#pragma once

#include "base/mutex.h"
#include "core/host/supervisor.h"
#include "io/memory/control_block.h"
#include "programs/agent/process.h"
#include "programs/agent/runtime.h"
#include "wire/lane.pb.h"
#include "wire/packet.h"

namespace ferry::agent {

// Connects a guest's Supervisor to the guest's socket, and reconnects whenever that breaks. Answers
// are handled on the urgent thread, because the guest is stopped while a handover waits for them.
// Thread-safe.
class GuestLink : public std::enable_shared_from_this<GuestLink> {
 public:
  // Those that come with the answer to Attach, in their order.
  enum Descriptor { kImage, kPageLog, kControlBlock, kUserfault };

  // `status` is the guest's answer to Attach.
  GuestLink(Runtime& runtime, std::filesystem::path socket_path,
            std::shared_ptr<const Process> process,
            std::shared_ptr<const memory::ControlBlock> block, wire::GuestStatus status);

  // For a guest that has yet to answer Attach. `on_answer` runs on the host's thread.
  void ask_for_userfault(std::function<void(Fd)> on_answer);
  // Starts with the connection on which Attach was answered, if it was.
  void open(Fd socket);
  // Has each Query tell the process that another would follow it.
  void promise_replacement();
  void replace_process(std::shared_ptr<const Process> process);
  // Hangs up, and never reconnects. The control block is released once nobody holds the link.
  void close();

  // `reply` is never called from inside this call, so the caller may hold a lock that it needs.
  void ask(migration::AskGuest request, host::Supervisor::Reply reply);
  void stop_tracking();
  void release();
  // For each message from a source. With its Load the guest is told how the two clocks differ.
  void note_sources_date(const wire::LaneMessage& message);
  // A migration calls this after every step, in case the step has changed its record.
  void check_records();
  void tick();
  wire::GuestCondition condition();
  bool samples_on_request();
  bool sweeps();
  const std::filesystem::path& socket_path() const { return socket_path_; }

 private:
  using Socket = std::shared_ptr<Fd>;
  using Replies = std::vector<std::function<void()>>;

  Replies work() FERRY_REQUIRES(mutex_);
  void use(Fd socket) FERRY_REQUIRES(mutex_);
  void hang_up() FERRY_REQUIRES(mutex_);
  Result<> send(wire::GuestCommand& command) FERRY_REQUIRES(mutex_);

  void receive(const Socket& socket);
  void pass_on_userfault(Fd descriptor);
  void take(const Socket& socket, const Result<wire::Transfer>& received, wire::GuestStatus status);
  void reply_later(Replies replies);

  Runtime& runtime_;
  const std::filesystem::path socket_path_;
  std::shared_ptr<const Process> process_ FERRY_GUARDED_BY(mutex_);
  const std::shared_ptr<const memory::ControlBlock> block_;
  host::RecordWatcher records_{block_->inbound(), block_->outbound()};
  Mutex mutex_;
  host::Supervisor supervisor_ FERRY_GUARDED_BY(mutex_);
  Socket socket_ FERRY_GUARDED_BY(mutex_);
  std::optional<Duration> clock_lead_ FERRY_GUARDED_BY(mutex_);
  std::function<void(Fd)> on_userfault_ FERRY_GUARDED_BY(mutex_);
  bool closed_ FERRY_GUARDED_BY(mutex_) = false;
  bool promises_replacement_ FERRY_GUARDED_BY(mutex_) = false;
};

}  // namespace ferry::agent
