// The destination's part in a whole handover: the residue and the state, which come before the
// commit and start nothing, and taking every page at the commit.
#include "core/migration/destination.h"

namespace ferry::migration {

// The residue is fetched as any later pass is, so nothing has to be undone if its stop is given up.
Result<> Destination::on_residue(const wire::LaneMessage::Residue& part) {
  auto* agreed = std::get_if<Agreed>(&channel_);
  if (agreed == nullptr || !agreed->said_ready || spec().mode() != wire::HYBRID ||
      pulls_final_pages() || !puller_.precopy_done()) {
    return fail("a residue out of turn");
  }
  const Result<PageRanges> listed = decode_ranges(part.stale(), image_pages());
  if (!listed) return fail(listed.error());
  if (agreed->residue.size() + listed->size() > image_pages()) return fail("an oversized residue");
  agreed->residue.insert(agreed->residue.end(), listed->begin(), listed->end());
  if (!part.last()) return {};
  const PageRanges stale = std::exchange(agreed->residue, {});
  agreed->said_ready = agreed->waits = false;
  agreed->fetches_residue = true;
  gate_.discard_copies(stale);
  puller_.begin_residue(stale);
  return {};
}

Result<> Destination::on_early_state(const wire::LaneMessage::Start& part) {
  auto* agreed = std::get_if<Agreed>(&channel_);
  if (agreed == nullptr || part.stop() == 0) return fail("a state out of turn");
  EarlyState& early = agreed->early_state;
  if (part.stop() < early.stop) return {};
  if (part.stop() > early.stop) early = {.stop = part.stop()};
  const Result<bool> is_all = add_state_part(early.bytes, part);
  if (!is_all) return fail(is_all.error());
  early.is_all |= *is_all;
  return {};
}

Result<std::string> Destination::take_early_state(uint64_t stop) {
  auto* agreed = std::get_if<Agreed>(&channel_);
  if (agreed == nullptr || agreed->early_state.stop != stop || !agreed->early_state.is_all) {
    return fail("a start whose state has not come");
  }
  return std::exchange(agreed->early_state, {}).bytes;
}

// The source says that every copy is good. If some have yet to arrive, the dirty sync deals with
// the rest as after any handover.
void Destination::take_whole(std::string_view state) {
  if (state_store_ == nullptr || !state_store_->save_state(state) || !gate_.hold_all_copies())
    return;
  record_.arrived_whole = true;
  puller_.forget_faults();
  emit(ShowAllPages{});
}

}  // namespace ferry::migration
