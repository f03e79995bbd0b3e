#include "programs/qemu/state/blocks.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "base/units.h"

namespace ferry::qemu {
namespace {

using testing::HasSubstr;

// This process stands for a QEMU whose VM has 2 MiB of sevens.
class BlocksTest : public testing::Test {
 protected:
  BlocksTest() {
    std::string sevens = "0000000000000000:";
    for (int word = 0; word < 32; ++word) sevens += " 0x0000000000000007";
    answers = {
        {"query-version", {{"qemu", {{"major", 7}, {"minor", 2}}}}},
        {"query-memdev", boost::json::parse(R"([{"id": "pc.ram"}])")},
        {"info ramblock", "pc.ram 4 KiB 0x0 0x200000 0x200000\n"},
        {"info mtree", " AS \"memory\", root: system\n 0-1fffff (prio 0, ram): pc.ram KVM\r\n"},
        {"info migrate", "send-configuration: on\r\nsend-section-footer: on\r\n"},
        {"xp", sevens}};
    place_at(ram.data());
  }

  void place_at(const void* address) {
    answers["gpa2hva"] = fmt::format("Host virtual address for 0x0 (pc.ram) is {}", address);
  }

  Result<std::string> answer(const std::string& request) const {
    for (const auto& [command, value] : answers) {
      if (request.find('"' + std::string(command)) == std::string::npos) continue;
      return boost::json::serialize(boost::json::object{{"return", value}});
    }
    return fail("unknown command");
  }

  Result<Blocks> find(Blocks::Check check = Blocks::Check::kAll) {
    return Blocks::find(monitor, ::getpid(), "<domain/>", check);
  }

  std::vector<uint64_t> ram = std::vector<uint64_t>(2 * kMiB / sizeof(uint64_t), 7);
  boost::json::object answers;
  Qmp monitor{Fd(), [this](const std::string& request, int) { return answer(request); }};
};

TEST_F(BlocksTest, RefusesAVersionThatIsNotQualified) {
  EXPECT_TRUE(check_version(monitor));
  answers["query-version"] = {{"qemu", {{"major", 10}, {"minor", 1}}}};
  EXPECT_THAT(check_version(monitor).error(), HasSubstr("QEMU 10.1"));
}

TEST_F(BlocksTest, BelievesAnAddressOnlyIfQemuReadsTheSameThere) {
  EXPECT_EQ(find().value().backends()[0].address, reinterpret_cast<uint64_t>(ram.data()));
  const std::vector<uint64_t> zeros(ram.size());
  place_at(zeros.data());
  EXPECT_THAT(find().error(), HasSubstr("is not where"));
}

TEST_F(BlocksTest, BelievesAListedAddressOnlyIfTheGuestSeesThatBlockThere) {
  const auto list_at = [&](const void* address) {
    answers["info ramblock"] = fmt::format("pc.ram 4 KiB 0x0 0x200000 0x200000 {} rw\r\n", address);
  };
  list_at(ram.data());
  EXPECT_TRUE(find());
  const std::vector<uint64_t> twin = ram;
  list_at(twin.data());
  EXPECT_THAT(find().error(), HasSubstr("does not say where"));
}

TEST_F(BlocksTest, AnOfferSearchesOnlyForAddressesThatAreNotListed) {
  for (const char* command : {"info mtree", "gpa2hva", "xp"}) answers.erase(command);
  EXPECT_FALSE(find(Blocks::Check::kUnlisted));
  answers["info ramblock"] =
      fmt::format("pc.ram 4 KiB 0x0 0x200000 0x200000 {} rw", fmt::ptr(ram.data()));
  EXPECT_EQ(find(Blocks::Check::kUnlisted).value().backends()[0].address,
            reinterpret_cast<uint64_t>(ram.data()));
}

TEST_F(BlocksTest, CarriesUnmappedBlocksWhoseAddressesAreListed) {
  const std::string tables(kPageBytes, 't');
  const std::string video(kPageBytes, 'v');
  for (const auto& [name, bytes] :
       {std::pair("/rom@etc/acpi/tables", &tables), std::pair("0000:00:02.0/vga.vram", &video)}) {
    answers["info ramblock"].as_string() +=
        fmt::format("{} 4 KiB 0x0 0x1000 0x2000 {} rw\r\n", name, fmt::ptr(bytes->data()));
  }
  EXPECT_THAT(find().value().make_stream("q35", "the devices").value(),
              testing::AllOf(HasSubstr(tables), HasSubstr(video)));
}

TEST_F(BlocksTest, CarriesAnUnmappedRomThatTheLogHasKept) {
  answers["info ramblock"].as_string() += "0000:00:02.0/vga.rom 4 KiB 0x0 0x1000 0x1000\n";
  const std::string rom(kPageBytes, 'r');
  const KeptBlocks kept{{"0000:00:02.0/vga.rom", rom}};
  EXPECT_THAT(find().value().make_stream("q35", "the devices", kept).value(),
              testing::AllOf(HasSubstr("0000:00:02.0/vga.rom"), HasSubstr(rom)));
}

TEST_F(BlocksTest, PlacesItsBackendsInAnImageByTheirAddresses) {
  const Blocks blocks = find().value();
  const auto address = reinterpret_cast<uint64_t>(ram.data());
  const migration::PageRange place =
      blocks.places_in(address - 2 * kMiB, 1024).value().at("pc.ram");
  EXPECT_EQ(place.begin, 512U);
  EXPECT_EQ(place.end, 1024U);
  EXPECT_THAT(blocks.places_in(address - 2 * kMiB, 1023).error(), HasSubstr("outside"));
  EXPECT_THAT(blocks.places_in(address + kPageBytes, 1024).error(), HasSubstr("outside"));
}

TEST_F(BlocksTest, WritesNoConfigurationOrFooterForAMachineThatCannotReadThem) {
  const auto stream = [&] { return find().value().make_stream("pc", "its head, devices").value(); };
  EXPECT_THAT(stream(), testing::AllOf(HasSubstr("x-ignore-shared"), HasSubstr("\x10\x7e")));
  answers["info migrate"] = "send-configuration: off\r\nsend-section-footer: off\r\n";
  EXPECT_THAT(stream(), testing::AllOf(testing::StartsWith("its head\x01"),
                                       testing::EndsWith("\x10, devices")));
}

TEST_F(BlocksTest, LeavesOutAnUnmappedRomButNoOtherBlock) {
  answers["info ramblock"].as_string() += "0000:00:02.0/vga.rom 4 KiB 0x0 0x1000 0x1000\n";
  EXPECT_TRUE(find());
  answers["info ramblock"].as_string() += "0000:00:02.0/vga.vram 4 KiB 0x0 0x1000 0x1000\n";
  EXPECT_THAT(find().error(), HasSubstr("has not mapped"));
}

}  // namespace
}  // namespace ferry::qemu
