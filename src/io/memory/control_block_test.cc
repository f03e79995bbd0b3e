#include "io/memory/control_block.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "core/migration/testing/pair.h"

namespace ferry::memory {
namespace {

using migration::PageRanges;

constexpr uint64_t kPages = 130;

class ControlBlockTest : public ::testing::Test {
 protected:
  void prepare() {
    migration::Destination::prepare(block.inbound(), order, 1, std::string(wire::kProofBytes, 's'));
  }
  Result<ControlBlock> adopt(uint64_t pages = kPages) const {
    return ControlBlock::adopt(guests_copy.get(), pages);
  }

  wire::Orders::Migrate order = migration::testing::Pair::order_for(kPages);
  ControlBlock block = ControlBlock::create(kPages).value();
  Fd guests_copy = block.open_read_only().value();
};

TEST_F(ControlBlockTest, OutlivesItsAgentWithItsSetsApart) {
  prepare();
  block.held().insert({0, kPages});
  block.copied().insert({64, 65});
  block = ControlBlock::create(1).value();

  const ControlBlock found = adopt().value();
  EXPECT_EQ(found.inbound().spec().id(), order.spec().id());
  EXPECT_EQ(found.held().count({0, kPages}), kPages);
  EXPECT_EQ(found.provisional().count({0, kPages}), 0);
  EXPECT_EQ(found.copied().present({0, kPages}), (PageRanges{{64, 65}}));
}

TEST_F(ControlBlockTest, TheGuestCannotWriteIt) {
  EXPECT_LT(::write(guests_copy.get(), "x", 1), 0);
}

TEST_F(ControlBlockTest, IsRefusedForAnotherImage) {
  prepare();
  EXPECT_FALSE(adopt(2 * kPages));
  EXPECT_FALSE(adopt(kPages + 1));  // whose block has the same size
}

TEST_F(ControlBlockTest, IsRefusedWithAnUnknownPhase) {
  block.outbound().phase = static_cast<migration::SourcePhase>(99);
  EXPECT_FALSE(adopt());
}

TEST_F(ControlBlockTest, IsRefusedWithAGuestOfNoVcpus) {
  order.mutable_spec()->mutable_vm()->set_vcpus(0);
  prepare();
  EXPECT_FALSE(adopt());
}

TEST_F(ControlBlockTest, IsRefusedWithAnIdThatWouldNameAFileElsewhere) {
  order.mutable_spec()->set_id("../../etc/passwd");
  migration::Source::offer(block.outbound(), order);
  EXPECT_FALSE(adopt());
}

TEST_F(ControlBlockTest, IsRefusedWithNoEpochLeftToDial) {
  prepare();
  block.inbound().epoch = UINT64_MAX;
  EXPECT_FALSE(adopt());
}

}  // namespace
}  // namespace ferry::memory
