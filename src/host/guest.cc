#include "host/guest.h"

namespace ferry::host {

wire::GuestReport::State Guest::state() const {
  using migration::DestinationPhase;
  using migration::SourcePhase;
  if (unheard_) return wire::GuestReport::BOOTING;
  const DestinationPhase in = inbound_record().phase;
  const SourcePhase out = outbound_record().phase;
  if (inbound_record().orphaned) return wire::GuestReport::ORPHANED;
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

void Guest::report_proofs(wire::GuestReport& report) const {
  if (unheard_) return;
  if (report.state() == wire::GuestReport::FROZEN || report.state() == wire::GuestReport::KEPT) {
    const std::string id = outbound_record().spec().id();
    if (is_valid_name(id)) report.set_leaving_by(id);
    report.set_lock(std::string(outbound_record().lock.view()));
  }
  const std::string proofs = inbound_record().proofs();
  for (size_t at = 0; at < proofs.size(); at += wire::kProofBytes) {
    report.add_proofs(proofs.substr(at, wire::kProofBytes));
  }
}

// None is better than the last, which could say that a guest died here that has since moved away.
void Guest::replace_epitaph(const wire::Outcome& epitaph) {
  if (!save_epitaph(epitaph)) erase_epitaph();
}

}  // namespace ferry::host
