#include "host/guest.h"

namespace ferry::host {

wire::GuestReport::State Guest::state() const {
  using migration::DestinationPhase;
  using migration::SourcePhase;
  if (unheard_) return wire::GuestReport::BOOTING;
  const DestinationPhase in = inbound_record().phase;
  const SourcePhase out = outbound_record().phase;
  if (in == DestinationPhase::kStarted || in == DestinationPhase::kLost) {
    return wire::GuestReport::SPLIT;
  }
  if (in == DestinationPhase::kPrepared || in == DestinationPhase::kRefused ||
      in == DestinationPhase::kAborted) {
    return wire::GuestReport::INCOMING;
  }
  if (out == SourcePhase::kCommitted || out == SourcePhase::kCompleted) {
    return wire::GuestReport::FROZEN;
  }
  if (out == SourcePhase::kKept) return wire::GuestReport::KEPT;
  return attached_ ? wire::GuestReport::RUNNING : wire::GuestReport::BOOTING;
}

// None is better than the last, which could say that a guest died here that has since moved away.
void Guest::replace_epitaph(const wire::Outcome& epitaph) {
  if (!save_epitaph(epitaph)) erase_epitaph();
}

}  // namespace ferry::host
