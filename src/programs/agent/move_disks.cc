#include "programs/agent/move_disks.h"

#include <fcntl.h>

#include <algorithm>

#include "core/host/migration.h"
#include "wire/guest.pb.h"
#include "wire/packet.h"

namespace ferry::agent {
namespace {

using migration::DiskJob;
using Kind = DiskJob::Kind;

constexpr Duration kTimeToList = 5s;  // as for the guest's other answers
constexpr Duration kBetweenQuestions = 50ms;

Result<> take_list(const wire::GuestStatus& status, uint64_t blocks, DiskJob& job) {
  if (!status.has_disk_list()) return fail("it does not list the writes to its disks");
  Result<migration::PageRanges> written =
      migration::decode_ranges(status.disk_list().written(), blocks);
  if (!written) return fail(written.error());
  job.data = std::move(*written);
  job.to = status.disk_list().to();
  job.is_last = status.disk_list().is_last();
  const auto& sizes = status.disk_list().file_bytes();
  if (sizes.size() > wire::kMostDisks) return fail("it lists more files than it can have");
  job.file_bytes.assign(sizes.begin(), sizes.end());
  return {};
}

}  // namespace

MoveDisks::MoveDisks(Runtime& runtime, wire::MigrationSpec spec, wire::Role role,
                     std::filesystem::path guests_folder)
    : runtime_(runtime),
      spec_(std::move(spec)),
      role_(role),
      guests_folder_(std::move(guests_folder)) {}

void MoveDisks::start(DiskJob job, Done done, const std::string& lock) {
  if (job.kind == Kind::kPublish) return publish_bases(std::move(job), std::move(done));
  if (job.kind != Kind::kList && job.kind != Kind::kLimit) {
    net::Reactor& thread = runtime_.disks.thread_for(job.kind);
    return post(thread, std::move(job), std::move(done), lock);
  }
  const bool is_patient = job.kind == Kind::kList && spec_.vm().has_machine();
  const auto question = std::make_shared<Question>(
      Question{Fd(), std::move(job), std::move(done),
               net::now() + (is_patient ? host::kPatienceOfADiskCopy : 0s)});
  runtime_.urgent.post([self = shared_from_this(), question] { self->ask_guest(question); });
}

void MoveDisks::post(net::Reactor& thread, DiskJob job, Done done, const std::string& lock) {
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
    case Kind::kDigest:
      return digest(job);
    case Kind::kPublish:
      return publish();
    case Kind::kLimit:
      return fail("only the guest can limit its writes");
    case Kind::kMark:
      break;
  }
  return runtime_.disks.pools().set_mark(mark_for(job.mark, lock));
}

Result<> MoveDisks::open(DiskJob& job) {
  disks::Pools& pools = runtime_.disks.pools();
  const bool is_source = role_ == wire::SOURCE;
  const auto open_files = [&] {
    if (is_source) {
      return spec_.has_disks() ? pools.create(mark_for(wire::DiskMark::CURRENT))
                               : pools.read(spec_.vm().vm(), spec_.generation());
    }
    // A model's launch makes its copy. A real VM's is made here, unless its QEMU may have started.
    const wire::DiskMark mark = mark_for(wire::DiskMark::ARRIVING);
    const std::filesystem::path sign = guests_folder_ / wire::kDisksArrivedFile;
    const bool may_create = spec_.has_disks() && ::access(sign.c_str(), F_OK) != 0;
    return may_create ? pools.create(mark) : pools.reopen(mark);
  };
  Result<disks::DiskFiles> files = open_files();
  if (!files) return fail(files.error());
  const std::filesystem::path& folder = files_.emplace(std::move(*files)).folder();
  if (is_source) return {};
  const Result<wire::DiskPosition> position = disks::DiskFiles::position_in(folder);
  if (!position) return fail(position.error());
  if (position->from() >= wire::blocks_of(wire::disks_of(spec_))) {
    return fail("the position in " + folder.string() + " is beyond its disks");
  }
  job.at = *position;
  return {};
}

Result<> MoveDisks::digest(DiskJob& job) {
  const Result<disks::NamedCopy> copy =
      runtime_.disks.pools().named_copy(mark_for(wire::DiskMark::ARRIVING));
  if (!copy) return fail(copy.error());
  disks::BaseDigests& digests = runtime_.disks.digests();
  if (role_ == wire::SOURCE) return copy->compare_bases(files_.value(), job.at, digests);
  const Result<wire::DiskPosition> ours = copy->digest_bases(digests);
  if (!ours) return fail(ours.error());
  job.at = *ours;
  return {};
}

// The bases may have to be read. The other files follow on the marks' thread, so that they can't
// come to their paths after their copy has been set aside.
void MoveDisks::publish_bases(DiskJob job, Done done) {
  net::Reactor& marks = runtime_.disks.thread_for(Kind::kMark);
  if (!wire::has_a_base(spec_.disks())) return post(marks, std::move(job), std::move(done));
  runtime_.disks.thread_for(Kind::kPublish)
      .post([this, self = shared_from_this(), &marks, job = std::move(job),
             done = std::move(done)]() mutable {
        const Result<disks::NamedCopy> copy =
            runtime_.disks.pools().named_copy(mark_for(wire::DiskMark::ARRIVING));
        const Result<> result =
            copy ? copy->publish_bases(runtime_.disks.digests()) : fail(copy.error());
        if (runtime_.check_write(result)) return post(marks, std::move(job), std::move(done));
        job.failure = result.error();
        done(std::move(job));
      });
}

