// A whole migration between the real Source and Destination, whose frames are delayed, corrupted
// and forged. Whatever a peer says, no held page is written and no missing page is mapped
// (pair.cc). If no frame was corrupted or forged, the guest must also end on one host with the
// right memory.
#include "core/migration/testing/pair.h"
#include "input.h"

namespace ferry::fuzz {
namespace {

using migration::testing::Packet;
using migration::testing::Pair;

constexpr size_t kMaxSteps = 300;

void tamper(Input& input, Pair& pair, size_t index) {
  Packet& packet = pair.packets[index];
  switch (input.below(5)) {
    case 0:
      return pair.receive(packet.lane, packet.to, input.some());
    case 1:
      if (wire::LaneMessage forged; forged.ParseFromString(input.some())) packet.message = forged;
      return;
    case 2:
      return packet.pages.resize(input.below(wire::kMaxFramePages + 2));
    case 3:
      return pair.packets.push_back(packet);
    default:
      return input.mutate(packet.message);
  }
}

// A well-formed message of any kind, on a lane of the present channel, whatever state it meets.
void speak_out_of_turn(Input& input, Pair& pair) {
  if (!pair.destination) return;
  Packet packet{.lane = {pair.destination->epoch(), static_cast<uint32_t>(input.below(2))},
                .to = input.ConsumeBool() ? wire::SOURCE : wire::DESTINATION};
  // On a long path a destination listens to a lane before it has said hello there.
  if (packet.to == wire::SOURCE && !pair.is_connected(packet.lane)) return;
  const auto* kinds = wire::LaneMessage::descriptor()->FindOneofByName("body");
  const auto* kind = kinds->field(static_cast<int>(input.below(kinds->field_count())));
  if (kind->number() == wire::LaneMessage::kDiskRoundFieldNumber) {  // the one that is a number
    packet.message.set_disk_round(input.below(4));
  } else {
    auto& body = *packet.message.GetReflection()->MutableMessage(&packet.message, kind);
    while (body.GetDescriptor()->field_count() > 0 && input.ConsumeBool()) input.mutate(body);
  }
  pair.receive(packet.lane, packet.to, packet.encode());
}

// The states that only a failure leads to: an answer withheld, a refusal, a loss.
void misbehave(Input& input, Pair& pair) {
  switch (input.below(6)) {
    case 0:
      pair.guests_say = static_cast<migration::GuestAnswer::Kind>(input.below(3));
      return;
    case 1:
      pair.installs_fail = !pair.installs_fail;
      return;
    case 2:
      if (!pair.packets.empty()) {
        pair.packets.erase(pair.packets.begin() + input.below(pair.packets.size()));
      }
      return;
    case 3: {
      wire::Orders::Verdict verdict;
      verdict.set_kind(static_cast<wire::Orders::Verdict::Kind>(input.below(4)));
      if (pair.source && input.ConsumeBool()) return pair.source->on_verdict(verdict);
      if (pair.destination) pair.destination->on_verdict(verdict);
      return;
    }
    default:
      return speak_out_of_turn(input, pair);
  }
}

// Random steps seldom get far into a move, so a run may begin with honest ones.
void skip_ahead(Input& input, Pair& pair) {
  size_t packets = input.below(40);
  pair.run_until([&](const Packet&) { return packets-- == 0; }, 1s);
}

void disturb(Input& input, Pair& pair) {
  const auto role = input.ConsumeBool() ? wire::SOURCE : wire::DESTINATION;
  migration::Side* side = nullptr;
  if (role == wire::SOURCE && pair.source) side = &*pair.source;
  if (role == wire::DESTINATION && pair.destination) side = &*pair.destination;
  if (side == nullptr) return;
  FERRY_CHECK(side->report(pair.now).pages_missing() <= side->spec().vm().pages());
  switch (input.below(6)) {
    case 0:
      return pair.restart(role);
    case 1:
      return side->on_lane_failed({side->epoch()}, "reset", pair.now);
    case 2:
      return side->on_verdict({});  // abort
    case 3:
      pair.guests_answer = !pair.guests_answer;
      return;
    case 4:
      pair.dials_connect = !pair.dials_connect;
      return;
    default:
      return pair.wait(input.below(20) * 100ms);
  }
}

}  // namespace

void fuzz(Input& input) {
  const uint64_t pages = 1 + input.below(100);
  const auto mode = input.ConsumeBool() ? wire::HYBRID : wire::POSTCOPY;
  const bool may_lie = input.ConsumeBool();
  Pair pair(Pair::order_for(pages, mode), 1 + input.below(2));
  if (may_lie) skip_ahead(input, pair);

  for (size_t step = 0; step < kMaxSteps && !input.done(); ++step) {
    const size_t choice = input.below(8);
    if (choice == 0) {
      disturb(input, pair);
    } else if (choice == 1) {
      const uint64_t page = input.below(pages);
      pair.touch(page, input.below(3));
    } else if (may_lie && (choice == 4 || choice == 5)) {
      misbehave(input, pair);
    } else if (pair.packets.empty()) {
      pair.wait(10ms);
    } else if (choice == 2 && may_lie) {
      tamper(input, pair, input.below(pair.packets.size()));
    } else {
      pair.deliver(choice == 3 ? input.below(pair.packets.size()) : 0);
    }
    pair.poll();
  }

  pair.guests_answer = pair.dials_connect = true;
  pair.guests_say = migration::GuestAnswer::Kind::kDone;
  pair.run(may_lie ? 100ms : 10s);
  if (may_lie) return;
  FERRY_CHECK(!pair.ran_on_both && !pair.saw_a_wrong_page);
  FERRY_CHECK(pair.source_outcome && pair.destination_outcome);
  FERRY_CHECK(pair.source_outcome->result() == pair.destination_outcome->result());
  FERRY_CHECK(pair.runs_on_source || (pair.runs_on_destination && pair.destination_has_it_all()));
}

}  // namespace ferry::fuzz
