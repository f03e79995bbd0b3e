#include "programs/agent/guest_link.h"

#include "wire/guest_state.h"
#include "wire/packet.h"
#include "wire/vm.h"

namespace ferry::agent {
namespace {

// Reads a large state from the file that came with the answer. If that fails, the Stop counts as
// refused.
void take_state_file(wire::GuestStatus& status, const std::vector<Fd>& fds) {
  if (status.state_file_bytes() == 0) return;
  Result<std::string> state = fds.empty()
                                  ? fail("its state did not come with its answer")
                                  : wire::read_state_file(fds[0].get(), status.state_file_bytes());
  state ? status.set_state(std::move(*state)) : status.set_refusal(state.error());
}

// Such an offer names only the CPU that was asked for, so no destination could check its own.
bool lacks_real_cpu(const wire::GuestStatus& status) {
  return !status.has_machine() && status.has_bridges() && status.state().starts_with("<domain");
}

}  // namespace

GuestLink::GuestLink(Runtime& runtime, std::filesystem::path socket_path,
                     std::shared_ptr<const Process> process,
                     std::shared_ptr<const memory::ControlBlock> block, wire::GuestStatus status)
    : runtime_(runtime),
      socket_path_(std::move(socket_path)),
      process_(std::move(process)),
      block_(std::move(block)),
      supervisor_(block_->inbound(), block_->outbound(), std::move(status)) {}

void GuestLink::ask_for_userfault(std::function<void(Fd)> on_answer) {
  const MutexLock lock(mutex_);
  on_userfault_ = std::move(on_answer);
  supervisor_.attach_first();
}

void GuestLink::pass_on_userfault(Fd descriptor) {
  const MutexLock lock(mutex_);
  if (!on_userfault_) return;
  runtime_.host.post(
      [take = std::exchange(on_userfault_, nullptr),
       held = std::make_shared<Fd>(std::move(descriptor))] { take(std::move(*held)); });
}

void GuestLink::open(Fd socket) {
  const MutexLock lock(mutex_);
  socket ? use(std::move(socket)) : supervisor_.on_disconnected("");
  reply_later(work());
}

void GuestLink::promise_replacement() {
  const MutexLock lock(mutex_);
  promises_replacement_ = true;
}

void GuestLink::replace_process(std::shared_ptr<const Process> process) {
  const MutexLock lock(mutex_);
  process_ = std::move(process);
}

void GuestLink::close() {
  const MutexLock lock(mutex_);
  closed_ = true;
  hang_up();
}

void GuestLink::ask(migration::AskGuest request, host::Supervisor::Reply reply) {
  const bool in_blackout = request.request == migration::GuestRequest::kStop ||
                           request.request == migration::GuestRequest::kLoad;
  const MutexLock lock(mutex_);
  supervisor_.ask(std::move(request), std::move(reply));
  reply_later(work());
  if (in_blackout && runtime_.urgent.is_current()) runtime_.poller.on_guest_asked();
}

void GuestLink::stop_tracking() {
  const MutexLock lock(mutex_);
  supervisor_.stop_tracking();
  reply_later(work());
}

void GuestLink::release() {
  const MutexLock lock(mutex_);
  supervisor_.release();
  reply_later(work());
}

void GuestLink::check_records() {
  if (!records_.take_change()) return;
  const MutexLock lock(mutex_);
  reply_later(work());
}

void GuestLink::tick() {
  const MutexLock lock(mutex_);
  supervisor_.tick();
  if (supervisor_.wants_freeze() && process_->freeze()) supervisor_.on_frozen();
  reply_later(work());
}

bool GuestLink::sweeps() {
  const MutexLock lock(mutex_);
  return supervisor_.sweeps();
}

bool GuestLink::samples_on_request() {
  const MutexLock lock(mutex_);
  return supervisor_.samples_on_request();
}

wire::GuestCondition GuestLink::condition() {
  const MutexLock lock(mutex_);
  return supervisor_.condition();
}

void GuestLink::reply_later(Replies replies) {
  for (auto& reply : replies) runtime_.urgent.post(std::move(reply));
}

GuestLink::Replies GuestLink::work() {
  Replies replies;
  while (!closed_) {
    host::Supervisor::Work next = supervisor_.poll();
    if (block_->damaged()) break;  // its zeros would say that the guest should run
    std::ranges::move(next.replies, std::back_inserter(replies));
    if (next.thaw) process_->thaw();
    if (next.connect) {
      hang_up();
      Result<Fd> socket = wire::connect_to_path(socket_path_, SOCK_SEQPACKET | SOCK_NONBLOCK);
      if (socket) use(std::move(*socket));
      socket ? supervisor_.on_connected() : supervisor_.on_disconnected(socket.error());
    } else if (!next.command) {
      break;
    } else if (const Result<> sent = send(*next.command); !sent) {
      hang_up();
      supervisor_.on_disconnected(sent.error());
    }
  }
  return replies;
}

// The reactor keeps the descriptor open for as long as it watches it, so its number is not reused.
void GuestLink::use(Fd socket) {
  socket_ = std::make_shared<Fd>(std::move(socket));
  runtime_.urgent.post([self = shared_from_this(), socket = socket_] {
    self->runtime_.urgent.watch(socket->get(), EPOLLIN, [self, socket] { self->receive(socket); });
  });
}

void GuestLink::hang_up() {
  if (!socket_) return;
  runtime_.urgent.post([&urgent = runtime_.urgent, socket = std::exchange(socket_, nullptr)] {
    urgent.forget(socket->get());
  });
}

// Each date gives the lead plus that message's trip, so the least is the best. A clock may be set
// in a long move, so we start afresh at a padded ping. The source commits only if the last of those
// was prompt.
void GuestLink::note_sources_date(const wire::LaneMessage& message) {
  const Duration sent_at(message.has_start() ? message.start().sent_at_unix_ns()
                                             : message.ping().sent_at_unix_ns());
  if (sent_at <= 0ns) return;
  const Duration lead = unix_time() - sent_at;
  const MutexLock lock(mutex_);
  if (!message.ping().padding().empty() || !clock_lead_ || lead < *clock_lead_) clock_lead_ = lead;
}

Result<> GuestLink::send(wire::GuestCommand& command) {
  if (command.has_query()) command.mutable_query()->set_replaces_process(promises_replacement_);
  if (command.has_load() && clock_lead_)
    command.mutable_load()->set_clock_lead_ns(clock_lead_->count());
  Fd file;
  std::vector<int> fds;
  if (command.load().state().size() > wire::kMaxInlineStateBytes) {
    Result<Fd> written = wire::write_state_file(command.load().state());
    if (!written) return fail(written.error());
    file = std::move(*written);
    fds.push_back(file.get());
    command.mutable_load()->set_state_file_bytes(command.load().state().size());
    command.mutable_load()->clear_state();
  }
  const Result<wire::Transfer> sent = wire::send_packet(socket_->get(), command, fds);
  if (!sent) return fail(sent.error());
  return *sent == wire::Transfer::kDone ? Result<>() : fail("the guest's socket closed");
}

void GuestLink::receive(const Socket& socket) {
  wire::GuestStatus status;
  std::vector<Fd> fds;
  const Result<wire::Transfer> received = wire::receive_packet(socket->get(), status, &fds);
  if (received == wire::Transfer::kWouldBlock) return;
  take_state_file(status, fds);
  if (fds.size() > kUserfault) pass_on_userfault(std::move(fds[kUserfault]));
  if (lacks_real_cpu(status)) status.set_refusal("its ferry-qemu is too old: restart the VM");
  take(socket, received, std::move(status));
}

void GuestLink::take(const Socket& socket, const Result<wire::Transfer>& received,
                     wire::GuestStatus status) {
  MutexLock lock(mutex_);
  if (socket != socket_) return;
  Result<> taken = fail(received ? "the guest's socket closed" : received.error());
  if (received == wire::Transfer::kDone) taken = supervisor_.on_status(std::move(status));
  if (!taken) {
    if (received != wire::Transfer::kClosed) runtime_.counters.add(Counter::kBadGuestMessages);
    hang_up();
    supervisor_.on_disconnected(taken.error());
  }
  const Replies replies = work();
  lock.unlock();
  for (const auto& reply : replies) reply();
}

}  // namespace ferry::agent
