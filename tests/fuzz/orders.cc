// What a controller, or the local socket, tells an agent. An order that passes the checks must be
// fit to record, and to migrate by.
#include "core/migration/orders.h"

#include <google/protobuf/util/json_util.h>

#include "core/migration/testing/pair.h"
#include "input.h"
#include "wire/link.pb.h"

namespace ferry::fuzz {
namespace {

using migration::testing::Pair;

constexpr uint64_t kMostPagesMoved = 64;

wire::Orders read_orders(Input& input) {
  wire::ToAgent message;
  wire::Orders& orders = *message.mutable_orders();
  switch (input.below(3)) {
    case 0:
      return message.ParseFromString(input.rest()) ? message.orders() : wire::Orders();
    case 1:
      return google::protobuf::util::JsonStringToMessage(input.rest(), &orders).ok()
                 ? orders
                 : wire::Orders();
    default:
      *orders.add_migrate() = Pair::order_for(3);
      for (int changes = 0; changes < 16 && !input.done(); ++changes) input.mutate(orders);
      return orders;
  }
}

}  // namespace

void fuzz(Input& input) {
  const wire::Orders orders = read_orders(input);
  for (const auto& create : orders.create()) {
    if (migration::check_spec(create.spec())) FERRY_CHECK(create.spec().pages() < UINT64_MAX >> 12);
  }
  for (const auto& order : orders.migrate()) {
    if (!migration::check_order(order)) continue;
    migration::SourceRecord record{};
    migration::Source::offer(record, order);
    FERRY_CHECK(record.spec().SerializeAsString() == order.spec().SerializeAsString());
    if (order.spec().vm().pages() > kMostPagesMoved) continue;

    Pair pair(order);
    for (const auto& verdict : orders.verdicts()) {
      if (!pair.packets.empty()) pair.deliver();
      if (pair.source) pair.source->on_verdict(verdict);
      if (pair.destination) pair.destination->on_verdict(verdict);
      pair.poll();
    }
    pair.run(200ms);
    FERRY_CHECK(!pair.ran_on_both && !pair.saw_a_wrong_page);
  }
}

}  // namespace ferry::fuzz
