#include "programs/qemu/checks/cpu_check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace ferry::qemu {
namespace {

// Each feature is like "+aes" or "-aes".
std::string domain(std::initializer_list<std::string_view> features, const char* check = "full") {
  std::string inside;
  for (const std::string_view each : features) {
    inside += fmt::format("<feature policy='{}' name='{}'/>",
                          each[0] == '+' ? "require" : "disable", each.substr(1));
  }
  return fmt::format("<domain><cpu check='{}'>{}</cpu></domain>", check, inside);
}

TEST(CpuCheck, EachFeatureThatIsLostOrGainedIsNamed) {
  const std::string offered = domain({"+aes", "+pku", "-vme"});
  EXPECT_TRUE(check_same_cpu(offered, offered));
  EXPECT_EQ(check_same_cpu(offered, domain({"+aes", "-pku", "-vme", "-avx", "+smep"})).error(),
            "its CPU would differ here: missing features: pku,avx; extra features: smep");
}

TEST(CpuCheck, FlagsThatOnlySomeQemusListAreNoDifference) {
  EXPECT_TRUE(check_same_cpu(domain({}), domain({"+ht", "+cmp_legacy"})));
  EXPECT_TRUE(check_same_cpu(domain({"+ht", "+cmp_legacy"}), domain({"-ht", "-cmp_legacy"})));
}

TEST(CpuCheck, AnyOtherCheckIsLeftToLibvirt) {
  EXPECT_THAT(without_full_check(domain({})), testing::HasSubstr("none"));
  EXPECT_THAT(without_full_check(domain({}, "partial")), testing::HasSubstr("partial"));
  EXPECT_TRUE(check_same_cpu(domain({}, "partial"), domain({"+hypervisor"})));
}

}  // namespace
}  // namespace ferry::qemu
