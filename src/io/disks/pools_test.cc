#include "io/disks/pools.h"

#include <gmock/gmock.h>

#include "base/files.h"

namespace ferry::disks {
namespace {

namespace fs = std::filesystem;
using migration::DiskBlock;
using migration::DiskJob;
using migration::PageRanges;
using testing::HasSubstr;
using Mark = wire::DiskMark;

constexpr Duration kToday = 1000 * 24h;

class APool : public testing::Test {
 protected:
  APool() {
    std::string pattern = testing::TempDir() + "ferry-pool-XXXXXX";
    FERRY_CHECK(::mkdtemp(pattern.data()) != nullptr);
    folder = pattern;
    start_agent();
  }
  ~APool() override { fs::remove_all(folder); }

  void start_agent(const std::string& host = "here") {
    pools.emplace(HostId(host), std::map<std::string, fs::path>{{"local", folder}});
    pools->refresh(kToday);
  }

  // Two disks, of 10 and 6 blocks.
  static Mark mark_of(Mark::State state, const std::string& migration = "m") {
    Mark mark;
    mark.set_state(state);
    mark.set_vm("vm");
    mark.set_generation(2);
    mark.set_arrived_by(migration);
    mark.mutable_disks()->set_pool("local");
    mark.mutable_disks()->add_blocks(10);
    mark.mutable_disks()->add_blocks(6);
    return mark;
  }

  static DiskJob ones(const PageRanges& data) {
    DiskBlock block{};
    block.bytes.fill(std::byte{1});
    return {.kind = DiskJob::Kind::kWrite,
            .data = data,
            .bytes = std::make_shared<std::vector<DiskBlock>>(migration::count_pages(data), block)};
  }

  Mark only_mark() const { return pools->view().marks.at(0); }

