#include "tests/sim/storm/giant.h"

namespace ferry::sim {
namespace {

using migration::LaneId;
using migration::PageSet;

constexpr uint32_t kVcpus = 4;
constexpr uint64_t kFaultsSoFar = 20'000;
constexpr Duration kSynInterval = 150ms;
constexpr Duration kHandshakeTime = 4 * kOneWayDelay;

std::array<std::byte, wire::kMaxFramePages * kPageBytes> any_payload;

}  // namespace

Giant::Giant(Scheduler& scheduler, Random& random, Uplink& uplink, uint64_t pages)
    : scheduler_(scheduler),
      random_(random),
      uplink_(uplink),
      pages_(pages),
      held_(migration::words_for(pages)) {
  wire::Orders::Migrate order;
  order.set_ticket(std::string(32, 't'));
  wire::MigrationSpec& spec = *order.mutable_spec();
  spec.set_id("m-0123456789abcdef01");
  spec.set_destination("destination");
  spec.mutable_vm()->set_vm("giant");
  spec.mutable_vm()->set_pages(pages);
  spec.mutable_vm()->set_vcpus(kVcpus);
  migration::Source::offer(source_record_, order);
  migration::Destination::prepare(destination_record_, order, random.word() | 1,
                                  std::string(wire::kProofBytes, 's'));
  source_record_.phase = migration::SourcePhase::kCommitted;
  destination_record_.epoch = 1;
  destination_record_.phase = migration::DestinationPhase::kStarted;

  PageSet held(held_, pages);
  held.insert({0, pages / 2});
  for (uint64_t fault = 0; fault < kFaultsSoFar; ++fault) {
    held.insert(migration::PageRange::of(PageIndex(random.between(pages / 2, pages - 1))));
  }
  destination_.emplace(destination_record_, std::move(held), PageSet(pages), 1,
                       migration::Settings{}, scheduler.now());
  restart_source();
}

void Giant::restart_source() {
  source_.emplace(source_record_, PageSet(pages_), static_cast<SourceMemory&>(*this),
                  migration::Settings{}, scheduler_.now());
  poll();
}

void Giant::block_vcpus() {
  installed_at = unblocked_at = agreed_at = std::nullopt;
  while (awaited_.size() < kVcpus) {
    const PageIndex page(random_.below(pages_));
    if (PageSet(held_, pages_).contains(page)) continue;
    awaited_.push_back(page.value);
    destination_->on_fault(page, scheduler_.now());
  }
  poll();
}

void Giant::poll() {
  const Time now = scheduler_.now();
  for (migration::Effect& effect : source_->poll(now)) carry_out(effect, wire::SOURCE);
  for (migration::Effect& effect : destination_->poll(now)) carry_out(effect, wire::DESTINATION);
  const Time deadline = std::min(source_->deadline(), destination_->deadline());
  if (alarm_at_ > now && deadline >= alarm_at_) return;
  alarm_at_ = deadline;
  if (deadline != Time::max()) scheduler_.after(deadline - now, [this] { poll(); });
}

void Giant::carry_out(migration::Effect& effect, wire::Role role) {
  if (auto* send = std::get_if<migration::Send>(&effect); send && lanes_.contains(send->lane)) {
    const Lane& lane = lanes_.at(send->lane);
    const uint64_t bytes = migration::count_pages(send->payload) * kPageBytes;
    wire::Frame frame{send->lane.epoch, std::move(send->message),
                      std::span(any_payload).first(bytes)};
    role == wire::SOURCE ? uplink_.to_destination.send(lane.to_destination, std::move(frame))
                         : uplink_.to_source.send(lane.to_source, std::move(frame));
  } else if (const auto* wanted = std::get_if<migration::Dial>(&effect)) {
    dial(wanted->lane);
  } else if (const auto* fence = std::get_if<migration::Fence>(&effect)) {
    std::erase_if(lanes_, [&](const auto& entry) { return entry.first.epoch <= fence->epoch; });
  } else if (const auto* map = std::get_if<migration::MapPages>(&effect)) {
    for (const migration::PageRange& range : map->pages) {
      const auto arrived = [&](uint64_t page) { return range.begin <= page && page < range.end; };
      if (std::erase_if(awaited_, arrived) > 0) unblocked_at = scheduler_.now();
    }
  } else if (const auto* note = std::get_if<migration::Note>(&effect)) {
    if (note->event == "flowing" && !installed_at) installed_at = scheduler_.now();
    if (note->event != "reconciled") return;
    agreed_at = scheduler_.now();
    reconcile_bytes = std::stoull(note->fields.front().json);
  }
}

void Giant::dial(LaneId id) {
  if (!destination_->is_current(id)) return;
  if (uplink_.to_source.is_cut()) {
    scheduler_.after(kSynInterval / 2 + random_.up_to(kSynInterval), [this, id] { dial(id); });
  } else {
    scheduler_.after(kHandshakeTime, [this, id] { connect(id); });
  }
}

void Giant::connect(LaneId id) {
  if (!destination_->is_current(id)) return;
  const Lane& lane = lanes_[id];
  lane.to_source->on_bytes = [this, id] { source_->on_bytes(id, scheduler_.now()); };
  lane.to_source->on_frame = [this, id](const wire::Frame& frame) {
    const Time now = scheduler_.now();
    if (frame.message.has_hello()) {
      FERRY_CHECK(source_->on_hello(HostId("destination"), id.epoch, frame.message.hello(), now));
    } else {
      source_->on_frame(id, frame, now);
    }
    poll();
  };
  lane.to_destination->on_bytes = [this, id] { destination_->on_bytes(id, scheduler_.now()); };
  lane.to_destination->on_frame = [this, id](const wire::Frame& frame) {
    const Time now = scheduler_.now();
    if (const auto install = destination_->on_frame(id, frame, now)) {
      destination_->on_installed(*install, now);
    }
    poll();
  };
  destination_->on_lane_up(id, scheduler_.now());
  poll();
}

}  // namespace ferry::sim
