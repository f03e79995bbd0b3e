#include "programs/agent/move_disks.h"

#include "wire/guest.pb.h"
#include "wire/packet.h"

namespace ferry::agent {
namespace {

using migration::DiskJob;
using Kind = DiskJob::Kind;

constexpr Duration kTimeToList = 5s;  // as for the guest's other answers

Result<> take_list(const wire::GuestStatus& status, uint64_t blocks, DiskJob& job) {
  if (!status.refusal().empty()) return fail(status.refusal());
  if (!status.has_disk_list()) return fail("it does not list the writes to its disks");
  Result<migration::PageRanges> written =
      migration::decode_ranges(status.disk_list().written(), blocks);
  if (!written) return fail(written.error());
  job.data = std::move(*written);
  job.to = status.disk_list().to();
  job.is_last = status.disk_list().is_last();
  return {};
}

}  // namespace

MoveDisks::MoveDisks(Runtime& runtime, wire::MigrationSpec spec, wire::Role role,
                     std::filesystem::path guests_socket)
    : runtime_(runtime),
      spec_(std::move(spec)),
      role_(role),
      guests_socket_(std::move(guests_socket)) {}

void MoveDisks::start(DiskJob job, Done done, const std::string& lock) {
  if (job.kind != Kind::kList) return post(std::move(job), std::move(done), lock);
  const auto question = std::make_shared<Question>(Question{Fd(), std::move(job), std::move(done)});
  runtime_.urgent.post([self = shared_from_this(), question] { self->ask_guest(question); });
}

void MoveDisks::post(DiskJob job, Done done, const std::string& lock) {
  net::Reactor& thread = runtime_.disks.thread_for(job.kind);
  thread.post(
      [self = shared_from_this(), job = std::move(job), done = std::move(done), lock]() mutable {
        const Result<> result = self->carry_out(job, lock);
        if (!self->runtime_.check_write(result)) job.failure = result.error();
        done(std::move(job));
      });
}

Result<> MoveDisks::carry_out(DiskJob& job, const std::string& lock) {
  switch (job.kind) {
    case Kind::kOpen:
      return open(job);
    case Kind::kList:
      return files_.value().find_data(job);
    case Kind::kRead:
      return files_.value().read(job);
    case Kind::kWrite:
      return files_.value().write(job);
    case Kind::kSync:
      return files_.value().sync(job);
    case Kind::kMark:
      break;
  }
  return runtime_.disks.pools().set_mark(mark_for(job.mark, lock));
}

Result<> MoveDisks::open(DiskJob& job) {
  disks::Pools& pools = runtime_.disks.pools();
  Result<disks::DiskFiles> files = role_ == wire::SOURCE
                                       ? pools.read(spec_.vm().vm(), spec_.generation())
                                       : pools.create(mark_for(wire::DiskMark::ARRIVING, ""));
  if (!files) return fail(files.error());
  const std::filesystem::path& folder = files_.emplace(std::move(*files)).folder();
  if (role_ == wire::SOURCE) return {};
  const Result<wire::DiskPosition> position = disks::DiskFiles::position_in(folder);
  if (!position) return fail(position.error());
  if (position->from() >= wire::blocks_of(spec_.vm().disks())) {
    return fail("the position in " + folder.string() + " is beyond its disks");
  }
  job.at = *position;
  return {};
}

wire::DiskMark MoveDisks::mark_for(wire::DiskMark::State state, const std::string& lock) const {
  if (role_ == wire::DESTINATION) {
    return make_mark(state, spec_.vm(), spec_.generation() + 1, spec_.id());
  }
  wire::DiskMark mark = make_mark(state, spec_.vm(), spec_.generation(), "");
  mark.set_leaving_by(spec_.id());
  mark.set_destination(spec_.destination());
  mark.set_lock(lock);
  return mark;
}

// On the urgent thread, since a stopped guest waits for the last list. Nothing here blocks.
void MoveDisks::ask_guest(const std::shared_ptr<Question>& question) {
  wire::GuestCommand command;
  command.mutable_list_disks()->set_migration(spec_.id());
  command.mutable_list_disks()->set_round(question->job.at.round());
  command.mutable_list_disks()->set_from(question->job.at.from());
  Result<Fd> socket = wire::connect_to_path(guests_socket_, SOCK_SEQPACKET | SOCK_NONBLOCK);
  if (!socket || wire::send_packet(socket->get(), command) != wire::Transfer::kDone) {
    question->job.failure = socket ? "the guest's socket closed" : socket.error();
    return question->done(std::move(question->job));
  }
  question->socket = std::move(*socket);
  const auto self = shared_from_this();
  runtime_.urgent.watch(question->socket.get(), EPOLLIN,
                        [self, question] { self->hear_guest(*question, false); });
  runtime_.urgent.after(kTimeToList,
                        [weak_self = weak_from_this(), weak = std::weak_ptr(question)] {
                          const std::shared_ptr<Question> unanswered = weak.lock();
                          const std::shared_ptr<MoveDisks> disks = weak_self.lock();
                          if (unanswered && disks && unanswered->socket)
                            disks->hear_guest(*unanswered, true);
                        });
}

void MoveDisks::hear_guest(Question& question, bool is_overdue) {
  wire::GuestStatus status;
  const Result<wire::Transfer> received = wire::receive_packet(question.socket.get(), status);
  if (received == wire::Transfer::kWouldBlock && !is_overdue) return;
  runtime_.urgent.forget(question.socket.get());
  question.socket = Fd();
  DiskJob job = std::move(question.job);
  Result<> taken = fail("it does not answer about its disks");
  if (received == wire::Transfer::kDone) {
    taken = take_list(status, wire::blocks_of(spec_.vm().disks()), job);
  }
  // Promise 6: the guest notes its writes by now, so the data may be looked for.
  if (taken && job.at.round() == 0) return post(std::move(job), std::move(question.done));
  if (!taken) job.failure = taken.error();
  question.done(std::move(job));
}

}  // namespace ferry::agent
