#include "io/disks/named_copy.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/files.h"
#include "io/disks/pools.h"

namespace ferry::disks {
namespace {

namespace fs = std::filesystem;
using migration::DiskJob;
using testing::HasSubstr;
using File = wire::DiskFile;
using Mark = wire::DiskMark;

constexpr Duration kToday = 1000 * 24h;

std::string error_of(const auto& result) { return result ? "" : result.error(); }

Fd open_as_qemu(const fs::path& path) {
  Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = 101, .l_len = 1};
  FERRY_CHECK(::fcntl(file.get(), F_OFD_SETLK, &lock) == 0);
  return file;
}

// One host's pool. A real VM has the same paths on both hosts, and here each has its own.
class TestHost {
 public:
  TestHost() {
    std::string pattern = testing::TempDir() + "ferry-pool-XXXXXX";
    FERRY_CHECK(::mkdtemp(pattern.data()) != nullptr);
    pool = pattern;
    start_agent();
  }
  TestHost(const TestHost&) = delete;
  ~TestHost() { fs::remove_all(pool); }

  void start_agent(Duration date = kToday) {
    pools.emplace(HostId("here"), std::map<std::string, fs::path>{{"local", pool}});
    pools->refresh(date);
  }
  void put(const std::string& name, const std::string& text) const {
    FERRY_CHECK(write_file(pool / name, text, Readers::kOwner).has_value());
  }
  std::string text_of(const std::string& name) const {
    return read_file(pool / name).value_or("(none)");
  }
  Mark only_mark() const { return pools->view().marks.at(0); }
  Result<> become(Mark::State state) { return pools->replace_mark(only_mark(), state, kToday); }

  fs::path pool;
  std::optional<Pools> pools;
};

class ARealVmsFiles : public testing::Test {
 protected:
  ARealVmsFiles() {
    source.put("vm/raw", raw);
    source.put("vm/top", top);
    source.put("bases/base", base);
  }

  Mark mark_on(const TestHost& host, Mark::State state) const {
    Mark mark;
    mark.set_state(state);
    mark.set_vm("vm");
    mark.set_is_sources(&host == &source);
    mark.set_generation(mark.is_sources() ? 1 : 2);
    mark.set_arrived_by("m");
    mark.mutable_disks()->set_pool("local");
    const auto add = [&](const char* name, File::Kind kind, uint64_t bytes) {
      File& file = *mark.mutable_disks()->add_files();
      file.set_path((host.pool / name).string());
      file.set_kind(kind);
      file.set_bytes(bytes);
      file.set_data_mib(1);
      for (File::Access* access : {file.mutable_access(), file.mutable_folder()}) {
        access->set_user(::geteuid());
        access->set_group(::getegid());
        access->set_mode(0750);
      }
      mark.mutable_disks()->add_blocks(bytes == 0 ? 16 : (bytes + kPageBytes - 1) / kPageBytes);
    };
    add("vm/raw", File::FIXED, raw.size());
    add("vm/top", File::GROWING, 0);
    add("bases/base", File::BASE, base.size());
    return mark;
  }
  NamedCopy copy_on(const TestHost& host) const {
    return host.pools->named_copy(mark_on(host, Mark::ARRIVING)).value();
  }

  // As the two agents do it, up to the destination's QEMU.
  Result<> copy_round_0() {
    const Result<DiskFiles> from = source.pools->create(mark_on(source, Mark::CURRENT));
    if (!from) return fail(from.error());
    const Result<DiskFiles> to = destination.pools->create(mark_on(destination, Mark::ARRIVING));
    if (!to) return fail(to.error());
    DiskJob job{.at = copy_on(destination).digest_bases(digests).value()};
    Result<> done = copy_on(source).compare_bases(*from, job.at, digests);
    if (done) done = from->find_data(job);
    if (done) done = from->read(job);
    blocks_sent = migration::count_pages(job.data);
    if (done) done = to->write(job);
    job.at.set_round(1);
    job.file_bytes = {raw.size(), top.size(), base.size()};
    return done ? to->sync(job) : done;
  }
  Result<> publish() {
    const Result<> bases = copy_on(destination).publish_bases(digests);
    return bases ? destination.pools->publish(mark_on(destination, Mark::ARRIVING)) : bases;
  }
  void leave() {
    ASSERT_TRUE(source.pools->create(mark_on(source, Mark::CURRENT)));
    ASSERT_TRUE(source.pools->set_mark(mark_on(source, Mark::LEAVING)));
  }