Result<> MoveDisks::publish() {
  if (Result<> done = runtime_.disks.pools().publish(mark_for(wire::DiskMark::ARRIVING)); !done) {
    return done;
  }
  // Unlike write_file(), this makes no folder for a guest that is gone.
  const std::filesystem::path sign = guests_folder_ / wire::kDisksArrivedFile;
  const Fd made(::open(sign.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return made ? Result<>() : fail_with_errno("can't write the guest's folder");
}

wire::DiskMark MoveDisks::mark_for(wire::DiskMark::State state, const std::string& lock) const {
  const bool is_source = role_ == wire::SOURCE;
  // A model's copy lasts, and has the name of the move that brought it. A real VM's is made anew.
  const bool is_for_this_move = !is_source || spec_.has_disks();
  wire::DiskMark mark = make_mark(state, spec_.vm(), spec_.generation() + (is_source ? 0 : 1),
                                  is_for_this_move ? spec_.id() : "");
  *mark.mutable_disks() = wire::disks_of(spec_);
  mark.set_is_sources(is_source && is_for_this_move);
  if (state != wire::DiskMark::LEAVING) return mark;
  mark.set_leaving_by(spec_.id());
  mark.set_destination(spec_.destination());
  mark.set_lock(lock);
  return mark;
}

// On the urgent thread, since a stopped guest waits for the last list. Nothing here blocks.
void MoveDisks::ask_guest(const std::shared_ptr<Question>& question) {
  const DiskJob& job = question->job;
  wire::GuestCommand command;
  if (job.kind == Kind::kLimit) {
    command.mutable_limit_writes()->set_bytes_per_s(job.bytes_per_s);
  } else {
    command.mutable_list_disks()->set_migration(spec_.id());
    command.mutable_list_disks()->set_round(job.at.round());
    command.mutable_list_disks()->set_from(job.at.from());
  }
  Result<Fd> socket =
      wire::connect_to_path(guests_folder_ / "socket", SOCK_SEQPACKET | SOCK_NONBLOCK);
  if (!socket || wire::send_packet(socket->get(), command) != wire::Transfer::kDone) {
    question->job.failure = socket ? "the guest's socket closed" : socket.error();
    return question->done(std::move(question->job));
  }
  question->socket = std::move(*socket);
  const auto self = shared_from_this();
  runtime_.urgent.watch(question->socket.get(), EPOLLIN,
                        [self, question] { self->hear_guest(*question, false); });
  runtime_.urgent.after(std::max<Duration>(kTimeToList, question->give_up_at - net::now()),
                        [weak_self = weak_from_this(), weak = std::weak_ptr(question)] {
                          const std::shared_ptr<Question> unanswered = weak.lock();
                          const std::shared_ptr<MoveDisks> disks = weak_self.lock();
                          if (unanswered && disks && unanswered->socket) {
                            disks->hear_guest(*unanswered, true);
                          }
                        });
}

void MoveDisks::hear_guest(Question& question, bool is_overdue) {
  wire::GuestStatus status;
  const Result<wire::Transfer> received = wire::receive_packet(question.socket.get(), status);
  if (received == wire::Transfer::kWouldBlock && !is_overdue) return;
  runtime_.urgent.forget(question.socket.get());
  question.socket = Fd();
  if (const std::string& delay = status.disk_list().delay(); !delay.empty()) {
    return ask_again(question, delay);
  }
  DiskJob job = std::move(question.job);
  Result<> taken = fail("it does not answer about its disks");
  if (received == wire::Transfer::kDone && !status.refusal().empty()) {
    taken = fail(status.refusal());
  } else if (received == wire::Transfer::kDone) {
    taken = job.kind == Kind::kLimit
                ? Result<>()
                : take_list(status, wire::blocks_of(wire::disks_of(spec_)), job);
  }
  // Promise 6: the guest notes its writes by now, so the data may be looked for.
  if (taken && job.kind == Kind::kList && job.at.round() == 0) {
    return post(runtime_.disks.thread_for(Kind::kList), std::move(job), std::move(question.done));
  }
  if (!taken) job.failure = taken.error();
  question.done(std::move(job));
}

// Only the migration keeps this object meanwhile, so the questions end with it.
void MoveDisks::ask_again(Question& question, const std::string& why) {
  if (net::now() >= question.give_up_at) {
    question.job.failure = why;
    return question.done(std::move(question.job));
  }
  const auto next = std::make_shared<Question>(std::move(question));
  runtime_.urgent.after(kBetweenQuestions, [weak = weak_from_this(), next] {
    if (const auto self = weak.lock()) self->ask_guest(next);
  });
}

}  // namespace ferry::agent
