// A job's attempt at one host: to empty it and, in a roll, to patch it and prove the patch.
// transition() alone changes its stage, by the table in jobs/transitions.cc.
//
//   waiting -> emptying -> latching -> patching -> checking -> soaking -> proven or soaked empty
//      |          '-> emptied (in an evacuation)                  '-> watched
//      '-> watched (it has the patch already)
//
// Any stage may fail, which ends the attempt. A retry is the next one.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/fleet/model/holds.h"
#include "core/fleet/model/status.h"

namespace ferry::fleet {

// An operator's order that takes effect only once its host is heard (jobs/pending.h).
using PendingOrder = records::Host::Pending;

struct Attempt {
  enum Stage {
    kWaiting,  // its roll has not reached it
    kEmptying,
    kLatching,  // empty, its turn has come, and it has been asked to say that it is safe
    kEmptied,
    // From here on it may have the patch.
    kPatching,  // called safe to reboot
    kChecking,  // back from its patch: the health command runs, and then it is opened
    kWatched,   // it proves nothing: it had the patch before the job, or gave way (jobs/soak.h)
    kSoaking,
    kProven,
    kSoakedEmpty,  // no guest was left to try it with, so it is proven for its own cell alone
    kFailed,       // or skipped
  };

  // How far the command of this phase has come.
  enum class Run {
    kNotAsked,
    kAsked,
    kRan,      // the patch command has succeeded, but may have arranged a reboot
    kSettled,  // it has also said that none is pending
    kDone,     // the health command has passed, or an operator vouches for the host
  };

  // What holds only in the present phase.
  struct Visit {
    uint64_t boot = 0;   // the host's, as the phase began
    uint64_t batch = 0;  // the writes that record the phase; 0 if an earlier leader began it
    Time since;          // by Model::awake()
    Run run = Run::kNotAsked;
    Stamp ran_at = 0;          // a report that echoes this was made after the command's end
    bool awaits_room = false;  // it was retried while away, and has not been called safe since
    std::optional<PendingOrder> vouched;  // an operator has said that it is patched
    Failure failure;                      // none if it was only skipped
    bool is_skipped = false;
    uint32_t repeats = 0;     // of the patch command, after runs that left a reboot to come
    Duration earlier_runs{};  // how long those took, with their reboots
  };

  // The host as it was before its patch.
  struct Baseline {
    std::string hardware;
    uint64_t abilities = 0;  // a digest
    uint64_t pages = 0;
    double rate = 0;                // in bytes a second; 0 = unknown
    bool rate_is_of_peers = false;  // since its own was unknown (jobs/speed.h)
  };

  // What it has shown since its patch (jobs/symptoms.h).
  struct Findings {
    bool had_level = false;  // its job's
    bool is_slow = false;
    bool had_mishap = false;             // a guest has hung on it, or has restarted in its soak
    bool fell_silent_alone = false;      // for a while, though the rest of its rack was heard
    bool is_silent_alone = false;        // and is still, so that has yet to count
    bool is_silent_unexplained = false;  // it is silent now, and not as part of its rack's outage
    bool is_away_with_rack =
        false;                  // it is down for its patch, and its rack's outage explains that
    bool is_set_aside = false;  // with its rack, even before its patch
    bool guests_hung_together = false;  // it fails for that once they have woken
    std::string hung_guest;             // its id, if one hangs now
    Table<uint32_t> reboots;  // of each guest of its soak, by id: those that are accounted for
    std::set<std::string> failed_arrivals;  // their guests or sources, since one last arrived
    double best_rate = 0;        // once that is quick, or has nothing to be compared with
    uint64_t untimed_pages = 0;  // that came unwatched, or from a source that is slow itself
    struct SlowMoves {           // those for which it `is_slow`, as in Host::Watch
      std::vector<std::string> peers;
      double rate = 0;
      double shares = 0;
    };
    SlowMoves slow_moves;
  };

  // What only its job's report needs, since the rest changes as the host goes on.
  struct ForReport {
    std::optional<std::string> level;  // before its patch; none until the host has been heard
    bool was_canary = false;
    std::string pardoned_failure;
  };

  // It rises as an attempt fails, and so tells a run of the patch command from those before it.
  uint32_t number = 0;
  std::string job;          // the latest that covered the host
  std::string first_level;  // the host's, as it joined that job
  Stage stage = kWaiting;
  Stage failed_in = kWaiting;
  bool is_canary = false;
  double patch_began_at = 0;  // the Unix time of its command's first run
  Visit visit;
  Baseline before;
  Findings findings;
  ForReport for_report;

  // Its stage, or the one in which it failed.
  Stage reached() const { return stage == kFailed ? failed_in : stage; }
  bool may_have_patch() const { return reached() >= kPatching; }
  bool has_passed_its_check() const { return reached() >= kWatched; }
  bool is_proven() const { return stage == kProven || stage == kSoakedEmpty; }
  Phase::Phase phase() const { return phase_of(stage); }

  // A phase is a stage, but for those in which the job has done its work on the host.
  static constexpr Phase::Phase phase_of(Stage stage) {
    switch (stage) {
      case kWaiting:
        return Phase::WAITING;
      case kEmptying:
        return Phase::EMPTYING;
      case kLatching:
        return Phase::LATCHING;
      case kPatching:
        return Phase::PATCHING;
      case kChecking:
        return Phase::CHECKING;
      case kFailed:
        return Phase::FAILED;
      default:
        return Phase::DONE;
    }
  }
};

struct HostIntent {
  std::string name;
  Holds holds;
  Attempt attempt;

  // When an operator last cordoned, uncordoned or evacuated it, in Unix milliseconds. The host
  // keeps that while it is closed, so one that knows a later date shows that its record is old.
  uint64_t closed_at = 0;
  bool awaits_date = false;  // its evacuation began before its leader had heard it

  // Lifting a cordon also lifts "safe to reboot", so a stored order is checked first (pending.h).
  std::optional<PendingOrder> reopening;
  bool reopen = false;  // this leader has ordered it
  Stamp reopened_at = 0;

  // These outlast an attempt.
  std::string uncleared_by;  // an earlier roll of no level that patched it; it counts if held
  // When it last began a patch or a soak. It only rises, so a record with less has gone back.
  double turned_at = 0;
  std::optional<std::string> untried_level;  // see has_untried_patch() in jobs/guard.h
  std::optional<uint64_t> doomed_boot;       // see judge_silent_run() in jobs/patching.cc
};

}  // namespace ferry::fleet
