#include "io/store/seal.h"

#include <gtest/gtest.h>

namespace ferry::store {
namespace {

const std::string kKey = "ferry/cells/a/records/host/h1";

TEST(Seal, GivesBackAnyValue) {
  for (const std::string& value : {std::string(), std::string("\0x\0", 3), seal(kKey, "twice")}) {
    EXPECT_EQ(unseal(kKey, seal(kKey, value)), value);
  }
}

TEST(Seal, AValueOfAnOlderReleaseIsTakenAsItIs) {
  for (const std::string value : {"7-00ff/12", "\x0a\x02h1"}) {
    EXPECT_EQ(unseal(kKey, value), value);
  }
}

TEST(Seal, ShowsEveryFlippedBitOfTheKeyTheValueAndItself) {
  for (const std::string value : {"", "cordoned"}) {
    const std::string both = kKey + seal(kKey, value);
    for (size_t bit = 0; bit < 8 * both.size(); ++bit) {
      std::string flipped = both;
      flipped[bit / 8] ^= 1 << bit % 8;
      EXPECT_FALSE(unseal(flipped.substr(0, kKey.size()), flipped.substr(kKey.size()))) << bit;
    }
  }
}

TEST(Seal, ShowsAValueThatIsGoneOrHasBecomeTheKey) {
  EXPECT_FALSE(unseal(kKey, ""));
  EXPECT_FALSE(unseal(seal(kKey, "cordoned"), ""));
  EXPECT_EQ(unseal("a key that is not ours", ""), "");
}

TEST(Seal, ShowsAValueThatIsCutShort) {
  const std::string stored = seal(kKey, "cordoned");
  for (size_t size = 6; size < stored.size(); ++size) {
    EXPECT_FALSE(unseal(kKey, stored.substr(0, size))) << size;
  }
}

}  // namespace
}  // namespace ferry::store
