// What a leader concludes. The Judge works it out, and the Reconciler puts it in place.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/fleet/model/decisions.h"
#include "core/fleet/model/experience.h"
#include "core/fleet/model/observed.h"
#include "core/fleet/planner/layout.h"
#include "core/fleet/records.pb.h"
#include "wire/census.h"

namespace ferry::fleet {

using Phase = records::Host;  // for its Phase values

// Whether the image is kept for an operator, since the other side of its move was called dead.
inline bool is_kept(wire::GuestReport::State state) {
  return state == wire::GuestReport::KEPT || state == wire::GuestReport::ORPHANED;
}

inline bool disobeys(const wire::GuestCondition& condition) {
  return condition.trouble() != condition.NONE && condition.trouble() != condition.SHUT_DOWN &&
         !wire::is_enrolled(condition);
}

// Whether the guest is well, but executes nothing.
inline bool is_at_rest(const wire::GuestCondition& condition) {
  return condition.suspended() || condition.asleep();
}

struct HostStatus {
  std::optional<api::HostState> state;  // none until it is first judged
  HostFacts recorded;
  bool declared_dead = false;  // the store keeps this too
  bool powered_off = false;
  bool missed = false;  // it has been silent for long enough to say so
  bool reachable = false;
  bool steady = false;           // reachable, and not flapping
  bool out_for_failure = false;  // of a patch, until it passes one or an operator uncordons it
  bool takes_guests = false;
  bool reopening = false;  // it has yet to obey an order to lift its cordon
  bool says_safe = false;  // it reports safe to reboot, and no uncordon can be on its way
  bool safe_to_reboot = false;
  bool rebooted_for_patch = false;
  bool keeps_only_lost_images = false;
  bool has_guest_orders = false;  // a guest is to be created, verified or deleted there
  bool has_lied = false;
  bool is_unaccounted = false;  // no leader of this store has heard it, so it may have any guest
  bool retired = false;         // silent, empty and not in the hosts file, so it is no longer shown
  bool has_disobedient_guest = false;
  // What keeps it from being empty, apart from its guests (wire/census.h). A job gives up on a host
  // that has unknown domains, and waits for one that only may have.
  std::string blocker;
  bool has_unknown_domains = false;

  uint64_t addressee = 0;  // the boot that orders go to; 0 while there is no connection
  Stamp as_of = 0;         // the orders that it has answered; 0 = not heard in this term

  uint64_t used_pages = 0;     // including the guests that are on their way there
  uint32_t used_vcpus = 0;     // of those guests
  std::vector<Label> labels;   // anti-affinity labels, of the same guests
  std::vector<Label> members;  // those of the living guests that are placed here, heard or not

  // What it adds to the figures of its unfinished job.
  const Job* job = nullptr;
  bool done = false;
  uint32_t waiting_guests = 0;
  uint64_t waiting_pages = 0;

  bool dead() const { return powered_off || declared_dead; }
  bool operator==(const HostStatus&) const = default;
};

struct VmStatus {
  struct Recorded {
    Life::Life life = Life::ALIVE;
    std::string reason;
    const Host* host = nullptr;
    uint64_t incarnation = 0;
    uint64_t generation = 0;
    bool shut_down = false;  // it is LOST only because it powered itself off, which is no loss
    std::vector<std::string> lost_by;  // the jobs that count it as lost
    Table<uint64_t> claims;            // see VmObserved
    bool vanished = false;  // it is LOST with no sign of a death, so it is only presumed lost
    uint64_t store = 0;     // the id of the store whose leader last had word of it
    Table<uint64_t> settled_against;
    bool is_confirmed = false;  // an operator has said that it is on `host`
    bool is_sought = false;  // it is DELETING, but may be on a host that no leader has heard since
    bool awaits_domain = false;  // it is enrolled, and no leader has heard that its VM has come
    bool is_proven = false;  // it is LOST on no operator's word, so a restore leaves it in no doubt

    bool operator==(const Recorded&) const = default;
  };
  struct Verification {
    std::string id;  // empty if none was asked for
    api::Verification::Result result = api::Verification::pending;
    std::string reason;

    bool pending() const { return !id.empty() && result == api::Verification::pending; }
    bool operator==(const Verification&) const = default;
  };

  std::optional<api::Vm::State> state;  // none until it is first judged, and once it is gone
  Recorded recorded;
  std::string suspicion;  // why it is presumed lost
  bool moving = false;
  bool has_image = false;
  bool has_only_handed_over_images = false;  // of generations before the recorded one
  bool runs_whole = false;
  bool enrolled = false;  // it is `stopped` only because its domain has yet to come under Ferry
  bool awaits_creation = false;
  std::vector<const Host*> other_images;  // the hosts besides its own that have one
  uint64_t born_batch = 0;                // the batch of writes that records that it has run
  Verification verification;

  bool is_alive() const { return recorded.life <= Life::CREATING; }
  bool can_be_planned() const { return is_alive() && !moving; }
  bool is_sick() const {
    return (state == api::Vm::stopped && !enrolled) || state == api::Vm::unresponsive ||
           (state == api::Vm::presumed_lost && !recorded.vanished);
  }
  // Nothing more is expected of it.
  bool is_settled() const {
    return (recorded.life == Life::FAILED || recorded.life == Life::LOST) && !moving;
  }
  bool operator==(const VmStatus&) const = default;
};

struct MigrationStatus {
  bool listed = false;  // false until it is first judged, and once it is dropped
  api::Migration::State state = api::Migration::queued;
  wire::Reason reason;
  double ended_at = 0;
  double stall_s = 0;
  uint32_t ranges_missing = 0;
  std::array<uint64_t, 4> counts{};  // the other figures that a late report may raise
  uint32_t unmeasured_stall_s = 0;   // see status/stall.h
  bool source_unheard = false;       // it has completed, on its destination's word alone

  bool committed = false;
  wire::Reason abort_reason;  // why both sides are asked to give up, if they are
  bool source_gone = false;   // it has no image for this migration, and will never have one
  bool destination_gone = false;
  bool needs_room = false;  // on its destination, which does not list it yet
  bool one_sided = false;   // one host's claim, which the other denies: it holds nothing up

  // A move whose guest was also resumed on its source has a reason. For all that the leader
  // decides and stores it is like any completed move, but it is never shown as one.
  api::Migration::State shown_state() const {
    return state == api::Migration::completed && !reason.empty() ? api::Migration::ran_twice
                                                                 : state;
  }
  bool ended() const { return state >= api::Migration::completed; }
  bool in_flight() const { return listed && !ended(); }
  bool operator==(const MigrationStatus&) const = default;
};

struct JobStatus {
  std::optional<api::Job::State> state;  // none until its submission is announced
  Members<Host> hosts;                   // these are kept only while it is unfinished
  Members<Vm> moved;                     // the guests that it has moved, and not lost
  uint32_t hosts_done = 0;
  uint32_t waiting_guests = 0;
  uint64_t waiting_pages = 0;
  uint32_t failed_moves = 0;
};

// How a guest's moves have gone since one last completed.
struct Attempts {
  uint32_t failed = 0;
  Time retry_at;
  std::vector<std::pair<const Host*, Setbacks>> tried;  // the destinations of those that failed
  std::string last_failure;
  Rejections rejections;
  struct OverLimit {  // see jobs/loss_limits.h
    Time until;
    std::string rules;  // the digest of those that it missed
    std::string reason;
  };
  OverLimit over_limit;
};

}  // namespace ferry::fleet
