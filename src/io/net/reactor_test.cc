#include "io/net/reactor.h"

#include <gmock/gmock.h>

#include <future>

namespace ferry::net {
namespace {

// A migration sends a frame at once if it is its turn, and otherwise posts it.
TEST(Reactor, ItIsNobodysTurnWhileAPostedTaskHasYetToBegin) {
  static Reactor& reactor = *new Reactor("test");  // it runs until the process ends
  std::vector<bool> turns;
  std::promise<void> done;
  const auto look = [&] { turns.push_back(reactor.is_callers_turn()); };
  EXPECT_FALSE(reactor.is_callers_turn());
  reactor.post([&] {
    look();
    std::thread([&] {
      reactor.post(look);  // the next two are taken from the queue together
      reactor.post([&] {
        look();
        done.set_value();
      });
    }).join();
    look();
  });
  done.get_future().wait();
  EXPECT_THAT(turns, ::testing::ElementsAre(true, false, false, true));
}

}  // namespace
}  // namespace ferry::net
