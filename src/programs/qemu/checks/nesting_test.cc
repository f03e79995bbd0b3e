#include "programs/qemu/checks/nesting.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace ferry::qemu {
namespace {

Qmp qemu_with(bool kvm, const std::string& feature) {
  return {Fd(), [=](const std::string& request, int /*fd*/) -> Result<std::string> {
            const auto names = [&](const std::string& word) {
              return request.find(word) != std::string::npos;
            };
            if (names("query-kvm")) return fmt::format(R"({{"return": {{"enabled": {}}}}})", kvm);
            if (names("query-cpus-fast")) return R"({"return": [{"qom-path": "/cpu"}]})";
            return fmt::format(R"({{"return": {}}})", names("/cpu") && names(feature));
          }};
}

TEST(Nesting, UnderKvmTheCpuDecidesHoweverItGotItsFeatures) {
  for (const std::string feature : {"vmx", "svm", "avx"}) {
    Qmp qemu = qemu_with(/*kvm=*/true, feature);
    EXPECT_EQ(may_run_vms(qemu, "-cpu host"), feature != "avx");
  }
}

TEST(Nesting, UnderEmulationOnlyAFeatureThatWasAskedForCounts) {
  Qmp qemu = qemu_with(/*kvm=*/false, "svm");
  EXPECT_FALSE(may_run_vms(qemu, "-cpu qemu64"));
  EXPECT_TRUE(may_run_vms(qemu, "-cpu qemu64,svm=on"));
}

TEST(Nesting, AQemuThatDoesNotSayMayRunVms) {
  Qmp qemu(Fd(), [](const std::string&, int) -> Result<std::string> { return fail("no"); });
  EXPECT_TRUE(may_run_vms(qemu, ""));
}

}  // namespace
}  // namespace ferry::qemu
