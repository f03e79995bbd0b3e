// Debian 12 has only etcd 3.4, so etcd_3_5/ keeps what 3.5.16 wrote for the first of three members,
// which took 40 writes. The zeros at the ends of both files were cut off.
#include <gmock/gmock.h>

#include "programs/store_member/database.h"
#include "programs/store_member/raft_log.h"

namespace ferry::store_member {
namespace {

TEST(Etcd35, ItsLogAndDatabaseAreReadWhole) {
  const RaftLog log = read_raft_log(ETCD_FOLDER);
  EXPECT_EQ(log.trouble, "");
  EXPECT_EQ(log.log.value_or(MemberStatus::Log()).voters_size(), 3);
  EXPECT_TRUE(log.has_every_write);
  EXPECT_EQ(log.reach.urls().size(), 3);
  EXPECT_EQ(log.reach.urls().at(15691479043810289441U), "https://127.254.241.2:2380");

  const Database held = read_database(ETCD_FOLDER "/member/snap/db", log).value();
  EXPECT_EQ(held.index, log.reach.last_index());
  EXPECT_GE(held.records.size(), 40);
  for (const MemberStatus::Record& record : held.records) EXPECT_TRUE(record.is_in_log());
}

}  // namespace
}  // namespace ferry::store_member
