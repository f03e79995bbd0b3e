#include "programs/store_member/restart.h"

#include <gmock/gmock.h>

namespace ferry::store_member {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Member "sN" has the id N.
MemberStatus stopped(uint64_t id, uint64_t term, uint64_t index,
                     const std::vector<uint64_t>& voters = {1, 2, 3}) {
  MemberStatus member;
  member.set_name("s" + std::to_string(id));
  member.set_store(1);
  member.mutable_log()->set_member_id(id);
  member.mutable_log()->set_last_term(term);
  member.mutable_log()->set_last_index(index);
  member.mutable_log()->mutable_voters()->Add(voters.begin(), voters.end());
  return member;
}

MemberStatus running(MemberStatus member) {
  member.set_running(true);
  return member;
}

MemberStatus empty(const std::string& name) {
  MemberStatus member;
  member.set_name(name);
  return member;
}

TEST(Restart, LeavesOutTheOldDisk) {
  EXPECT_THAT(*choose_who_restarts({stopped(1, 2, 90), stopped(2, 2, 91), stopped(3, 2, 10)}),
              UnorderedElementsAre("s1", "s2"));
}

TEST(Restart, ALaterTermBeatsALongerLog) {
  EXPECT_THAT(*choose_who_restarts({stopped(1, 3, 50), stopped(2, 3, 50), stopped(3, 2, 99)}),
              UnorderedElementsAre("s1", "s2"));
}

TEST(Restart, ALaggingSurvivorGetsTheBestDiskAndNoOther) {
  EXPECT_THAT(
      *choose_who_restarts({running(stopped(1, 2, 5)), stopped(2, 2, 91), stopped(3, 2, 10)}),
      UnorderedElementsAre("s2"));
}

TEST(Restart, NobodyStartsWhileAMajorityElects) {
  EXPECT_THAT(*choose_who_restarts(
                  {running(stopped(1, 2, 9)), running(stopped(2, 2, 9)), stopped(3, 2, 9)}),
              IsEmpty());
}

TEST(Restart, OneThatCannotStartIsLeftOutUnlessItIsNeeded) {
  MemberStatus unable = stopped(3, 2, 9);
  unable.set_cannot_start(true);
  const auto chosen_with = [&](const MemberStatus& second) {
    return *choose_who_restarts({stopped(1, 2, 5), second, unable});
  };
  EXPECT_THAT(chosen_with(stopped(2, 2, 9)), UnorderedElementsAre("s1", "s2"));
  EXPECT_THAT(chosen_with(stopped(2, 2, 8)), UnorderedElementsAre("s2", "s3"));
  EXPECT_THAT(chosen_with(empty("s2")), UnorderedElementsAre("s1", "s3"));
}

TEST(Restart, ALearnerIsNoVoter) {
  EXPECT_THAT(*choose_who_restarts({running(stopped(1, 2, 9, {1, 2})), stopped(2, 2, 8, {1, 2}),
                                    running(stopped(3, 2, 9, {1, 2}))}),
              UnorderedElementsAre("s2"));
}

TEST(Restart, TheFoundersOldDiskCannotElectItself) {
  EXPECT_FALSE(choose_who_restarts({stopped(1, 2, 4, {1}), stopped(2, 2, 90), empty("s3")}));
}

TEST(Restart, ADiskOfAnEarlierStoreCountsForNothing) {
  MemberStatus earlier = stopped(3, 40, 9000);
  earlier.set_store(0);
  EXPECT_THAT(*choose_who_restarts({stopped(1, 2, 9), stopped(2, 2, 9), earlier}),
              UnorderedElementsAre("s1", "s2"));
}

TEST(Restart, ALaterStoreThatIsAstrayHasNoClaim) {
  MemberStatus later = stopped(3, 2, 4, {3});
  later.set_store(2);
  EXPECT_THAT(*choose_who_restarts({stopped(1, 2, 9), stopped(2, 2, 9), later}),
              UnorderedElementsAre("s3"));
  later.set_is_astray(true);
  EXPECT_THAT(*choose_who_restarts({stopped(1, 2, 9), stopped(2, 2, 9), later}),
              UnorderedElementsAre("s1", "s2"));
}

TEST(Restart, ADamagedDiskIsLeftOutUnlessItAloneHasCommittedWrites) {
  MemberStatus damaged = stopped(3, 2, 12);
  damaged.set_trouble("a bit has flipped");
  damaged.set_commit(9);
  EXPECT_THAT(*choose_who_restarts({stopped(1, 2, 9), stopped(2, 2, 5), damaged}),
              UnorderedElementsAre("s1", "s2"));
  damaged.set_commit(10);
  EXPECT_THAT(choose_who_restarts({stopped(1, 2, 9), stopped(2, 2, 5), damaged}).error(),
              HasSubstr("on s3, a bit has flipped"));
}

TEST(Restart, ADamagedDiskThatMayBeAheadIsWaitedFor) {
  MemberStatus damaged = stopped(3, 2, 10);
  damaged.set_trouble("a bit has flipped");
  *damaged.mutable_reach() = damaged.log();
  const auto restarts = [&] {
    return choose_who_restarts({stopped(1, 2, 9), stopped(2, 2, 5), damaged}).has_value();
  };
  EXPECT_FALSE(restarts());
  damaged.set_store(0);  // its label is damaged
  EXPECT_FALSE(restarts());
  damaged.mutable_reach()->set_last_index(9);
  EXPECT_TRUE(restarts());
  damaged.mutable_reach()->set_cluster_id(7);
  EXPECT_FALSE(restarts());
}

// Member "sN" holds the Nth version of one record. Names those that are found to be damaged.
std::vector<std::string> damaged_among(const std::vector<std::pair<uint32_t, bool>>& versions) {
  std::vector<MemberStatus> members;
  for (const auto& [checksum, is_in_log] : versions) {
    auto* record = members.emplace_back(stopped(members.size() + 1, 2, 9)).add_records();
    record->set_checksum(checksum);
    record->set_is_in_log(is_in_log);
  }
  find_damage(members);
  std::vector<std::string> names;
  for (const auto& member : members) {
    if (!member.trouble().empty()) names.push_back(member.name());
  }
  return names;
}

TEST(Restart, ALogOrElseTheOtherMembersSayWhichDatabaseIsRight) {
  EXPECT_THAT(damaged_among({{7, false}, {7, false}}), IsEmpty());
  EXPECT_THAT(damaged_among({{7, false}, {8, true}}), UnorderedElementsAre("s1"));
  EXPECT_THAT(damaged_among({{7, false}, {8, false}, {7, false}}), UnorderedElementsAre("s2"));
  EXPECT_THAT(damaged_among({{7, false}, {8, false}}), UnorderedElementsAre("s1", "s2"));
}

TEST(Restart, NamesTheSurvivorWhenAMajorityOfDisksAreGone) {
  EXPECT_THAT(choose_who_restarts({empty("s1"), stopped(2, 2, 9), empty("s3")}).error(),
              HasSubstr("stop s2"));
}

TEST(Restart, ARecoveryIsSentToTheMostCompleteDisk) {
  const MemberStatus own = stopped(1, 2, 9);
  EXPECT_TRUE(check_most_complete(own, {stopped(2, 2, 9), stopped(3, 1, 50), empty("s4")}));
  EXPECT_THAT(check_most_complete(own, {stopped(2, 2, 10), stopped(3, 3, 9)}).error(),
              HasSubstr("the disk of s3"));
  EXPECT_FALSE(check_most_complete(empty("s2"), {own}));
  EXPECT_TRUE(check_most_complete(empty("s2"), {empty("s3")}));

  MemberStatus later = stopped(2, 1, 3);
  later.set_store(2);
  EXPECT_FALSE(check_most_complete(own, {later}));
  EXPECT_TRUE(check_most_complete(later, {own}));
  later.set_is_astray(true);
  EXPECT_TRUE(check_most_complete(own, {later}));

  MemberStatus only_a_database = empty("s2");
  only_a_database.set_store(1);
  only_a_database.set_commit(10);
  EXPECT_FALSE(check_most_complete(own, {only_a_database}));
  EXPECT_TRUE(check_most_complete(only_a_database, {own}));
}

TEST(Restart, AVoterIsGoneOnlyIfNoSoundDiskIsItsOwn) {
  MemberStatus damaged = stopped(2, 2, 9);
  damaged.set_trouble("a bit has flipped");
  const auto is_gone_with = [](const MemberStatus& second) {
    return is_voter_gone(2, {running(stopped(1, 2, 9)), second, empty("s3")});
  };
  EXPECT_TRUE(is_gone_with(empty("s2")));
  EXPECT_TRUE(is_gone_with(damaged));
  EXPECT_TRUE(is_gone_with(stopped(7, 1, 3)));  // from before it last joined
  EXPECT_FALSE(is_gone_with(stopped(2, 1, 3)));
  EXPECT_FALSE(is_gone_with(running(damaged)));
}

TEST(Restart, TheBestLogNotesNewAddressesWhileNobodyRuns) {
  MemberStatus best = stopped(2, 2, 9);
  *best.mutable_log()->mutable_next_voters() = best.log().voters();
  best.mutable_log()->mutable_urls()->insert({{1, "a"}, {2, "b"}, {3, "c"}});
  const auto moved = [&](const MemberStatus& first, const std::string& url) {
    return find_moved_voters({first, best, empty("s3")}, {"s1", "s2"},
                             {{"s1", url}, {"s2", "b"}, {"s3", "z"}})
        .value_or(Readdressing());
  };
  constexpr auto kUpdate = EtcdFile::MemberChange::UPDATE;
  EXPECT_THAT(moved(stopped(1, 2, 8), "a").changes, IsEmpty());
  EXPECT_THAT(moved(running(stopped(1, 2, 8)), "x").changes, IsEmpty());
  EXPECT_EQ(moved(stopped(1, 2, 8), "x").member, "s2");
  EXPECT_EQ(moved(stopped(1, 2, 8), "c").changes,
            (std::vector<MemberChange>{{kUpdate, 3, "unixs://empty-seat:9"}, {kUpdate, 1, "c"}}));
}

MemberStatus of_store(uint64_t store, const std::vector<uint64_t>& lineage, MemberStatus member) {
  member.set_store(store);
  member.mutable_lineage()->Add(lineage.begin(), lineage.end());
  return member;
}

TEST(Descent, AStoreThatReplacesAnotherRestarts) {
  EXPECT_THAT(*choose_who_restarts({of_store(9, {5, 9}, stopped(1, 1, 4, {1})),
                                    of_store(5, {5}, stopped(2, 2, 90)),
                                    of_store(5, {5}, stopped(3, 2, 90))}),
              UnorderedElementsAre("s1"));
}

TEST(Descent, NoNumberDecidesBetweenStoresThatNeverMet) {
  for (const uint64_t number : {3, 9}) {
    const MemberStatus restored = of_store(number, {number}, stopped(1, 1, 4, {1}));
    const MemberStatus old = of_store(5, {}, stopped(2, 2, 90));
    EXPECT_THAT(choose_who_restarts({restored, old, of_store(5, {}, stopped(3, 2, 90))}).error(),
                HasSubstr("nothing shows which is the later"));
    EXPECT_FALSE(check_most_complete(restored, {old}));
    EXPECT_FALSE(check_most_complete(old, {restored}));
  }
}

TEST(Descent, AStoreOfFewerMembersIsNotOutvotedByTheOneThatItReplaced) {
  MemberStatus fewer = of_store(9, {5, 9}, stopped(1, 1, 4, {1}));
  fewer.set_is_astray(true);
  const MemberStatus old = of_store(5, {5}, stopped(2, 2, 90));
  const auto chosen = [&] {
    return choose_who_restarts({fewer, old, of_store(5, {5}, stopped(3, 2, 90))});
  };
  EXPECT_THAT(chosen().error(), HasSubstr("which is the later"));
  EXPECT_THAT(check_most_complete(old, {fewer}).error(), HasSubstr("are of two stores"));
  EXPECT_THAT(check_most_complete(fewer, {old}).error(), HasSubstr("are of two stores"));
  fewer.set_is_overruled(true);
  EXPECT_THAT(*chosen(), UnorderedElementsAre("s2", "s3"));
}

TEST(Descent, ItsLineagePlacesADiskThatHasLostItsLabel) {
  const auto disk = [](uint64_t store, const std::vector<uint64_t>& lineage, uint64_t cluster) {
    MemberStatus member = of_store(store, lineage, stopped(1, 2, 9));
    member.mutable_log()->set_cluster_id(cluster);
    return member;
  };
  const auto verdicts = [](const MemberStatus& one, const MemberStatus& two) {
    return std::pair(holds_more(one, two), holds_more(two, one));
  };
  EXPECT_EQ(verdicts(disk(0, {5, 9}, 2), disk(5, {5}, 1)), std::pair(true, false));
  EXPECT_EQ(verdicts(disk(9, {5, 9}, 2), disk(0, {5}, 1)), std::pair(true, false));
  EXPECT_EQ(verdicts(disk(0, {5, 9}, 2), disk(0, {5}, 1)), std::pair(true, false));
  EXPECT_EQ(verdicts(disk(0, {}, 2), disk(5, {5}, 1)), std::pair(true, true));

  MemberStatus own = disk(0, {}, 2);
  *own.add_given_up() = disk(5, {5}, 1);
  EXPECT_THAT(check_disks_given_up(own, {own}).error(), HasSubstr("are of two stores"));
}

// One of four voters, or the learner 5.
MemberStatus unbroken(uint64_t id, uint64_t index,
                      const std::vector<uint64_t>& next = {1, 2, 3, 4}) {
  MemberStatus member = running(stopped(id, 2, index, {1, 2, 3, 4}));
  member.mutable_log()->mutable_next_voters()->Add(next.begin(), next.end());
  member.set_is_unbroken(true);
  return member;
}

std::vector<MemberStatus> without_two_disks(std::vector<MemberStatus> members) {
  members.insert(members.end(), {empty("s3"), empty("s4")});
  return members;
}

TEST(Heir, HasTheBestLogOfTheLastHalfAndNobodyCallsForAnOperator) {
  const auto members = without_two_disks({unbroken(1, 91), unbroken(2, 90), unbroken(5, 92)});
  EXPECT_EQ(heir_among(members), "s1");
  EXPECT_THAT(choose_who_restarts(members).error(), HasSubstr("s1 goes on alone"));
}

TEST(Heir, IsNoneIfADiskOfThatHalfMayBeOld) {
  MemberStatus restarted = unbroken(2, 50);
  restarted.set_is_unbroken(false);
  const auto members = without_two_disks({unbroken(1, 91), restarted, empty("s5")});
  EXPECT_FALSE(heir_among(members));
  EXPECT_THAT(choose_who_restarts(members).error(), HasSubstr("ferry-store recover"));
}

TEST(Heir, MayHaveRestartedIfALearnersLogBearsItsOwnOut) {
  MemberStatus voter = stopped(1, 2, 90, {1, 2}), learner = stopped(3, 2, 80, {1, 2});
  *voter.mutable_log()->mutable_next_voters() = voter.log().voters();
  EXPECT_FALSE(heir_among({voter, empty("s2"), learner}));  // of 0.4
  voter.set_etcd_minor(4);
  EXPECT_EQ(heir_among({voter, empty("s2"), learner}), "s1");

  MemberStatus damaged = stopped(2, 2, 91, {1, 2});
  damaged.set_trouble("a bit has flipped");
  *damaged.mutable_reach() = damaged.log();
  EXPECT_FALSE(heir_among({voter, damaged, learner}));
  learner.set_commit(91);
  EXPECT_FALSE(heir_among({voter, empty("s2"), learner}));
  EXPECT_THAT(choose_who_restarts({voter, empty("s2"), of_store(1, {}, empty("s3"))}).error(),
              HasSubstr("not yet caught up: stop s1"));
}

TEST(Heir, IsNoneIfMoreOrFewerThanHalfAreGone) {
  EXPECT_FALSE(heir_among(without_two_disks({unbroken(1, 91), empty("s2"), empty("s5")})));
  EXPECT_FALSE(heir_among({unbroken(1, 91), unbroken(2, 90), stopped(3, 2, 9, {1, 2, 3, 4}),
                           empty("s4"), empty("s5")}));
}

TEST(Heir, MayBeALearnerWhosePromotionWasUnderWay) {
  const std::vector<uint64_t> five{1, 2, 3, 4, 5};
  const auto with = [&](const MemberStatus& learner) {
    return heir_among(without_two_disks({unbroken(1, 91, five), unbroken(2, 90), learner}));
  };
  EXPECT_EQ(with(unbroken(5, 90)), "s1");
  EXPECT_EQ(with(unbroken(5, 95, five)), "s5");
  EXPECT_FALSE(with(empty("s5")));  // it may have confirmed writes with the two that are gone
}

TEST(Heir, IsNoneIfALearnerOfTheLastReleaseMayHaveConfirmedMore) {
  const auto with = [](uint64_t index) {
    return heir_among(without_two_disks({unbroken(1, 91, {1, 2, 3, 4, 5}), unbroken(2, 90),
                                         running(stopped(5, 2, index, {1, 2, 3, 4}))}));
  };
  EXPECT_EQ(with(91), "s1");
  EXPECT_FALSE(with(95));
}

TEST(Heir, IsNoneIfTheLostVotersMayHaveBecomeAMajority) {
  EXPECT_FALSE(
      heir_among(without_two_disks({unbroken(1, 91, {1, 3, 4}), unbroken(2, 90), empty("s5")})));
}

}  // namespace
}  // namespace ferry::store_member
