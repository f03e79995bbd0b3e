#include "wire/domain_names.h"

#include <gmock/gmock.h>

#include "base/ids.h"

namespace ferry::wire {
namespace {

TEST(DomainNames, EachThatFerryTakesGivesAValidNameOfItsOwn) {
  EXPECT_EQ(guest_name_for("web-1"), "web-1");
  EXPECT_THAT(guest_name_for("Finance DB (prod)"), ::testing::StartsWith("Finance_DB__prod_-"));
  const std::string longest(98, 'x');
  for (const std::string& stem : {std::string("a b"), std::string("R&D, <é>"), longest}) {
    EXPECT_TRUE(is_valid_name(guest_name_for(stem + "?"))) << stem;
    EXPECT_NE(guest_name_for(stem + "?"), guest_name_for(stem + "!"));
  }
}

TEST(DomainNames, NoneCanLeadOutOfAFolderOrPassForAnOption) {
  for (const char* name : {"", "a/../b", "..", "-a b", "a\nb", "a+own-ram"}) {
    EXPECT_FALSE(is_valid_name(guest_name_for(name))) << name;
  }
  EXPECT_FALSE(is_valid_name(guest_name_for(std::string(100, 'x'))));
}

TEST(DomainNames, QemusOptionHasEachCommaTwice) {
  EXPECT_EQ(name_in_qemus_option("guest=a,,b,debug-threads=on"), "a,b");
  EXPECT_EQ(name_in_qemus_option("guest=a,"), "a");
  EXPECT_EQ(name_in_qemus_option("other"), "");
}

}  // namespace
}  // namespace ferry::wire
