#include "core/migration/record.h"

#include "core/migration/side.h"

namespace ferry::migration {

void Record::begin(const wire::Orders::Migrate& order) {
  stored_spec.assign(order.spec().SerializeAsString());
  ticket.assign(order.ticket());
  receiver = epoch = data_pages = data_pages_arrived = stale_frames = pauses = established = 0;
  peer_trusted_on = {};
  peer_key.assign("");
  earlier_proofs.assign("");
}

Result<> Record::check_peer(std::string_view key, const Validity& validity, Duration today) const {
  if (validity.from == Validity().from) {
    if (!key.empty() && key == peer_key.view()) return {};
    return fail("no authority that this host trusts has signed the peer's certificate");
  }
  if (validity.covers(today)) return {};
  if (peer_trusted_on != Duration{} && validity.covers(peer_trusted_on)) return {};
  return fail(today < validity.from
                  ? "the peer's certificate is not valid yet; is this host's clock behind?"
                  : "the peer's certificate has expired, unless this host's clock is ahead");
}

void Record::trust_peer(std::string_view key, const Validity& validity, Duration today) {
  if (!validity.covers(today)) return;
  peer_trusted_on = today;
  if (key != peer_key.view()) peer_key.assign(key);
}

wire::MigrationSpec Record::spec() const {
  wire::MigrationSpec spec;
  spec.ParseFromString(std::string(stored_spec.view()));
  return spec;
}

static_assert(sizeof(DestinationRecord) - sizeof(Record) == 1088, "the format would change");

static_assert(sizeof(SourceRecord) - sizeof(Record) == 48, "the format would change");

Duration SourceRecord::earlier_stops(Duration finished_stops) {
  const auto mark = static_cast<uint32_t>(finished_stops / 1ms + 1);
  if (earlier_stops_mark == 0) earlier_stops_mark = mark;
  return mark <= earlier_stops_mark ? finished_stops : (earlier_stops_mark - 1) * 1ms;
}

wire::Reason DestinationRecord::why() const {
  return wire::coded(static_cast<wire::Cause>(cause), printable(reason.view()));
}

void DestinationRecord::set_why(const wire::Reason& why) {
  cause = why.cause;
  reason.assign(printable(why.text));
}

std::string DestinationRecord::proofs() const {
  const DestinationPhase now = phase;
  if (now == DestinationPhase::kPrepared) return {};  // a Welcome may be writing them
  // A guest stays on its host with no phase only if its migration has completed.
  const bool finished = now == DestinationPhase::kFinished || now == DestinationPhase::kCompleted ||
                        now == DestinationPhase::kNone;
  std::string all(earlier_proofs.view());
  if (finished) all += secret.view();
  return all.substr(all.size() - std::min(all.size(), kMaxEarlierProofBytes));
}

}  // namespace ferry::migration
