#include "core/host/disk_copies.h"

#include <algorithm>

#include "wire/proof.h"

namespace ferry::host {
namespace {

Guest::Key key_of(const wire::DiskMark& mark) {
  return {VmId(mark.vm()), Generation(mark.generation())};
}

}  // namespace

const Guest* DiskCopies::guest_of(const Mark& mark) const {
  const auto found = guests_.find(key_of(mark));
  return found == guests_.end() ? nullptr : found->second.get();
}

// A guest that is still being launched knows nothing of the copy, for an old store may have ordered
// it again. One whose process has ended will never run here again.
const Guest* DiskCopies::user_of(const Mark& mark) const {
  const Guest* guest = guest_of(mark);
  if (guest == nullptr || !guest->has_process()) return nullptr;
  const Guest::Stage stage = guest->stage();
  return stage == Guest::Stage::kAdmitted || stage == Guest::Stage::kLaunched ? nullptr : guest;
}

wire::DiskMark::State DiskCopies::due_state(const Mark& mark) const {
  const Guest* guest = guest_of(mark);
  if (mark.state() == Mark::SET_ASIDE || (guest && guest->stage() == Guest::Stage::kFound)) {
    return mark.state();
  }
  if (needs_no_mark(mark)) return Mark::UNMARKED;
  if (mark.state() == Mark::ARRIVING) {
    if (!guest || guest->arrived_by() != mark.arrived_by()) return Mark::SET_ASIDE;
    // An agent of an earlier release may have started it, and knows nothing of marks.
    const wire::GuestReport::State state = guest->state();
    const bool runs = state == wire::GuestReport::RUNNING || state == wire::GuestReport::SPLIT;
    return runs ? Mark::CURRENT : Mark::ARRIVING;
  }
  if (const Guest* user = user_of(mark)) {
    // Its records outlast an agent, and show that it was given back or never left.
    const bool has_stayed = (!user->outbound() || mark.is_withdrawn()) && !user->is_handed_over();
    return has_stayed ? Mark::CURRENT : mark.state();
  }
  const auto order = ordered_.find(key_of(mark));
  const auto known = after_move_.find(mark.leaving_by());
  // A deletion comes second, so that it keeps no files in doubt that are known to be true or stale.
  if (known != after_move_.end() &&
      (order == ordered_.end() || order->second.state() == Mark::SET_ASIDE)) {
    return known->second;
  }
  return order == ordered_.end() ? mark.state() : state_by(order->second, mark);
}

// A destination that has lost its guest in the move keeps its mark. That shows a leader that the
// source's copy is not the true one. The VM may be started there again, as a later generation.
bool DiskCopies::needs_no_mark(const Mark& mark) const {
  if (!wire::has_files(mark.disks()) || mark.state() == Mark::KEPT) return false;
  const bool is_current = mark.state() == Mark::CURRENT;
  if (!mark.is_sources()) {
    const auto found = guests_.lower_bound(key_of(mark));
    return is_current && found != guests_.end() && found->first.first.value == mark.vm() &&
           !found->second->inbound() && found->second->state() == wire::GuestReport::RUNNING;
  }
  const Guest* guest = user_of(mark);
  if (!guest) return is_current;
  const MigrationPtr& move = guest->outbound();
  return move ? move->spec().id() != mark.arrived_by() : !guest->is_handed_over();
}

// For a copy whose mark is to stay as it is. A lost guest may be kept for days on either host.
bool DiskCopies::may_need_paths(const Mark& mark) const {
  if (mark.state() == Mark::ARRIVING) {
    const Guest* guest = guest_of(mark);
    return guest->stage() == Guest::Stage::kFound ||
           guest->inbound_record().phase != migration::DestinationPhase::kRefused;
  }
  if (mark.state() != Mark::LEAVING) return true;
  // A QEMU that is given its VM back opens the files again. None is once its VM has started. One
  // whose destination was wrongly called dead may be, and then waits a tick for its paths.
  const Guest* user = user_of(mark);
  return user && user->stage() != Guest::Stage::kKept &&
         !(user->outbound() && user->outbound()->report().state() == wire::TRANSFERRING);
}

// To delete a real VM has never deleted its files, and its owner may be about to start it anew.
wire::DiskMark::State DiskCopies::state_by(const wire::SettleDisks& order, const Mark& mark) {
  if (order.state() != Mark::SET_ASIDE || !wire::has_files(mark.disks()) || order.deletes_files()) {
    return order.state();
  }
  return mark.state() == Mark::CURRENT ? Mark::UNMARKED : Mark::KEPT;
}

void DiskCopies::tick() {
  const wire::PoolsView view = machine_.view_pools();
  for (const Mark& mark : view.marks) {
    const Mark::State due = due_state(mark);
    // Promise 6: anybody could start a VM from files that are at their paths.
    const bool has_paths = wire::has_files(mark.disks()) && !mark.is_withdrawn();
    if (due != mark.state() || (has_paths && !may_need_paths(mark))) {
      machine_.replace_mark(mark, due);
    }
  }
  if (!view.has_looked) return;
  std::erase_if(after_move_, [&](const auto& known) {
    return std::ranges::count(view.marks, known.first, &Mark::leaving_by) == 0;
  });
  std::erase_if(ordered_, [&](const auto& order) {
    return std::ranges::none_of(view.marks, [&](const Mark& mark) {
      return key_of(mark) == order.first && wire::may_be_true(mark) &&
             mark.state() != state_by(order.second, mark);
    });
  });
}

// A source completes only on the proof. But if its guest has run here since the commit, both
// copies may have writes that the other lacks. An order that is turned down has an outcome too,
// with no report, and that says nothing of how the move ended.
void DiskCopies::note_outcome(const wire::Outcome& outcome) {
  if (outcome.role() != wire::SOURCE || !wire::moves_disks(outcome.migration()) ||
      !outcome.has_last_report()) {
    return;
  }
  if (outcome.result() == wire::Outcome::COMPLETED && outcome.cause() != wire::RAN_AFTER_COMMIT) {
    after_move_[outcome.id()] = Mark::SET_ASIDE;
  } else if (outcome.result() == wire::Outcome::ABORTED ||
             outcome.cause() == wire::DIED_BEFORE_COMMIT) {
    after_move_[outcome.id()] = Mark::CURRENT;
  }
}

void DiskCopies::note_proof(const std::string& proof) {
  for (const wire::PoolsView view = machine_.view_pools(); const Mark& mark : view.marks) {
    if (mark.state() == Mark::LEAVING && wire::opens(proof, mark.lock())) {
      after_move_[mark.leaving_by()] = Mark::SET_ASIDE;
    }
  }
}

void DiskCopies::note_deletion(const Guest::Key& key) { ordered_[key].set_state(Mark::SET_ASIDE); }

Result<> DiskCopies::settle(const wire::SettleDisks& order) {
  const Guest::Key key{VmId(order.vm()), Generation(order.generation())};
  if (order.state() != Mark::CURRENT && order.state() != Mark::SET_ASIDE) {
    return fail("disks are settled as CURRENT or SET_ASIDE");
  }
  if (guests_.contains(key)) return fail("disks can't be settled while their guest is here");
  ordered_[key] = order;
  return {};
}

bool DiskCopies::has_doubts() const {
  const wire::PoolsView view = machine_.view_pools();
  return !view.has_looked || std::ranges::count(view.marks, Mark::LEAVING, &Mark::state) > 0;
}

void DiskCopies::add_to(wire::Report& report) const {
  const wire::PoolsView view = machine_.view_pools();
  for (const wire::DiskPool& pool : view.pools) *report.add_pools() = pool;
  for (const Mark& mark : view.marks) {
    if (guest_of(mark) || mark.state() == Mark::SET_ASIDE || mark.state() == Mark::KEPT) continue;
    *report.add_disks_in_doubt() = mark;
  }
}

}  // namespace ferry::host
