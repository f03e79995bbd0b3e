#include "tests/sim/disks.h"

#include <cstring>

#include "tests/sim/world.h"

namespace ferry::sim {

using migration::DiskJob;
using migration::PageRange;
using Kind = DiskJob::Kind;
using Mark = wire::DiskMark;

Contents Disks::contents_of(const migration::DiskBlock& block) {
  Contents contents = 0;
  // Safe: a block is far larger.
  std::memcpy(&contents, block.bytes.data(), sizeof contents);
  return contents;
}

migration::DiskBytes Disks::to_bytes(const std::vector<Contents>& blocks) {
  const auto bytes = std::make_shared<std::vector<migration::DiskBlock>>(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    std::memcpy((*bytes)[index].bytes.data(), &blocks[index], sizeof(Contents));  // as above
  }
  return bytes;
}

Disks::Copy& Disks::make(Node node, const wire::VmSpec& vm, uint64_t generation,
                         const std::string& arrived_by) {
  for (Copy& copy : copies_) {
    if (copy.node == node && copy.mark.vm() == vm.vm() && copy.mark.arrived_by() == arrived_by &&
        copy.mark.state() != Mark::SET_ASIDE) {
      return copy;
    }
  }
  Copy& copy = copies_.emplace_back();
  copy.node = node;
  copy.mark.set_state(Mark::ARRIVING);
  copy.mark.set_vm(vm.vm());
  copy.mark.set_generation(generation);
  copy.mark.set_arrived_by(arrived_by);
  copy.cache = copy.saved = std::vector<Contents>(wire::blocks_of(vm.disks()), kGarbage);
  return copy;
}

void Disks::on_launch(Guest& guest, const std::string& arrived_by) {
  if (!guest.spec.has_disks()) return;
  Copy& copy = make(guest.node, guest.spec, guest.generation, arrived_by);
  copy.guest = &guest;
  guest.on_run = [this, &copy] { on_run(copy); };
  guest.on_step = [this, &copy] { write(copy); };
  if (!arrived_by.empty()) return;
  Truth& truth = truths_[guest.spec.vm()];
  for (Contents& contents : copy.cache) {
    contents = world_.random.percent(30) ? kZeros : world_.checker.new_contents();
    truth.emplace_back(1, contents);
  }
  copy.saved = copy.cache;
  copy.mark.set_state(Mark::CURRENT);
  copy.has_run = true;
}

void Disks::on_run(Copy& copy) {
  copy.has_run = true;
  const auto is_last = [](Contents has, const std::vector<Contents>& writes) {
    return has == writes.back();
  };
  demand(wire::may_be_true(copy.mark) &&
             std::ranges::equal(copy.cache, truths_.at(copy.mark.vm()), is_last),
         "promise 6: no stale disk", "{} runs on a stale disk", copy.guest->name());
}

// A flush saves only what the guest has written on this host. The move must have saved the rest.
void Disks::write(Copy& copy) {
  Random& random = world_.random;
  if (!random.percent(10)) return;
  Truth& truth = truths_.at(copy.mark.vm());
  const uint64_t block = random.below(copy.cache.size());
  copy.cache[block] = random.percent(10) ? kZeros : world_.checker.new_contents();
  truth[block].push_back(copy.cache[block]);
  copy.open.insert(block);
  copy.written.insert(block);
  if (!random.percent(20)) return;
  for (const uint64_t saved : std::exchange(copy.written, {}))
    copy.saved[saved] = copy.cache[saved];
  for (std::vector<Contents>& writes : truth) writes.erase(writes.begin(), writes.end() - 1);
  check(copy.mark.vm());
}

void Disks::on_power_loss(Node node) {
  for (Copy& copy : copies_) {
    if (copy.node != node) continue;
    for (size_t block = 0; block < copy.cache.size(); ++block) {
      if (copy.cache[block] == copy.saved[block]) continue;
      if (world_.random.percent(50)) copy.saved[block] = copy.cache[block];
      copy.cache[block] = copy.saved[block];
    }
    check(copy.mark.vm());
  }
}

// The newest copy that may be true is the true one.
void Disks::check(const std::string& vm) const {
  if (world_.checker.is_deleted(vm)) return;
  const Copy* newest = nullptr;
  int current = 0;
  for (const Copy& copy : copies_) {
    if (copy.mark.vm() != vm || !wire::may_be_true(copy.mark)) continue;
    if (copy.mark.state() == Mark::CURRENT) ++current;
    if (!newest || copy.mark.generation() > newest->mark.generation()) newest = &copy;
  }
  demand(current <= 1, "promise 6: one true disk", "{} has {} current disks", vm, current);
  const auto is_new_enough = [](Contents has, const std::vector<Contents>& writes) {
    return std::ranges::count(writes, has) > 0;
  };
  demand(newest != nullptr && std::ranges::equal(newest->saved, truths_.at(vm), is_new_enough),
         "promise 6: saved writes", "the true disk of {} lacks a write that was saved", vm);
}

Disks::Copy& Disks::true_copy_on(Node node, const wire::MigrationSpec& move) {
  const auto found = std::ranges::find_if(copies_, [&](const Copy& copy) {
    return copy.node == node && copy.mark.vm() == move.vm().vm() &&
           copy.mark.generation() == move.generation() && copy.has_run;
  });
  FERRY_CHECK(found != copies_.end());
  return *found;
}

// The one that its waiting process was launched with, even if that has been set aside since.
Disks::Copy& Disks::arriving_copy_on(Node node, const wire::MigrationSpec& move) {
  const auto found = std::ranges::find_if(copies_.rbegin(), copies_.rend(), [&](const Copy& copy) {
    return copy.node == node && copy.mark.arrived_by() == move.id();
  });
  demand(found != copies_.rend(), "promise 6: no harm", "{} opens disks that no launch has made",
         move.id());
  return *found;
}

void Disks::carry_out(Node node, const wire::MigrationSpec& move, wire::Role role,
                      const migration::Record& record, DiskJob& job) {
  Copy& copy = role == wire::SOURCE ? true_copy_on(node, move) : arriving_copy_on(node, move);
  // As Pools does.
  const bool needs_mark =
      job.kind == Kind::kOpen || (job.kind == Kind::kMark && job.mark != Mark::ARRIVING);
  if (needs_mark && copy.mark.state() == Mark::SET_ASIDE) {
    job.failure = "its copy of the disks is gone";
    return;
  }
  const bool needs_room = job.kind == Kind::kWrite || job.kind == Kind::kSync;
  if (needs_room && world_.machines[node].disk_fillers > 0) {
    job.failure = "the pool is full";
    return;
  }
  if (job.kind == Kind::kOpen && role == wire::DESTINATION) job.at = copy.noted;
  if (job.kind == Kind::kList) list(copy, move.id(), job);
  if (job.kind == Kind::kRead) read(copy, job);
  if (job.kind == Kind::kWrite) store(copy, job);
  if (job.kind == Kind::kSync) {
    copy.saved = copy.cache;
    copy.noted = job.at;
  }
  if (job.kind != Kind::kMark || copy.mark.state() == Mark::SET_ASIDE) return;
  copy.mark.set_state(job.mark);
  if (role == wire::SOURCE) {
    copy.mark.set_leaving_by(move.id());
    copy.mark.set_destination(move.destination());
    copy.mark.set_lock(
        std::string(static_cast<const migration::SourceRecord&>(record).lock.view()));
  }
  check(move.vm().vm());
}

// As guest.proto says, but with short lists.
void Disks::list(Copy& copy, const std::string& move, DiskJob& job) {
  constexpr size_t kMostRanges = 8;
  const uint64_t round = job.at.round();
  if (copy.tracked_for != move && round == 0 && job.at.from() == 0) {
    copy.tracked_for = move;
    copy.open_round = 0;
  }
  const bool is_tracked = copy.tracked_for == move && copy.guest->process.alive();
  if (is_tracked && round == copy.open_round && job.at.from() == 0) {
    copy.closed = std::exchange(copy.open, {});
    ++copy.open_round;
  }
  if (!is_tracked || round + 1 != copy.open_round) {
    job.failure = "it does not have that round";
    return;
  }
  for (job.to = job.at.from(); job.to < copy.cache.size() && job.data.size() < kMostRanges;
       ++job.to) {
    if (round == 0 ? copy.cache[job.to] != kZeros : copy.closed.contains(job.to)) {
      migration::append_range(job.data, {job.to, job.to + 1});
    }
  }
  job.is_last = !copy.guest->running() && copy.open.empty();
}

void Disks::read(const Copy& copy, DiskJob& job) {
  std::vector<Contents> data;
  for (const PageRange& range : std::exchange(job.data, {})) {
    for (uint64_t block = range.begin; block < range.end; ++block) {
      const Contents contents = copy.cache.at(block);
      migration::append_range(contents == kZeros ? job.zeros : job.data, {block, block + 1});
      if (contents != kZeros) data.push_back(contents);
    }
  }
  job.bytes = to_bytes(data);
}

void Disks::store(Copy& copy, const DiskJob& job) {
  demand(!wire::may_be_true(copy.mark), "promise 6: no harm",
         "a move writes to the true disk of {}", copy.mark.vm());
  size_t next = 0;
  for (const PageRange& range : job.data) {
    for (uint64_t block = range.begin; block < range.end; ++block) {
      copy.cache.at(block) = contents_of(job.bytes->at(next++));
    }
  }
  for (const PageRange& range : job.zeros) {
    for (uint64_t block = range.begin; block < range.end; ++block) copy.cache.at(block) = kZeros;
  }
}

wire::PoolsView Disks::view(Node node) const {
  wire::PoolsView view;
  if (!world_.has_disks) return view;
  view.pools.emplace_back().set_name("local");
  view.pools.back().set_free_mib(kGiB / kMiB);
  for (const Copy& copy : copies_) {
    if (copy.node == node && copy.mark.state() != Mark::SET_ASIDE) view.marks.push_back(copy.mark);
  }
  return view;
}

void Disks::replace_mark(Node node, const Mark& old, Mark::State state) {
  for (Copy& copy : copies_) {
    if (copy.node != node || copy.mark.SerializeAsString() != old.SerializeAsString()) continue;
    copy.mark.set_state(state);
    copy.mark.clear_leaving_by();
    check(copy.mark.vm());
  }
}

wire::Orders Disks::settlements(Node node) const {
  wire::Orders orders;
  for (const Copy& copy : copies_) {
    const Machine::GuestKey key{copy.mark.vm(), copy.mark.generation()};
    if (copy.node != node || copy.mark.state() != Mark::LEAVING ||
        world_.machines[node].guests.contains(key)) {
      continue;
    }
    bool is_stale = false;
    bool may_change = false;
    for (const Copy& later : copies_) {
      if (later.mark.vm() != key.first || later.mark.generation() <= key.second) continue;
      is_stale |= later.has_run || wire::may_be_true(later.mark);
      // Its agent may yet mark it, or erase its mark.
      may_change |= !later.has_run && later.guest != nullptr && later.guest->is_in_folder &&
                    (later.guest->block.inbound.phase == migration::DestinationPhase::kPrepared ||
                     later.mark.state() == Mark::CURRENT);
    }
    if (may_change) continue;
    wire::SettleDisks& order = *orders.add_settle_disks();
    order.set_vm(key.first);
    order.set_generation(key.second);
    order.set_state(is_stale ? Mark::SET_ASIDE : Mark::CURRENT);
  }
  return orders;
}

}  // namespace ferry::sim
