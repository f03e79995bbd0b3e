#include "programs/qemu/local/write_throttle.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

namespace ferry::qemu::write_throttle {
namespace {

using boost::json::object;

// Two drives, of which the first writes to the node "file".
class WriteThrottle : public testing::Test {
 protected:
  Json obey(const Json& request) {
    const std::string command = text_at(request, "/execute");
    if (command == "query-blockstats") {
      return boost::json::parse(
          R"([{"qdev": "a", "node-name": "top", "parent": {"node-name": "file"}},
                                    {"qdev": "b", "node-name": "other"}])");
    }
    if (command == "query-block") {
      boost::json::array drives;
      for (const auto& each : limits) {
        drives.push_back(object{{"qdev", each.key()}, {"inserted", each.value()}});
      }
      return Json(drives);
    }
    const Json& wanted = json_at(request, "/arguments");
    const bool is_lifted = number_at(wanted, "/bps_wr") == 0 && number_at(wanted, "/iops_wr") == 0;
    limits[text_at(wanted, "/id")] = is_lifted ? Json(object()) : wanted;
    return Json(object());
  }
  int64_t bytes_per_s_of(const char* drive) const { return number_at(limits.at(drive), "/bps_wr"); }

  object limits = boost::json::parse(R"({"a": {}, "b": {}})").as_object();
  Qmp qemu{Fd(), [this](const std::string& request, int /*fd*/) -> Result<std::string> {
             return R"({"return":)" + boost::json::serialize(obey(boost::json::parse(request))) +
                    "}";
           }};
};

TEST_F(WriteThrottle, IsSetOnlyOnThoseFilesDrivesAndAnyProcessCanLiftIt) {
  EXPECT_EQ(set(qemu, {"file"}, {.bytes_per_s = 500}).value(), 1);
  EXPECT_EQ(bytes_per_s_of("a"), 500);
  EXPECT_EQ(bytes_per_s_of("b"), 0);
  EXPECT_EQ(set(qemu, {}, {}).value(), 0);
  EXPECT_EQ(bytes_per_s_of("a"), 0);
}

TEST_F(WriteThrottle, LeavesAnOwnersLimitAlone) {
  limits["a"] = boost::json::parse(R"({"group": "a", "bps_wr": 900})");
  EXPECT_EQ(set(qemu, {"file"}, {.bytes_per_s = 500}).value(), 0);
  EXPECT_EQ(set(qemu, {}, {}).value(), 0);
  EXPECT_EQ(bytes_per_s_of("a"), 900);
}

// QEMU keeps a drive in its group when libvirt names none.
TEST_F(WriteThrottle, LeavesAloneOneThatTheOwnerHasSetOverIt) {
  ASSERT_TRUE(set(qemu, {"file"}, {.bytes_per_s = 500}));
  limits["a"].as_object()["bps_wr"] = 900;
  EXPECT_EQ(set(qemu, {}, {}).value(), 0);
  EXPECT_EQ(bytes_per_s_of("a"), 900);
}

}  // namespace
}  // namespace ferry::qemu::write_throttle
