#include "programs/agent/inbound.h"

#include "base/clock.h"
#include "io/net/lane_dialer.h"

namespace ferry::agent {

using migration::LaneId;

Inbound::Inbound(Runtime& runtime, std::shared_ptr<const memory::ControlBlock> block,
                 std::shared_ptr<memory::GuestMemory> memory, Listener listener)
    : Migration(runtime, block->inbound().spec(), wire::DESTINATION, std::move(listener)),
      block_(std::move(block)),
      memory_(std::move(memory)),
      destination_(block_->inbound(), block_->held(), block_->provisional(),
                   runtime.bulk_lanes_for(spec()), runtime.options.protocol, net::now()) {}

void Inbound::set_bandwidth(uint32_t mbit) {
  step([&](Time now) { destination().set_bandwidth(mbit, now); });
}

void Inbound::refuse(const std::string& reason) {
  step([&](Time) { destination().refuse(reason); });
}

void Inbound::on_route(const wire::Orders::Route& route) {
  step([&](Time now) { destination().on_route(route, now); });
}

void Inbound::on_attached(std::shared_ptr<GuestLink> link,
                          std::optional<memory::Userfault> faults) {
  bool needs_memory = false;
  const bool live = step([&](Time) {
    link_ = std::move(link);
    faults_ = std::move(faults);
    needs_memory = block_->inbound().phase == migration::DestinationPhase::kPrepared;
  });
  if (!live || !faults_) return;
  runtime_.urgent.post([self = self()] {
    self->runtime_.urgent.watch(self->faults_->fd(), EPOLLIN, [self] { self->read_faults(); });
    self->faults_->repeat_faults();
  });
  if (needs_memory) reserve_memory();
}

void Inbound::reserve_memory() {
  step([&](Time) { destination().on_reserving(); });
  const size_t shares = runtime_.reservers.size();
  const auto unfinished = std::make_shared<size_t>(shares);
  for (size_t share = 0; share < shares; ++share) {
    runtime_.reservers[share].post([self = self(), share, shares, unfinished] {
      const Result<> reserved = self->memory_->image().reserve(
          share, shares, [&cpu = self->runtime_.cpu] { cpu.charge_and_wait(); });
      self->step([&](Time) {
        if (!reserved) self->destination().refuse(reserved.error());
        if (--*unfinished == 0) self->destination().on_prepared();
      });
    });
  }
}

void Inbound::retire() {
  runtime_.urgent.post([self = self()] {
    if (self->faults_) self->runtime_.urgent.forget(self->faults_->fd());
  });
}

void Inbound::read_faults() {
  const std::vector<PageIndex> pages = faults_->read_faults();
  runtime_.counters.add(Counter::kPageFaults, pages.size());
  runtime_.poller.on_blocked();
  step([&](Time now) {
    for (const PageIndex page : pages) destination().on_fault(page, now);
  });
}

void Inbound::on_frame(LaneId lane, net::Lane& /*connection*/, const wire::Frame& frame) {
  std::optional<migration::Install> install;
  step([&](Time now) { install = destination().on_frame(lane, frame, now); });
  if (!install) return;
  if (frame.message.pages().overloaded()) runtime_.retired_lanes.reset_all();
  const Result<> written = memory_->image().write(*install, frame.payload);
  runtime_.counters.add(Counter::kPageBytesReceived, frame.payload.size());
  runtime_.counters.add(Counter::kDuplicatePagesDropped, install->duplicates);
  step([&](Time now) {
    written ? destination().on_installed(*install, now)
            : destination().on_install_failed(*install, written.error(), now);
  });
}

void Inbound::carry_out(const migration::Effect& effect) {
  if (const auto* map = std::get_if<migration::MapPages>(&effect)) {
    for (const migration::PageRange& range : map->pages) faults_->map(range);
  } else if (const auto* wanted = std::get_if<migration::Dial>(&effect)) {
    dial(wanted->lane, wanted->to);
  } else if (const auto* probe = std::get_if<migration::DialProbe>(&effect)) {
    runtime_.counters.add(Counter::kProbes);
    dial(probe->probe, probe->to);
  } else if (std::holds_alternative<migration::ReleaseMemory>(effect)) {
    if (faults_) faults_->release();
  }
}

bool Inbound::wants(LaneId id) {
  const MutexLock lock(mutex_);
  return destination().wants(id);
}

void Inbound::dial(LaneId id, const migration::Endpoint& to) {
  const auto on_connected = [self = self(), id] {
    self->step([&](Time now) { self->destination().on_lane_connected(id, now); });
  };
  const auto on_done = [self = self(), id](const Result<std::shared_ptr<net::Lane>>& lane) {
    if (lane) {
      (*lane)->move_to(self->reactor_for(id.index),
                       [self, id, lane = *lane] { self->on_dialed(id, lane); });
    } else {
      self->step([&](Time now) { self->destination().on_lane_failed(id, lane.error(), now); });
    }
  };
  net::dial_lane(runtime_.handshakes, runtime_.credentials,
                 {.address = to.address,
                  .small_segments = to.small_segments,
                  .peer = {"host", spec().source()},
                  .still_wanted = [self = self(), id] { return self->wants(id); },
                  .on_connected = on_connected,
                  .on_done = on_done,
                  .is_urgent = id.index == migration::kUrgentLane});
}

// If the epoch has moved on, nothing keeps the lane, and so it closes.
void Inbound::on_dialed(LaneId id, const std::shared_ptr<net::Lane>& lane) {
  step([&](Time now) {
    if (!destination().wants(id)) return;
    migration::Record& record = block_->inbound();
    const Duration today = unix_time();
    if (const Result<> dates = record.check_peer_dates(lane->peer_validity(), today); !dates) {
      runtime_.refuse_connection(dates.error());
      return destination().on_lane_failed(id, dates.error(), now);
    }
    record.trust_peer(lane->peer_validity(), today);
    add_lane(id, lane);
    destination().on_lane_up(id, now, lane->largest_segment());
  });
}

}  // namespace ferry::agent
