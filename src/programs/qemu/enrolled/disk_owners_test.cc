#include "programs/qemu/enrolled/disk_owners.h"

#include <gtest/gtest.h>
#include <linux/nfs4.h>

namespace ferry::qemu::enrolled {
namespace {

struct Entry {
  std::string who;
  uint32_t type = NFS4_ACE_ACCESS_ALLOWED_ACE_TYPE;
  uint32_t flags = 0;
  uint32_t rights = NFS4_ACE_READ_DATA | NFS4_ACE_WRITE_DATA;
};

std::string encode(std::initializer_list<Entry> entries) {
  std::string xdr;
  const auto put = [&](size_t number) {
    for (const unsigned shift : {24U, 16U, 8U, 0U}) xdr += static_cast<char>(number >> shift);
  };
  put(entries.size());
  for (const Entry& entry : entries) {
    for (const uint32_t number : {entry.type, entry.flags, entry.rights}) put(number);
    put(entry.who.size());
    xdr.append(entry.who).append(-entry.who.size() % 4, '\0');
  }
  return xdr;
}

bool lets_write(std::initializer_list<Entry> entries) {
  return nfs4_acl_allows(encode(entries), {64055, 105, true});
}

TEST(Nfs4Acl, OnlyAnEntryThatOutlastsAChangeOfOwnerCounts) {
  EXPECT_FALSE(lets_write({{"OWNER@"}, {"GROUP@"}, {"6405"}, {"105"}, {"root@example.org"}}));
  EXPECT_TRUE(lets_write({{"OWNER@"}, {"64055"}}));
  EXPECT_TRUE(lets_write({{.who = "105", .flags = NFS4_ACE_IDENTIFIER_GROUP}}));
  EXPECT_TRUE(nfs4_acl_allows(encode({{"root@example.org"}}), {0, 105, true}));
  EXPECT_FALSE(lets_write({{.who = "64055", .rights = NFS4_ACE_READ_DATA}}));
  EXPECT_FALSE(lets_write({{.who = "64055", .flags = NFS4_ACE_INHERIT_ONLY_ACE}}));
}

TEST(Nfs4Acl, ADenialCountsIfItComesFirst) {
  for (const char* who : {"64055", "GROUP@", "EVERYONE@"}) {
    const Entry denial{.who = who, .type = NFS4_ACE_ACCESS_DENIED_ACE_TYPE};
    EXPECT_FALSE(lets_write({denial, {"64055"}})) << who;
    EXPECT_TRUE(lets_write({{"64055"}, denial})) << who;
  }
}

TEST(Nfs4Acl, TheAgentNeedsAnEntryOfItsOwnButOnlyToRead) {
  const Access agent{.user = 990, .group = 105, .writes = false};
  const Entry its_group{
      .who = "105", .flags = NFS4_ACE_IDENTIFIER_GROUP, .rights = NFS4_ACE_READ_DATA};
  EXPECT_FALSE(nfs4_acl_allows(encode({{"64055"}, {"GROUP@"}}), agent));
  EXPECT_TRUE(nfs4_acl_allows(encode({{"64055"}, its_group}), agent));
}

TEST(Nfs4Acl, OneThatIsCutShortAllowsNothing) {
  const std::string whole = encode({{"64055000"}});
  for (size_t size = 0; size <= whole.size(); ++size) {
    EXPECT_FALSE(nfs4_acl_allows(whole.substr(0, size), {64055, 105, true})) << size;
  }
}

}  // namespace
}  // namespace ferry::qemu::enrolled
