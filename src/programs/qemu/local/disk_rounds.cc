#include "programs/qemu/local/disk_rounds.h"

#include "base/clock.h"
#include "io/memory/control_block.h"
#include "wire/texts.h"

namespace ferry::qemu {
namespace {

using List = wire::GuestStatus::DiskList;
using memory::ControlBlock;
using write_throttle::Limit;

// deploy/libvirt/apparmor-rules has this name too.
constexpr const char* kSocketName = "ferry-bitmaps.sock";
// With this, a qcow2 image that had defeated 200 merges running took at most 5.
constexpr uint64_t kBrakedWritesPerS = 20;
constexpr Duration kBetweenTidyings = 1s;
constexpr const char* kNotTracked = "its local disks are not being copied for this move";

List delayed(const std::string& why) {
  List list;
  list.set_delay(why.empty() ? "QEMU does not answer" : wire::plain_text(why));
  return list;
}

}  // namespace

DiskRounds::DiskRounds(Parts parts)
    : parts_(std::move(parts)),
      bitmaps_(parts_.monitor, parts_.folder / kSocketName, [this](bool on) {
        wanted_.writes_per_s = on ? kBrakedWritesPerS : 0;
        std::ignore = set_throttle();  // tend() tries again
      }) {}

void DiskRounds::start_afresh() {
  move_.reset();
  bitmaps_.start_afresh();
  wanted_ = {};
  throttle_.reset();
}

wire::MigrationSpec DiskRounds::latest_move() const {
  wire::MigrationSpec spec;
  if (!spec.ParseFromString(ControlBlock::latest_move(parts_.control_block_fd))) spec.Clear();
  return spec;
}

bool DiskRounds::is_offered(const std::string& id) const {
  return ControlBlock::read_source_phase(parts_.control_block_fd) ==
             migration::SourcePhase::kOffered &&
         latest_move().id() == id;
}

Result<> DiskRounds::check_offer(const wire::MigrationSpec& spec) const {
  if (!wire::has_files(spec.disks())) return fail(kNotTracked);
  if (wire::are_same_files(spec.disks(), parts_.local_files())) return {};
  return fail("its local disks have changed since the move was offered");
}

Result<> DiskRounds::begin(const wire::MigrationSpec& spec) {
  end();
  Result<> begun = bitmaps_.begin(spec.disks(), parts_.opened);
  if (begun) {
    move_.emplace(Move{spec.id(), spec.disks(), RoundLists(wire::blocks_of(spec.disks()))});
  }
  return begun;
}

void DiskRounds::end() {
  move_.reset();
  bitmaps_.end();
  wanted_ = {};
}

// Whatever QEMU fails to do now, it may do later, and no write is lost meanwhile.
Result<List> DiskRounds::list(const wire::GuestCommand::ListDisks& command) {
  const Qemu qemu = parts_.qemu();
  if (!move_ || move_->id != command.migration()) {
    if (command.round() != 0 || command.from() != 0 || !is_offered(command.migration())) {
      return fail("it has not tracked its writes since the copy began");
    }
    const wire::MigrationSpec spec = latest_move();
    if (const Result<> same = check_offer(spec); !same) return fail(same.error());
    if (qemu != Qemu::kAnswers) return delayed("it is stopped");
    if (const Result<> begun = begin(spec); !begun) return delayed(begun.error());
  }
  Move& move = move_.value();
  if (move.rounds.is_open(command.round())) {
    if (qemu == Qemu::kMustNotBeAsked) return delayed("it is stopped");
    if (qemu == Qemu::kAnswers) {
      const Result<> found =
          bitmaps_.collect([&](const auto& written) { move.rounds.add(written); });
      if (!found) return delayed(found.error());
    }
    move.rounds.close();
  }
  if (!move.rounds.is_closed(command.round())) return fail("it no longer has that round");
  List list = move.rounds.list(command.from(), /*is_held=*/qemu == Qemu::kHoldsVm);
  for (const wire::DiskFile& file : move.disks.files()) {
    const Result<uint64_t> bytes = size_of(file);
    if (!bytes) return fail(bytes.error());
    list.add_file_bytes(*bytes);
  }
  return list;
}

Result<> DiskRounds::limit_writes(uint64_t bytes_per_s) {
  if (!move_) return fail(kNotTracked);
  if (parts_.qemu() != Qemu::kAnswers) return fail("it is stopped");
  wanted_.bytes_per_s = bytes_per_s;
  lapses_at_ = now() + wire::kWriteLimitLease;
  if (Result<> set = set_throttle(); !set) return set;
  return throttled_drives_ > 0 ? Result<>() : fail("its local disks have limits of their owner's");
}

Result<> DiskRounds::set_throttle() {
  if (throttle_ == wanted_) return {};
  throttle_.reset();
  const Result<int> drives = write_throttle::set(parts_.monitor, bitmaps_.written_nodes(), wanted_);
  if (!drives) return fail(drives.error());
  throttle_ = wanted_;
  throttled_drives_ = *drives;
  return {};
}

void DiskRounds::tend() {
  if (!move_ && !bitmaps_.has_leftovers() && throttle_ == Limit()) return;
  if (parts_.qemu() != Qemu::kAnswers) return;
  if (move_ && !is_offered(move_->id)) end();
  if (now() >= lapses_at_) wanted_.bytes_per_s = 0;
  std::ignore = set_throttle();  // the next call tries again
  if (now() >= tidy_at_ && !bitmaps_.remove_leftovers()) tidy_at_ = now() + kBetweenTidyings;
}

// A VM that somebody has resumed since its commit is stopped again, whatever its disks hold.
Result<> DiskRounds::check_before_stop() {
  if (!move_ && !wire::has_files(parts_.local_files())) return {};
  if (ControlBlock::may_have_left(parts_.control_block_fd)) {
    end();
    return {};
  }
  const wire::MigrationSpec spec = latest_move();
  if (move_ && move_->id != spec.id()) end();
  if (!move_) return wire::has_files(parts_.local_files()) ? fail(kNotTracked) : Result<>();
  if (Result<> same = check_offer(spec); !same) return same;
  // No node of ours may be there while QEMU gives its disks up.
  if (Result<> tidy = bitmaps_.remove_leftovers(); !tidy) return tidy;
  return bitmaps_.check_bases();
}

Result<> DiskRounds::find_last_writes() {
  if (!move_) return {};
  RoundLists& rounds = move_->rounds;
  Result<> found = bitmaps_.peek([&](const auto& written) { rounds.add(written); });
  if (found) rounds.on_stop();
  return found;
}

}  // namespace ferry::qemu
