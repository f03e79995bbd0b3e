// The control block that a guest hands to a new agent. The guest may have forged it, so any block
// that the agent accepts must be safe for both a Source and a Destination to start from.
#include "io/memory/control_block.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/migration/testing/pair.h"
#include "input.h"
#include "wire/guest_state.h"

namespace ferry::fuzz {
namespace {

using namespace migration;
using memory::ControlBlock;

void forge(Input& input, Record& record, uint64_t pages) {
  wire::Orders::Migrate order = testing::Pair::order_for(pages);
  for (size_t changes = input.below(4); changes > 0; --changes) input.mutate(*order.mutable_spec());
  if (order.spec().ByteSizeLong() <= kMaxSpecBytes) record.begin(order);
  for (uint64_t* field : {&record.receiver, &record.epoch, &record.data_pages}) {
    *field =
        input.ConsumeBool() ? input.ConsumeIntegral<uint64_t>() : input.below(4) - input.below(2);
  }
}

void scribble(Input& input, int read_only_fd) {
  const Fd file = memory::reopen(read_only_fd, O_RDWR).value();
  const auto size = static_cast<size_t>(::lseek(file.get(), 0, SEEK_END)) - wire::kMaxStateBytes;
  while (!input.done()) {
    const size_t offset = input.ConsumeBool() ? input.below(size) : size - 1 - input.below(96);
    const std::string bytes = input.ConsumeRandomLengthString(size - offset);
    FERRY_CHECK(::pwrite(file.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes));
  }
}

void exercise(Side& side, Time now) {
  for (int step = 0; step < 3 && !side.ended(); ++step, now += 2s) {
    wire::Report report;
    *report.add_migrations() = side.report(now);
    for (const Effect& effect : side.poll(now)) {
      if (const auto* end = std::get_if<End>(&effect)) *report.add_outcomes() = end->outcome;
    }
    // The id is used as a file name and in reports. One report that doesn't parse would cut the
    // whole host off from its leader.
    FERRY_CHECK(is_valid_name(side.spec().id()));
    FERRY_CHECK(report.ParseFromString(report.SerializeAsString()));
  }
}

}  // namespace

void fuzz(Input& input) {
  const uint64_t pages = 1 + input.below(256);
  const ControlBlock made = ControlBlock::create(pages).value();
  made.inbound().phase = static_cast<DestinationPhase>(input.below(9));
  made.outbound().phase = static_cast<SourcePhase>(input.below(7));
  made.inbound().reason.assign(input.ConsumeRandomLengthString(kMaxReasonBytes));
  forge(input, made.inbound(), pages);
  forge(input, made.outbound(), pages);
  const Fd handed = made.open_read_only().value();
  scribble(input, handed.get());

  const Result<ControlBlock> block = ControlBlock::adopt(handed.get(), pages);
  if (!block) return;
  const Time now{1000s};
  if (block->inbound().phase != DestinationPhase::kNone) {
    Destination destination(block->inbound(), block->held(), block->provisional(), 1, {}, now);
    destination.on_prepared();
    destination.on_fault(PageIndex(pages - 1));
    exercise(destination, now);
    if (!destination.ended()) destination.on_lane_up({destination.epoch()}, now);
    exercise(destination, now + 10s);
  }
  if (block->outbound().phase != SourcePhase::kNone) {
    testing::ModelMemory memory(pages);
    Source source(block->outbound(), block->copied(), memory, {}, now);
    exercise(source, now);
  }
}

}  // namespace ferry::fuzz
