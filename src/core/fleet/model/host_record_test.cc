// Records as 0.2 and 0.3 wrote them, and as 0.3 will read ours.
#include "core/fleet/model/host_record.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace ferry::fleet::host_record {
namespace {

using Record = records::Host;

Record parse(const std::string& text) {
  Record record;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &record)) << text;
  return record;
}

Record rewritten(const HostIntent& intent) {
  Record record;
  write_intent(intent, record);
  return record;
}

// The rule by which a leader of 0.3 gives no guest to a host that is in no job.
bool release_3_keeps_closed(const Record& record) {
  const bool is_uncordoned = record.phase() == Record::FAILED && !record.cordoned();
  return record.cordoned() || record.evacuated() ||
         (!record.patch_failure().empty() && !is_uncordoned);
}

// Every mixture of the fields that close a host, in every phase and trial.
std::vector<Record> all_records() {
  std::vector<Record> records;
  for (int phase = Record::Phase_MIN; phase <= Record::Phase_MAX; ++phase) {
    for (int trial = Record::Trial_MIN; trial <= Record::Trial_MAX; ++trial) {
      for (int bits = 0; bits < 16; ++bits) {
        Record& record = records.emplace_back();
        record.set_phase(static_cast<Record::Phase>(phase));
        record.set_trial(static_cast<Record::Trial>(trial));
        record.set_cordoned((bits & 1) != 0);
        record.set_cordon_reason((bits & 3) == 3 ? "a fan is broken" : "");
        record.set_evacuated((bits & 4) != 0);
        record.set_patch_failure((bits & 8) != 0 ? "its patch command failed" : "");
      }
    }
  }
  return records;
}

TEST(HostRecords, AHostIsClosedInBothReleasesOrInNeither) {
  for (const Record& record : all_records()) {
    const HostIntent intent = read_intent(record);
    const Record again = rewritten(intent);
    SCOPED_TRACE(record.ShortDebugString());
    EXPECT_EQ(intent.holds.any(), release_3_keeps_closed(record));
    EXPECT_EQ(release_3_keeps_closed(again), release_3_keeps_closed(record));
    EXPECT_EQ(again.phase(), record.phase());
    EXPECT_EQ(again.patch_failure(), record.patch_failure());
    EXPECT_EQ(read_intent(again).holds, intent.holds);
  }
}

TEST(HostRecords, EveryHoldInEveryStageKeepsAHostClosedAfterGoingBack) {
  for (int stage = Attempt::kWaiting; stage <= Attempt::kFailed; ++stage) {
    for (const Hold::Owner owner : Holds::kOwners) {
      HostIntent intent{.attempt = {.stage = static_cast<Attempt::Stage>(stage)}};
      intent.holds.place(owner, 100, "a reason");
      const Record record = rewritten(intent);
      EXPECT_TRUE(release_3_keeps_closed(record)) << record.ShortDebugString();
      EXPECT_TRUE(read_intent(record).holds.has(owner));
      EXPECT_EQ(read_intent(record).attempt.stage, stage);
    }
  }
}

TEST(HostRecords, ARecordFromMidRollComesBackWhole) {
  for (const std::string stage :
       {"phase: PATCHING trial: FLASHED awaits_room: true patch_failure: 'late'",
        "phase: CHECKING trial: FLASHED vouched { store: 1 term: 2 sequence: 3 }",
        "phase: DONE trial: WATCHED", "phase: DONE trial: SOAKING canary: true",
        "phase: DONE trial: PROVEN cordoned: true cordon_reason: 'fan' evacuated: true",
        "phase: DONE trial: SOAKED_EMPTY reopening { store: 1 by_operator: true }",
        "phase: FAILED trial: PROVEN cordoned: true patch_failure: 'it is dead' skipped: true",
        "phase: FAILED trial: FLASHED patch_failure: 'lifted since'", "phase: FAILED skipped: true",
        "phase: WAITING", "phase: EMPTYING awaits_date: true", "phase: LATCHING"}) {
    const Record record = parse(stage + R"(
        name: 'a' job: 'roll' patch_level: 'old' times_failed: 2 phase_incarnation: 7 closed_at: 9
        changed_at { cordon: 30 patch_failure: 20 evacuated: 10 } doomed_boot: 7
        hardware: 'x' abilities_before: 4 pages_before: 5 rate_before: 6 uncleared_by: 'pilot'
        had_level: true slow: true had_mishap: true fell_silent_alone: true is_silent_alone: true
        guests_hung_together: true hung_guest: 'g' patch_repeats: 2 failed_arrivals: 'g'
        rate_is_of_peers: true rate_since: 3 untimed_pages: 5 slow_peers: 'b' slow_rate: 1
        slow_shares: 2)");
    EXPECT_EQ(rewritten(read_intent(record)).DebugString(), record.DebugString());
  }
}

TEST(HostRecords, ARecordOfRelease2HasNoReasonsAndNoTrial) {
  EXPECT_TRUE(read_intent(parse("cordoned: true")).holds.has(Hold::kOperator));
  const HostIntent failed = read_intent(parse("cordoned: true phase: FAILED patch_failure: 'x'"));
  EXPECT_TRUE(failed.holds.has(Hold::kFailure));
  EXPECT_FALSE(failed.holds.has(Hold::kOperator));  // or no retry could open it
  EXPECT_TRUE(read_intent(parse("phase: PATCHING")).attempt.may_have_patch());
}

TEST(HostRecords, ALaterFailureUnderRelease3IsThePatchsAgain) {
  HostIntent intent{.attempt = {.number = 1, .stage = Attempt::kFailed}};
  intent.holds.place(Hold::kFailure, 100, "its rack was silent", Blame::kSomethingElse);
  Record record = rewritten(intent);
  EXPECT_EQ(read_intent(record).holds[Hold::kFailure].blame, Blame::kSomethingElse);
  record.set_times_failed(2);
  EXPECT_EQ(read_intent(record).holds[Hold::kFailure].blame, Blame::kPatch);
}

TEST(HostRecords, OfTwoCellsCopiesOfAHoldTheLaterWinsAndATieStaysClosed) {
  for (const Hold::Owner owner : Holds::kOwners) {
    HostIntent intent;
    intent.holds.place(owner, 100, "a reason");
    const Record closed = rewritten(intent);
    intent.holds.lift(owner, 50);  // by a clock that is behind
    const Record lifted = rewritten(intent);
    Record tied;
    *tied.mutable_changed_at() = closed.changed_at();
    const auto is_closed_by = [](const Record& from, Record to) {
      take_over_holds(from, to);
      return read_intent(to).holds.any();
    };
    EXPECT_FALSE(is_closed_by(closed, lifted));
    EXPECT_FALSE(is_closed_by(lifted, closed));
    EXPECT_TRUE(is_closed_by(closed, tied));
    EXPECT_TRUE(is_closed_by(tied, closed));
  }
}

}  // namespace
}  // namespace ferry::fleet::host_record