  // None ends at a block's end, and the second ends in zeros.
  const std::string raw = std::string(kPageBytes + 512, 'r');
  const std::string top = std::string(100, 't') + std::string(3 * kPageBytes, '\0');
  const std::string base = std::string(2 * kPageBytes + 1, 'b');
  TestHost source;
  TestHost destination;
  BaseDigests digests;
  uint64_t blocks_sent = 0;
};

TEST_F(ARealVmsFiles, ArriveByteForByteAndHaveNoPathsBeforeThat) {
  ASSERT_EQ(error_of(copy_round_0()), "");
  EXPECT_FALSE(fs::exists(destination.pool / "vm"));
  ASSERT_EQ(error_of(publish()), "");
  EXPECT_EQ(destination.text_of("vm/raw"), raw);
  EXPECT_EQ(destination.text_of("vm/top"), top);
  EXPECT_EQ(destination.text_of("bases/base"), base);
  EXPECT_EQ(fs::status(destination.pool / "vm/raw").permissions(), static_cast<fs::perms>(0750));
  EXPECT_EQ(blocks_sent, 2U + 1 + 3);
}

TEST_F(ARealVmsFiles, LeaveOutABaseThatTheDestinationHas) {
  destination.put("bases/base", base);
  ASSERT_EQ(error_of(copy_round_0()), "");
  ASSERT_EQ(error_of(publish()), "");
  EXPECT_EQ(blocks_sent, 2U + 1);
  EXPECT_EQ(destination.text_of("bases/base"), base);
}

TEST_F(ARealVmsFiles, TakeNoOtherFileForTheirBase) {
  const std::string other(base.size(), 'x');
  destination.put("bases/base", other);
  EXPECT_THAT(error_of(copy_round_0()), HasSubstr("another file"));
  EXPECT_EQ(destination.text_of("bases/base"), other);
}

TEST_F(ARealVmsFiles, TakeNoBaseThatHasChangedOrComeSinceTheCopyBegan) {
  ASSERT_EQ(error_of(copy_round_0()), "");
  destination.put("bases/base", "another");
  EXPECT_THAT(error_of(publish()), HasSubstr("another file"));
  destination.put("bases/base", base);
  EXPECT_EQ(error_of(publish()), "");
}

TEST_F(ARealVmsFiles, WriteNoBaseAfterRound0) {
  ASSERT_EQ(error_of(copy_round_0()), "");
  const DiskFiles to = destination.pools->create(mark_on(destination, Mark::ARRIVING)).value();
  DiskJob job{.data = {{18, 19}}, .bytes = std::make_shared<std::vector<migration::DiskBlock>>(1)};
  job.at.set_round(1);
  EXPECT_THAT(error_of(to.write(job)), HasSubstr("base"));
}

TEST_F(ARealVmsFiles, ReplaceNoFileThatWasThereOrComesLater) {
  destination.put("vm/raw", "somebody's");
  EXPECT_THAT(error_of(copy_round_0()), HasSubstr("another file"));
  fs::remove(destination.pool / "vm/raw");
  ASSERT_EQ(error_of(copy_round_0()), "");
  destination.put("vm/top", "somebody's");
  EXPECT_THAT(error_of(publish()), HasSubstr("another file"));
  ASSERT_TRUE(destination.become(Mark::SET_ASIDE));
  destination.start_agent(kToday + 2 * Pools::kGracePeriod);
  destination.pools->refresh(kToday + 2 * Pools::kGracePeriod);
  EXPECT_TRUE(destination.pools->view().marks.empty());
  EXPECT_EQ(destination.text_of("vm/top"), "somebody's");
  EXPECT_EQ(destination.text_of("vm/raw"), "(none)");
}

TEST_F(ARealVmsFiles, GoThroughNoLinkAndOutOfNoPool) {
  fs::create_directory_symlink(source.pool / "bases", destination.pool / "vm");
  EXPECT_THAT(error_of(copy_round_0()), HasSubstr("can't open the folder"));
  Mark elsewhere = mark_on(destination, Mark::ARRIVING);
  elsewhere.mutable_disks()->mutable_files(0)->set_path((source.pool / "new").string());
  EXPECT_THAT(error_of(destination.pools->create(elsewhere)), HasSubstr("not in the pool"));
}

TEST_F(ARealVmsFiles, TakeNoPlainFileForADevice) {
  Mark mark = mark_on(destination, Mark::ARRIVING);
  mark.mutable_disks()->mutable_files(0)->set_kind(File::DEVICE);
  destination.put("vm/raw", raw);
  EXPECT_THAT(error_of(destination.pools->create(mark)), HasSubstr("local-devices"));
  const NamedCopy allowed({destination.pool, destination.pool, {destination.pool.string()}}, mark);
  EXPECT_THAT(error_of(allowed.open_to_write(false)), HasSubstr("not a block device"));
}

TEST_F(ARealVmsFiles, GetNoPathOnceTheirCopyIsSetAside) {
  ASSERT_EQ(error_of(copy_round_0()), "");
  ASSERT_TRUE(destination.become(Mark::SET_ASIDE));
  EXPECT_THAT(error_of(publish()), HasSubstr("gone"));
  EXPECT_EQ(destination.text_of("vm/raw"), "(none)");
}

TEST_F(ARealVmsFiles, GetNoPathAgainOnceTheirGuestIsRefused) {
  ASSERT_EQ(error_of(copy_round_0()), "");
  ASSERT_EQ(error_of(publish()), "");
  ASSERT_TRUE(destination.become(Mark::ARRIVING));
  EXPECT_THAT(error_of(publish()), HasSubstr("gone"));
  EXPECT_EQ(destination.text_of("vm/raw"), "(none)");
  EXPECT_EQ(destination.text_of("vm@2@m/disk0"), raw);
}

TEST_F(ARealVmsFiles, LoseTheirPathsWhenTheyAreStaleButTheirBaseStays) {
  leave();
  EXPECT_THAT(error_of(check_not_stale(source.pool, source.pool / "vm/raw")), HasSubstr("stale"));
  EXPECT_TRUE(check_not_stale(source.pool, source.pool / "bases/base"));
  ASSERT_TRUE(source.become(Mark::SET_ASIDE));
  EXPECT_EQ(source.text_of("vm/raw"), "(none)");
  EXPECT_EQ(source.text_of("vm@1@m/disk0"), raw);
  source.pools->refresh(kToday + Pools::kGracePeriod);
  EXPECT_FALSE(fs::exists(source.pool / "vm@1@m"));
  EXPECT_EQ(source.text_of("bases/base"), base);
}

TEST_F(ARealVmsFiles, InDoubtComeBackIfTheyAreTrueAndThenNeedNoMark) {
  leave();
  ASSERT_TRUE(source.become(Mark::LEAVING));
  EXPECT_EQ(source.text_of("vm/top"), "(none)");
  source.start_agent();
  ASSERT_TRUE(source.only_mark().is_withdrawn());
  ASSERT_TRUE(source.become(Mark::CURRENT));
  ASSERT_TRUE(source.become(Mark::UNMARKED));
  EXPECT_FALSE(fs::exists(source.pool / "vm@1@m"));
  EXPECT_EQ(source.text_of("vm/top"), top);
}

TEST_F(ARealVmsFiles, ComeBackThoughTheirAgentDiedBeforeItNotedTheirWithdrawal) {
  leave();
  ASSERT_TRUE(copy_on(source).withdraw());
  source.start_agent();
  ASSERT_TRUE(source.become(Mark::CURRENT));
  EXPECT_EQ(source.text_of("vm/raw"), raw);
}

TEST_F(ARealVmsFiles, KeepANameThoughTheirMarkGoesAfterAnUnnotedWithdrawal) {
  leave();
  ASSERT_TRUE(copy_on(source).withdraw());
  ASSERT_TRUE(source.become(Mark::UNMARKED));
  EXPECT_EQ(source.text_of("vm/raw"), raw);
}

TEST_F(ARealVmsFiles, KeepTheirPathsWhileAQemuWritesOne) {
  leave();
  const Fd qemus = open_as_qemu(source.pool / "vm/top");
  EXPECT_THAT(error_of(source.become(Mark::SET_ASIDE)), HasSubstr("writing"));
  EXPECT_EQ(source.only_mark().state(), Mark::LEAVING);
  EXPECT_EQ(source.text_of("vm/raw"), raw);
}

TEST_F(ARealVmsFiles, OutlastTheGracePeriodWhileAQemuWritesOne) {
  leave();
  ASSERT_TRUE(source.become(Mark::SET_ASIDE));
  Fd qemus = open_as_qemu(source.pool / "vm@1@m/disk0");
  source.pools->refresh(kToday + Pools::kGracePeriod);
  EXPECT_EQ(source.text_of("vm@1@m/disk0"), raw);
  qemus = Fd();
  source.pools->refresh(kToday + Pools::kGracePeriod);
  EXPECT_FALSE(fs::exists(source.pool / "vm@1@m"));
}

TEST_F(ARealVmsFiles, AreKnownAsStaleThroughALinkOrWithADamagedMark) {
  leave();
  fs::create_symlink(source.pool / "vm@1@m/disk0", source.pool / "link");
  EXPECT_THAT(error_of(check_not_stale(source.pool, source.pool / "link")), HasSubstr("LEAVING"));
  source.put("vm@1@m/mark", "damaged");
  EXPECT_THAT(error_of(check_not_stale(source.pool, source.pool / "vm/top")), HasSubstr("stale"));
  EXPECT_TRUE(check_not_stale(source.pool, source.pool / "bases/base"));
}

// Its mark would become CURRENT once the VM had gone, and give the stale files their paths back.
TEST_F(ARealVmsFiles, KeepNoMarkOfAnAbortedMoveOnceTheyLeaveByAnother) {
  leave();
  Mark next = mark_on(source, Mark::CURRENT);
  next.set_arrived_by("m2");
  ASSERT_TRUE(source.pools->create(next));
  next.set_state(Mark::LEAVING);
  ASSERT_TRUE(source.pools->set_mark(next));
  ASSERT_EQ(source.pools->view().marks.size(), 1U);
  EXPECT_EQ(source.only_mark().arrived_by(), "m2");
  EXPECT_EQ(source.text_of("vm/raw"), raw);
}

}  // namespace
}  // namespace ferry::disks
