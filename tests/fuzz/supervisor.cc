// A guest's answers to its agent's Supervisor, in any order and under any records. No answer may
// make the Supervisor run a guest that must stay stopped, or accept a Stop that came with no state.
#include "core/host/supervisor.h"

#include "input.h"

namespace ferry::fuzz {
namespace {

using migration::DestinationPhase;
using migration::GuestAnswer;
using migration::GuestRequest;
using migration::SourcePhase;

wire::GuestStatus make_status(Input& input) {
  wire::GuestStatus status;
  status.set_run(static_cast<wire::GuestStatus::Run>(input.below(8)));
  if (input.ConsumeBool()) status.set_state("state");
  for (size_t changes = input.below(3); changes > 0; --changes) input.mutate(status);
  return status;
}

void check_answer(const GuestAnswer& answer) {
  const bool stopped =
      answer.request == GuestRequest::kStop && answer.kind == GuestAnswer::Kind::kDone;
  FERRY_CHECK(!stopped || !answer.text.empty());
}

}  // namespace

void fuzz(Input& input) {
  migration::DestinationRecord inbound{};
  migration::SourceRecord outbound{};
  host::Supervisor supervisor(inbound, outbound, make_status(input));
  while (!input.done()) {
    switch (input.below(6)) {
      case 0:
        inbound.phase = static_cast<DestinationPhase>(input.below(8));
        outbound.phase = static_cast<SourcePhase>(input.below(6));
        break;
      case 1:
        supervisor.ask({static_cast<GuestRequest>(input.below(7))}, check_answer);
        break;
      case 2:
        supervisor.on_disconnected(input.some());
        break;
      case 3:
        for (size_t ticks = input.below(30); ticks > 0; --ticks) supervisor.tick();
        break;
      default:
        std::ignore = supervisor.on_status(make_status(input));
    }
    const host::Supervisor::Work work = supervisor.poll();
    for (const auto& reply : work.replies) reply();
    if (work.connect) supervisor.on_connected();
    if (work.command && work.command->has_run()) {
      FERRY_CHECK(outbound.phase != SourcePhase::kCommitted &&
                  outbound.phase != SourcePhase::kKept);
      FERRY_CHECK(inbound.phase != DestinationPhase::kPrepared &&
                  inbound.phase != DestinationPhase::kRefused);
    }
    // A report that does not parse would cut the whole host off from its leader.
    FERRY_CHECK(wire::GuestCondition().ParseFromString(supervisor.condition().SerializeAsString()));
  }
}

}  // namespace ferry::fuzz
