#include "fleet/forecast/forecast.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace ferry::forecast {
namespace {

Result<Forecast> predict_text(const std::string& text) {
  Inventory inventory;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &inventory));
  return predict(inventory);
}

TEST(Forecast, AgreesWithArithmeticOnTwoHosts) {
  // Patch the empty host, move 10^10 bytes at 10^8 a second, patch the other.
  const Forecast forecast = predict_text(R"(
      hosts { id: "a" memory_mib: 10000 } hosts { id: "b" memory_mib: 10000 }
      vms { id: "vm" host: "a" memory_mib: 9537 }
      host_link_mbit: 800 link_efficiency: 1 prepare_s_per_gib: 0 patch_s: 1000)")
                                .value();
  EXPECT_TRUE(forecast.fits());
  EXPECT_NEAR(forecast.hours().mean() * 3600, 2100, 10);
  EXPECT_EQ(forecast.moves_per_guest().mean(), 1);
  EXPECT_NEAR(forecast.split_guest_hours() * 3600, 100, 3);
}

TEST(Forecast, SaysHowManySparesAFullFleetNeeds) {
  const std::string fleet = R"(
      sketch { racks_per_cell: 2 hosts_per_rack: 4 host_memory_mib: 2048
               guests { count: 16 memory_mib: 1024 } }
      host_link_mbit: 10000 patch_s: 3600 )";
  EXPECT_EQ(predict_text(fleet)->hosts_unpatched(), 8);
  EXPECT_EQ(predict_text(fleet)->spare_hosts_needed(), 1u);
  EXPECT_EQ(predict_text(fleet + "window_hours: 2.5")->spare_hosts_needed(), 4u);
}

TEST(Forecast, RefusesAnInventoryThatCannotBe) {
  EXPECT_FALSE(predict_text("host_link_mbit: 1"));
  EXPECT_FALSE(predict_text("hosts { id: 'a' } vms { host: 'b' memory_mib: 1 } host_link_mbit: 1"));
}

}  // namespace
}  // namespace ferry::forecast