  fs::path folder;
  std::optional<Pools> pools;
};

TEST_F(APool, GivesBackWhatWasWrittenAcrossTwoDisksAndTellsZerosApart) {
  const DiskFiles copy = pools->create(mark_of(Mark::ARRIVING)).value();
  ASSERT_TRUE(copy.write(ones({{1, 2}, {8, 13}})));
  ASSERT_TRUE(copy.write({.zeros = {{9, 11}}}));
  EXPECT_FALSE(pools->read("vm", 2));
  ASSERT_TRUE(pools->set_mark(mark_of(Mark::CURRENT)));

  const DiskFiles source = pools->read("vm", 2).value();
  DiskJob job;
  ASSERT_TRUE(source.find_data(job));
  EXPECT_EQ(job.to, 16U);
  ASSERT_TRUE(source.read(job));
  EXPECT_EQ(job.data, (PageRanges{{1, 2}, {8, 9}, {11, 13}}));
  ASSERT_EQ(job.bytes->size(), 4U);
  EXPECT_EQ(job.bytes->back().bytes.back(), std::byte{1});
}

TEST_F(APool, HasTheMarkAndThePositionForTheNextAgent) {
  DiskJob sync;
  sync.at.set_from(7);
  ASSERT_TRUE(pools->create(mark_of(Mark::ARRIVING)).value().sync(sync));
  start_agent();
  EXPECT_EQ(only_mark().state(), Mark::ARRIVING);
  const DiskFiles copy = pools->create(mark_of(Mark::ARRIVING)).value();
  EXPECT_EQ(DiskFiles::position_in(copy.folder()).value().from(), 7U);

  fs::remove(DiskFiles::path_of(copy.folder(), 1));
  EXPECT_FALSE(pools->create(mark_of(Mark::ARRIVING)));
}

TEST_F(APool, OfAnotherHostIsNeitherReadNorWritten) {
  ASSERT_TRUE(pools->create(mark_of(Mark::CURRENT, "")));
  start_agent("there");
  EXPECT_TRUE(pools->view().marks.empty());
  EXPECT_EQ(pools->view().pools.at(0).free_mib(), 0U);
  EXPECT_THAT(pools->create(mark_of(Mark::ARRIVING)).error(), HasSubstr("another host"));
}

TEST_F(APool, IsNotKeptTwiceUnderTwoNames) {
  ASSERT_TRUE(pools->create(mark_of(Mark::ARRIVING)));
  fs::create_directory_symlink(folder, folder / "link");
  pools.emplace(HostId("here"),
                std::map<std::string, fs::path>{{"again", folder / "link"}, {"local", folder}});
  pools->refresh(kToday);
  EXPECT_EQ(pools->view().marks.size(), 1U);
  EXPECT_THAT(pools->view().pools.at(0).trouble(), HasSubstr("another host or pool"));
}

TEST_F(APool, LetsItsOtherGuestsLeaveThoughOneMarkIsDamaged) {
  ASSERT_TRUE(pools->create(mark_of(Mark::CURRENT)));
  ASSERT_TRUE(write_file(folder / "other@1@" / "mark", "damaged", Readers::kOwner));
  start_agent();
  EXPECT_THAT(pools->view().pools.at(0).trouble(), HasSubstr("other@1@/mark is damaged"));
  EXPECT_TRUE(pools->read("vm", 2));
  EXPECT_TRUE(pools->set_mark(mark_of(Mark::LEAVING)));
}

// Its host is then not safe to reboot.
TEST_F(APool, ThatMayHideACopyInDoubtHasNotBeenLookedAt) {
  ASSERT_TRUE(write_file(folder / "other@1@" / "mark", "damaged", Readers::kOwner));
  start_agent();
  EXPECT_FALSE(pools->view().has_looked);
  start_agent("there");
  EXPECT_TRUE(pools->view().has_looked);
  fs::remove_all(folder);
  start_agent();
  EXPECT_FALSE(pools->view().has_looked);
  fs::create_directory(folder);
  pools->refresh(kToday);
  EXPECT_TRUE(pools->view().has_looked);
}

TEST_F(APool, MakesNoCopyForAMoveThatOnlyReopensOne) {
  EXPECT_THAT(pools->reopen(mark_of(Mark::ARRIVING)).error(), HasSubstr("gone"));
  EXPECT_TRUE(pools->view().marks.empty());
  ASSERT_TRUE(pools->create(mark_of(Mark::ARRIVING)));
  EXPECT_TRUE(pools->reopen(mark_of(Mark::ARRIVING)));
}

TEST_F(APool, FindsTheCopiesOfStorageThatIsMountedLate) {
  const fs::path copy = pools->create(mark_of(Mark::CURRENT)).value().folder();
  fs::rename(copy, folder / "away");
  start_agent();
  ASSERT_TRUE(pools->view().marks.empty());
  fs::rename(folder / "away", copy);
  pools->refresh(kToday);
  EXPECT_EQ(only_mark().state(), Mark::CURRENT);
}

TEST_F(APool, NeverHandsOutAFileThatWasNotMadeForThatCopy) {
  const fs::path strangers = folder / "vm@2@m" / "disk0";
  ASSERT_TRUE(write_file(strangers, "precious", Readers::kOwner));
  start_agent();
  EXPECT_FALSE(pools->create(mark_of(Mark::ARRIVING)));
  EXPECT_EQ(read_file(strangers).value(), "precious");

  ASSERT_TRUE(pools->create(mark_of(Mark::CURRENT, "")));
  EXPECT_THAT(pools->create(mark_of(Mark::CURRENT, "")).error(), HasSubstr("an earlier copy"));
}

TEST_F(APool, RefusesACopyThatCouldOutgrowIt) {
  Mark huge = mark_of(Mark::ARRIVING);
  huge.mutable_disks()->add_blocks(wire::kMostDiskBlocks);
  EXPECT_THAT(pools->create(huge).error(), HasSubstr("no room in the pool local"));
  EXPECT_TRUE(pools->view().marks.empty());
}

TEST_F(APool, DeletesOnlyWhatHasBeenSetAsideForTheGracePeriod) {
  const fs::path copy = pools->create(mark_of(Mark::CURRENT)).value().folder();
  const Mark current = only_mark();
  Mark leaving = mark_of(Mark::LEAVING, "");
  leaving.set_leaving_by("next");
  ASSERT_TRUE(pools->set_mark(leaving));
  ASSERT_TRUE(pools->replace_mark(current, Mark::SET_ASIDE, kToday));
  pools->refresh(kToday + 10 * Pools::kGracePeriod);
  ASSERT_EQ(only_mark().state(), Mark::LEAVING);

  ASSERT_TRUE(pools->replace_mark(only_mark(), Mark::SET_ASIDE, kToday));
  EXPECT_FALSE(pools->set_mark(mark_of(Mark::CURRENT)));
  pools->refresh(kToday + Pools::kGracePeriod - 1s);
  EXPECT_TRUE(fs::exists(copy));
  pools->refresh(kToday + Pools::kGracePeriod);
  EXPECT_FALSE(fs::exists(copy));
}

}  // namespace
}  // namespace ferry::disks
