#include "core/transport/window.h"

#include <gtest/gtest.h>

namespace ferry::transport {
namespace {

constexpr Time kNow{1000s};

// Asks for all that the window allows, has it answered, and gives how much that was.
uint64_t round_trip(Window& window, bool zeros) {
  std::vector<uint64_t> fetches;
  while (const uint64_t pages = window.allowance(kNow)) {
    window.on_asked(pages, kNow);
    fetches.push_back(pages);
  }
  const uint64_t asked = window.in_flight();
  for (const uint64_t pages : fetches) window.on_answered(pages, zeros ? 0 : pages);
  return asked;
}

TEST(Window, StretchesOverZerosAndComesBackOverData) {
  Window window(0);
  window.on_advice(16, 1);
  EXPECT_EQ(round_trip(window, false), 16);
  for (int i = 0; i < 100; ++i) round_trip(window, true);
  EXPECT_EQ(round_trip(window, true), 256);
  for (int i = 0; i < 100; ++i) round_trip(window, false);
  EXPECT_EQ(round_trip(window, false), 16);
}

}  // namespace
}  // namespace ferry::transport
