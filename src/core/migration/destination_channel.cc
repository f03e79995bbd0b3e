// The destination's channel: each attempt under a higher epoch, then reconciliation.
#include "core/migration/destination.h"

namespace ferry::migration {
namespace {

constexpr Duration kLeastRedialWait = 20ms;
constexpr Duration kMostRedialWait = 120ms;

// We may have been stopped until just now, with the answer waiting unread. So a handshake whose
// time is up gets this much more, from the moment at which we notice.
constexpr Duration kTimeToRead = 50ms;
// A new dial would wait as long for the late thread, and be given up in its turn.
constexpr Duration kDialWhileLate = 5s;

// A guest that has just had a page waits for none, but most will within this time.
constexpr Duration kTimeToNextFault = 1s;
// After a quicker one, a guest that waits for no page may as well get its first on a bulk lane.
constexpr Duration kSlowHandshake = 250ms;

// On a shorter one, the lanes that the link's speed calls for have buffers enough.
constexpr Duration kRoundTripForMoreLanes = 5ms;

constexpr std::string_view kNoBulkLane = "a bulk lane did not connect";
constexpr uint32_t kBulkFailuresToLeave = 2;

uint64_t wire_bytes(const wire::LaneMessage& message) {
  return wire::kFrameHeaderBytes + message.ByteSizeLong();
}

}  // namespace

void Destination::on_channel_closed(Time now) {
  // Redial at once after a working channel breaks, and after a short wait if an attempt failed. The
  // wait never grows, because promise 4 leaves no time for a back-off.
  const bool failed_attempt = std::holds_alternative<Dialing>(channel_);
  const Duration wait =
      kLeastRedialWait + Duration(jitter_()) % (kMostRedialWait - kLeastRedialWait);
  const bool only_bulk_failed = std::holds_alternative<Agreed>(channel_) && !finder_.unanswered() &&
                                ((last_failure() == kNoBulkLane && pulls_final_pages()) ||
                                 (last_failure() == kSilence && awaits_bulk()));
  if (only_bulk_failed && ++bulk_failures_ >= kBulkFailuresToLeave) finder_.on_bulk_lost(now);
  channel_ = Down{failed_attempt ? now + wait : now};
  resuming_ = resuming_ || !failed_attempt;
  if (phase() == DestinationPhase::kStarted && !interrupted_at_) interrupted_at_ = now;
  installed_at_.reset();
  early_lanes_.reset();
  if (disks_) disks_->on_channel_closed();
  pinger_.restart();
}

void Destination::on_dialer_late(Time now) { dialer_late_until_ = now + kDialWhileLate; }

void Destination::keep_channel(Time now) {
  auto* dialing = std::get_if<Dialing>(&channel_);
  if (dialing && now < dialer_late_until_ && !has_lane(kUrgentLane)) {
    dialing->give_up_at = std::max(dialing->give_up_at, dialing->since + kDialWhileLate);
  }
  if (dialing && dialing->connected && now >= dialing->give_up_at &&
      !std::exchange(dialing->extended, true)) {
    dialing->give_up_at = now + kTimeToRead;
  }
  if (dialing && now >= dialing->give_up_at) {
    if (dialing->connected) patience().expect_congestion(now);
    close_channel("no answer", now);
    channel_ = Down{now};
  }
  // Give up first, so that the redial below happens in this same poll. A closed channel brings no
  // further poll.
  if (const auto* agreed = std::get_if<Agreed>(&channel_);
      agreed && now >= agreed->lanes_due_at.value_or(Time::max()) && !is_congested(now)) {
    for (uint32_t lane = 1; lane < lanes_; ++lane) {
      if (!has_lane(lane)) close_channel(kNoBulkLane, now);
    }
  }
  if (const auto* down = std::get_if<Down>(&channel_)) {
    // The next epoch waits for installs in progress, so that no page admitted under the old epoch
    // is written under the new one.
    if (now < down->dial_at || !gate_.idle()) return;
    if (phase() == DestinationPhase::kPrepared && !may_dial_early_ && !lacks_guest_ &&
        !(prepared_ && passes(HoldPoint::kPrepare))) {
      return;
    }
    if (phase() == DestinationPhase::kFinished && !passes(HoldPoint::kFinish)) return;
    if (resuming_ && !passes(HoldPoint::kPaused)) return;
    const std::optional<transport::PathFinder::Choice> choice = finder_.choice(now);
    if (!choice && finder_.has_stand_in()) return;
    puller_.abandon_fetches();
    open_channel(Epoch(epoch().value + 1));
    // An overworked host's dials queue for their handshakes, and a new dial would join at the back.
    const bool may_queue = patience().is_overworked(now);
    channel_ = Dialing{
        .give_up_at = now + (may_queue ? patience().silence_limit(now) : settings().silence_limit),
        .since = now};
    if (choice) {
      take_probe(*choice, now);
    } else {
      finder_.on_asked(now);
      emit(Dial{{epoch(), kUrgentLane}, finder_.endpoint(path())});
    }
  }
  if (auto* agreed = std::get_if<Agreed>(&channel_)) {
    if (!agreed->lanes_due_at) open_bulk_lanes(*agreed, now);
    const wire::Status current = status();
    if (current.phase() == agreed->told) return;
    // What is left of a finished destination's map is one range.
    if (current.phase() == wire::PHASE_FINISHED && (map_ || !passes(HoldPoint::kFinish))) return;
    agreed->told = current.phase();
    *send(kUrgentLane, now).message.mutable_status() = current;
  }
}

void Destination::on_lane_connected(LaneId lane, Time now, Duration round_trip) {
  if (lane.is_probe()) return finder_.on_probe_connected(lane, now);
  if (!is_current(lane) || lane.index != kUrgentLane || has_lane(kUrgentLane)) return;
  finder_.on_dial_connected(now);
  set_round_trip(round_trip);
  if (!early_lanes_ && !path().is_forwarded()) choose_lanes(round_trip);
  if (patience().is_long_path()) {
    patience().expect_congestion(now);
    // With no vCPU waiting, the first page needs a bulk lane, whose round trips must not add to
    // these.
    if (puller_.blocked_vcpus() == 0 && !early_lanes_ && !path().is_forwarded()) {
      early_lanes_.emplace();
      dial_bulk_lanes();
    }
  }
  channel_ =
      Dialing{.give_up_at = now + patience().silence_limit(now), .since = now, .connected = true};
}

// A socket's buffer limits what one lane has in flight, so a far path needs more of them.
void Destination::choose_lanes(Duration round_trip) {
  const uint64_t worth = image_pages() / transport::kPagesWorthALane;
  const uint64_t needed =
      round_trip < kRoundTripForMoreLanes ? 0 : budget_.lanes_to_fill(round_trip);
  lanes_ = direct_lanes_ = std::max<uint32_t>(near_lanes_, 1 + std::min(worth, needed));
}

void Destination::on_lane_up(LaneId lane, Time now, size_t segment_bytes) {
  const size_t padding = std::min(segment_bytes, transport::kMostPaddingBytes);
  if (lane.is_probe()) return finder_.on_probe_up(lane, now, padding);
  if (!is_current(lane)) return;
  if (lane.index == kUrgentLane) {
    finder_.on_dial_done();
    pinger_.set_padding(padding);
  } else if (early_lanes_ && std::holds_alternative<Dialing>(channel_)) {
    return early_lanes_->push_back(lane.index);
  }
  say_hello(lane.index, {}, now);
}

void Destination::say_hello(uint32_t lane, wire::Hello origin, Time now) {
  attach_lane(lane, now);
  wire::LaneMessage& message = send(lane, now).message;
  wire::Hello& hello = *message.mutable_hello() = std::move(origin);
  hello.set_version(wire::kProtocolVersion);
  hello.set_migration(spec().id());
  hello.set_vm(spec().vm().vm());
  hello.set_ticket(std::string(record_.ticket.view()));
  hello.set_receiver(record_.receiver);
  hello.set_lock(wire::lock_for(record_.secret.view()));
  hello.set_source_mac_address(spec().source_mac_address());
  hello.set_source_incarnation(spec().source_incarnation());
  hello.set_pages(image_pages());
  hello.set_lane(lane);
  hello.set_lanes(lanes_);
  hello.set_takes_disks(disks_.has_value());
  if (lane != kUrgentLane) return;

  hello.set_fallback(path().fallback);
  hello.set_small_segments(path().small_segments);
  hello.set_forwarder(finder_.endpoint(path()).forwarder());
  *hello.mutable_status() = status();
  hello_phase_ = hello.status().phase();
  *hello.mutable_ledger() = puller_.ledger();
  hello.mutable_ledger()->set_continues_map(map_.has_value());
  if (!committed()) hello.set_ping_padding(pinger_.padding());
  hello.set_takes_residue(!committed() && state_store_ != nullptr);
  const auto* arriving = std::get_if<Arriving>(&state_);
  hello.set_state_bytes_held(arriving ? arriving->bytes.size() : std::get<Loading>(state_).size);
  ask_for_first_page(hello, now);
  channel_ = Dialing{.give_up_at = now + patience().silence_limit(now),
                     .since = now,
                     .connected = true,
                     .bytes = wire_bytes(message),
                     .asked_for_copy = hello.has_first_copy()};
}

// Promise 4: pages come with the welcome, since each further round trip may take seconds. The link
// may have come back thin, so this asks for no more than it must.
void Destination::ask_for_first_page(wire::Hello& hello, Time now) {
  if (!pulls_final_pages()) {
    if (phase() != DestinationPhase::kPrepared || !may_hand_over() || !puller_.has_precopy() ||
        !may_pull_bulk()) {
      return;
    }
    if (auto fetch = puller_.resume_precopy(now)) *hello.mutable_first_copy() = std::move(*fetch);
    return;
  }
  std::optional<wire::Fetch> fetch = puller_.next_urgent(now, false);
  const bool is_idle = !fetch && phase() == DestinationPhase::kStarted && !record_.arrived_whole &&
                       now >= finder_.progress_at() + kTimeToNextFault;
  const auto* dialing = std::get_if<Dialing>(&channel_);
  const bool is_slow = patience().is_overworked(now) ||
                       (dialing && dialing->connected && now - dialing->since >= kSlowHandshake);
  if (is_idle && is_slow && passes(HoldPoint::kPostcopy) && may_pull_bulk())
    fetch = puller_.resume_final(now);
  if (fetch) *hello.mutable_blocked() = std::move(*fetch);
}

Result<> Destination::on_welcome(const wire::LaneMessage& message, Time now) {
  const auto* dialing = std::get_if<Dialing>(&channel_);
  if (dialing == nullptr) return fail("a second welcome");
  const wire::LaneMessage::Welcome& welcome = message.welcome();
  if (welcome.map_from() >= image_pages()) return fail("asked for a map outside the image");
  const std::string& proofs = welcome.earlier_proofs();
  if (proofs.size() > kMaxEarlierProofBytes) return fail("too many proofs");
  if (phase() == DestinationPhase::kPrepared) record_.earlier_proofs.assign(proofs);
  if (disks_ && !welcome.sends_disks()) {
    refuse(because(wire::HOSTS_DISAGREE, "the source's agent can't send local disks"));
  }
  const uint64_t bytes = dialing->bytes + wire_bytes(message) + (map_ ? map_->bytes : 0);
  const bool copies_on = dialing->asked_for_copy && welcome.serves_first_copy();
  if (dialing->asked_for_copy && !copies_on) puller_.abandon_fetches();
  mark_established();
  take_ration(welcome.ration_bytes_per_s(), now);
  puller_.window().allow_fetches_of(welcome.most_fetch_pages());
  if (puller_.window().is_rationed()) {
    // The source becomes as patient as we are once it hears from us. Our next frame may be too
    // large for the path, so a small one goes first.
    send(kUrgentLane, now).message.mutable_heartbeat();
    // The first answer must wait its turn, and the outage says nothing against this channel.
    finder_.on_progress(now);
  }
  if (early_lanes_) {
    for (const uint32_t lane : std::exchange(*early_lanes_, {})) say_hello(lane, {}, now);
  }
  puller_.on_ledger_heard(welcome.agreed() || welcome.map_from() > 0);
  channel_ =
      Agreed{.told = hello_phase_, .puts_off_lanes = welcome.proceeds(), .keeps_order = copies_on};
  if (phase() == DestinationPhase::kPrepared && !welcome.proceeds()) pinger_.demand_proof();
  if (welcome.agreed()) {
    on_reconciled(bytes);
    return {};
  }
  map_ = FullMap{bytes, welcome.map_from(), welcome.has_map_from()};
  return send_map_part(now);
}

// The map goes one part for each round trip, so that faults, which share the lane, are still
// served.
Result<> Destination::send_map_part(Time now) {
  if (!map_ || !std::holds_alternative<Agreed>(channel_)) {
    return fail("an answer to a page map that was not sent");
  }
  if (map_->sent_to == image_pages()) {
    on_reconciled(map_->bytes);
    return {};
  }
  const auto is_held = [this](uint64_t i) { return gate_.held().pages().word(i); };
  ListPart held = list_part({map_->sent_to, image_pages()}, is_held, puller_.list_part_bytes(),
                            map_->may_be_bitmap);
  map_->sent_to = held.end;
  wire::LaneMessage& message = send(kUrgentLane, now).message;
  wire::LaneMessage::MapPart& part = *message.mutable_map_part();
  part.set_end(held.end);
  part.set_last(held.end == image_pages());
  *part.mutable_held() = std::move(held.ranges);
  if (held.bitmap) *part.mutable_held_bitmap() = std::move(*held.bitmap);
  map_->bytes += wire_bytes(message) + wire::kFrameHeaderBytes;
  return {};
}

void Destination::on_reconciled(uint64_t bytes) {
  if (resuming_) note("reconciled", {{"bytes", bytes}, {"full_map", map_.has_value()}});
  map_.reset();
}

// In a crowd, these handshakes would compete with the pages that blocked guests are waiting for.
void Destination::open_bulk_lanes(Agreed& agreed, Time now) {
  // A guest that is whole on its source gets only the urgent lane of a third host.
  if (path().is_forwarded() && !pulls_final_pages()) return;
  if (agreed.puts_off_lanes && !pulls_final_pages()) return;
  const transport::Window& window = puller_.window();
  const bool crowded =
      window.is_starved() || ((window.is_rationed() || holds_bulk_back(now)) && !installed_at_);
  if ((crowded && puller_.awaits_answers()) || yields_to_handshakes(now)) return;
  if (window.is_starved() && pulls_final_pages() && installed_at_ &&
      now < *installed_at_ + kTimeToNextFault) {
    return;
  }
  agreed.lanes_due_at = now + 4 * settings().silence_limit;
  if (!early_lanes_) dial_bulk_lanes();
}

// Once the pre-copy has had a page and the link has room for more, or once it asks for none.
void Destination::stop_putting_off_lanes(Agreed& agreed, Time now) {
  if (puller_.awaits_answers() && (!installed_at_ || puller_.window().is_starved())) return;
  agreed.puts_off_lanes = false;
  pinger_.demand_proof();
  open_bulk_lanes(agreed, now);
}

void Destination::dial_bulk_lanes() {
  for (uint32_t lane = 1; lane < lanes_; ++lane) {
    emit(Dial{{epoch(), lane}, finder_.endpoint(path())});
  }
}

// A deadline in the past is left out: that step is waiting for some input, which will bring its own
// poll.
Time Destination::deadline() const {
  Time first = Side::deadline();
  const auto consider = [&](Time time) {
    if (time > advanced_at_ && !ended()) first = std::min(first, time);
  };
  consider(pinger_.deadline());
  if (disks_) consider(disks_->deadline());
  consider(finder_.deadline(advanced_at_));
  if (const auto* down = std::get_if<Down>(&channel_)) consider(down->dial_at);
  if (const auto* dialing = std::get_if<Dialing>(&channel_)) consider(dialing->give_up_at);
  if (std::holds_alternative<Agreed>(channel_)) consider(puller_.window().ready_at());
  if (puller_.blocked_vcpus() > 0) consider(puller_.window().faults_ready_at());
  return first;
}

}  // namespace ferry::migration
