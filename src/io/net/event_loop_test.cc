#include "io/net/event_loop.h"

#include <gtest/gtest.h>

#include <future>
#include <string>

namespace ferry::net {
namespace {

TEST(EventLoop, WhatWasBegunGoesFirstAndThenTheNewest) {
  std::string order;
  std::promise<void> done;
  EventLoop loop;
  loop.post([&] {
    loop.post_background([&] { done.set_value(); });
    loop.post_background([&] { order += "old "; });
    loop.post_continuation([&] { order += "begun "; });
    loop.post_background([&] { order += "new "; });
  });
  done.get_future().wait();
  EXPECT_EQ(order, "begun new old ");
}

}  // namespace
}  // namespace ferry::net
