// The source's part in a whole handover: one more pass of pre-copy, while the guest is stopped.
//
// Promise 2 needs nothing new for it. As in any pass, a dirty bit is cleared only for a fetch whose
// page has no older copy, so a stop may be given up at any step.
#include "core/migration/source.h"

namespace ferry::migration {
namespace {

constexpr size_t kRangesInPart = 8192;
// So much fits whatever the rate, which an idle guest's move may never have shown.
constexpr double kLeastBytes = 64 * kKiB;

}  // namespace

bool Source::may_send_residue(const Agreed& agreed) const {
  return spec().mode() == wire::HYBRID && spec().whole_handover_ms() > 0 && agreed.takes_residue &&
         agreed.ready;
}

double Source::bytes_per_s(Time now) {
  const double rate = send_rate_.bytes_per_s();
  const uint64_t rationed = ration(now);
  return rationed != 0 ? std::min(rate, static_cast<double>(rationed)) : rate;
}

// The list, the fetches and the Ready take two round trips beside the sending.
uint64_t Source::bytes_sent_within(Duration time, Time now) {
  const Duration to_send = time - 2 * patience().round_trip();
  if (to_send <= 0ns) return 0;
  return static_cast<uint64_t>(std::max(bytes_per_s(now) * to_seconds(to_send), kLeastBytes));
}

uint64_t Source::bytes_that_fit(Time now) {
  return bytes_sent_within(spec().whole_handover_ms() * 1ms, now);
}

std::optional<PageRanges> Source::residue_if_it_fits(Time now) {
  const uint64_t bytes = bytes_that_fit(now);
  const uint64_t state_bytes = memory_.saved_state().size();
  if (bytes == 0 || state_bytes > bytes) return std::nullopt;
  return server_.pages_without_good_copy(in_doubt_, (bytes - state_bytes) / kPageBytes);
}

bool Source::send_residue(Agreed& agreed, Time now) {
  const Duration limit = spec().whole_handover_ms() * 1ms;
  std::optional<PageRanges> stale = residue_if_it_fits(now);
  if (!stale) return false;
  agreed.ready = false;
  pacer_.forget_round();
  auto part = stale->begin();
  do {
    const auto end = part + std::min<ptrdiff_t>(stale->end() - part, kRangesInPart);
    auto& message = *send(kUrgentLane, now).message.mutable_residue();
    encode_ranges({part, end}, *message.mutable_stale());
    message.set_last(end == stale->end());
    part = end;
  } while (part != stale->end());
  agreed.early_stop = ++stops_;
  send_state(0, now);
  residue_ = {std::move(*stale), now + limit};
  return true;
}

// Every other page was good when the guest stopped, and the run mark shows that none has changed.
bool Source::has_sent_residue() const {
  if (!residue_) return false;
  return server_.are_good(residue_->pages);
}

}  // namespace ferry::migration
