#include "core/transport/forwarding.h"
#include "tests/sim/agent.h"
#include "tests/sim/migration.h"
#include "tests/sim/world.h"

namespace ferry::sim {

using migration::Install;
using migration::LaneId;
using migration::PageRange;

Inbound::Inbound(World& world, Machine& machine, Guest& guest)
    : Migration(world, machine, guest.block.inbound, wire::DESTINATION),
      guest_(guest),
      block_(guest.block),
      core_(block_.inbound, block_.held.set(), block_.provisional.set(), world.mix.bulk_lanes,
            {.list_part_bytes = size_t{4} << block_.inbound.receiver % 5}, machine.process.now(),
            &guest) {
  if (block_.inbound.arrived_whole &&
      block_.inbound.phase == migration::DestinationPhase::kPrepared) {
    world_.reach("agent found a whole guest yet to start");
  }
}

void Inbound::check() { world_.checker.on_destination_step(guest_); }

// A page that has arrived must wake its vCPU, and not only when the whole move ends. The wait is
// for a fault that is still on its way to the agent.
void Inbound::demand_wakes() {
  for (const uint64_t page : guest_.blocked_on()) {
    if (!attached_ || !block_.held.has(page)) continue;
    machine_.process.after(1ms, [this, page] {
      demand(std::ranges::count(guest_.blocked_on(), page) == 0, "promise 4: resume",
             "a vCPU of {} still waits for page {}, which has arrived", guest_.name(), page);
    });
  }
}

void Inbound::set_bandwidth(uint32_t mbit) {
  step([&](Time now) { core_.set_bandwidth(mbit, now); });
}

void Inbound::refuse(const wire::Reason& reason) {
  step([&](Time) { core_.refuse(reason); });
}

void Inbound::on_route(const wire::Orders::Route& route) {
  step([&](Time now) { core_.on_route(route, now); });
}

void Inbound::on_attached() {
  attached_ = true;
  const bool needs_memory = block_.inbound.phase == migration::DestinationPhase::kPrepared;
  step();
  guest_.on_fault = [this](PageIndex page) {
    machine_.process.after(20us, [this, page] { step([&](Time) { core_.on_fault(page); }); });
  };
  guest_.repeat_faults();
  if (!needs_memory) return;
  step([&](Time) { core_.on_reserving(); });
  machine_.process.after(world_.random.scale(100us, 200ms),
                         [this] { step([&](Time) { core_.on_prepared(); }); });
}

void Inbound::carry_out(migration::Effect& effect) {
  if (const auto* wanted = std::get_if<migration::Dial>(&effect))
    return dial(wanted->lane, wanted->to);
  if (const auto* probe = std::get_if<migration::DialProbe>(&effect))
    return dial(probe->probe, probe->to);
  if (!attached_) return;
  if (const auto* map = std::get_if<migration::MapPages>(&effect)) {
    for (const PageRange& range : map->pages) {
      machine_.may_crash(CrashPoint::kMapping);
      guest_.map(range);
    }
  } else if (std::holds_alternative<migration::ReleaseMemory>(effect) ||
             std::holds_alternative<migration::ShowAllPages>(effect)) {
    guest_.release();
  }
}

Machine& Inbound::source() { return world_.machine(core_.spec().source()); }

bool Inbound::reaches_source(const transport::Endpoint& to, transport::Path path) {
  const Network& network = world_.network;
  if (!path.fallback && to.address != source().address()) return false;
  if (!to.through) return network.connects(machine_.node, source().node, path.fallback);
  const Machine& third = world_.machine(to.through->host());
  return to.through->address() == third.address() && !third.process.frozen() &&
         network.connects(machine_.node, third.node) && network.connects(third.node, source().node);
}

bool Inbound::is_let_through(const transport::Endpoint& to) {
  const Machine& third = world_.machine(to.through->host());
  demand(&third != &machine_ && &third != &source(), "best path", "a host forwards its own move");
  wire::LaneMessage::Forward request;
  request.set_source(source().name);
  request.set_source_address(to.address);
  request.set_pass(to.through->pass());
  return third.agent &&
         transport::Forwarding(1).admit(third.forwarding_key(), machine_.name, request);
}

// Like the agent's dialer: a fresh SYN now and then, for as long as the epoch lasts.
void Inbound::dial(LaneId lane, const transport::Endpoint& to) {
  if (!core_.wants(lane)) return;
  const transport::Path path{to.address == source().fallback_address(), to.small_segments};
  const auto fail = [this, lane] {
    step([&](Time now) { core_.on_lane_failed(lane, "can't connect", now); });
  };
  if (!reaches_source(to, path)) {
    return machine_.process.after(150ms, [this, lane, to] { dial(lane, to); });
  }
  if (!source().agent || (to.through && !is_let_through(to)))
    return machine_.process.after(2 * world_.mix.latency, fail);

  Socket& socket = source().agent->accept_lane(machine_, path);
  if (to.through) {
    const Machine& third = world_.machine(to.through->host());
    socket.go_through(third.node, third.process);
  }
  socket.on_packet = [this, lane, &socket, fail](const Packet& packet) {
    if (!std::holds_alternative<Handshake>(packet)) return fail();
    if (!core_.wants(lane)) return socket.close();
    lanes_[lane] = &socket;
    listen(lane, socket);
    step([&](Time now) { core_.on_lane_up(lane, now); });
  };
  socket.send(Handshake{});
  machine_.process.after(world_.mix.latency / 2, [this, lane] {
    step([&](Time now) { core_.on_lane_connected(lane, now); });
  });
}

void Inbound::fill(Parcel& parcel, const migration::Send& /*send*/) {
  const wire::LaneMessage& message = parcel.frame.message;
  demand(!block_.inbound.arrived_whole || !(message.has_fetch() || message.hello().has_blocked()),
         "whole handover", "{} arrived whole, and fetches a page", guest_.name());
  if (!parcel.frame.message.has_hello()) return;
  if (parcel.frame.message.hello().has_blocked()) world_.reach("resume with vCPUs blocked");
  hellos_.push_back(parcel);
}

void Inbound::replay_hello() {
  if (hellos_.empty() || !source().agent) return;
  source().agent->accept_lane(machine_, {}).send(world_.random.pick(hellos_));
}

// As in the agent, the bytes are written outside any step, so anything may happen meanwhile.
void Inbound::on_parcel(LaneId lane, Socket& socket, Parcel& parcel) {
  std::optional<Install> install;
  if (lane.is_probe())
    return step([&](Time now) { install = core_.on_frame(lane, parcel.frame, now); });
  const migration::DiskBytes blocks =
      parcel.frame.message.pages().has_disk() ? Disks::to_bytes(parcel.pages) : nullptr;
  const auto take = [&](Time now) { install = core_.on_frame(lane, parcel.frame, now, blocks); };
  if (admit(lane, socket, take)) {
    if (!parcel.pages.empty()) world_.reach("stale pages at the destination");
  }
  if (!install) return;
  if (core_.path().is_forwarded()) {
    world_.reach("pages came through a third host");
    demand(!install->provisional, "best path", "a pre-copy of {} ties up a third host",
           guest_.name());
  }
  socket.set_busy(true);
  const auto take_a_while = [this] { return world_.random.up_to(world_.mix.install_time); };
  machine_.process.after(take_a_while(), [=, this, &socket, pages = std::move(parcel.pages)] {
    if (machine_.failing_installs > 0) {
      --machine_.failing_installs;
      if (!install->copies.empty() && world_.random.below(2) == 0) {
        socket.set_busy(false);
        return tear(lane, *install);
      }
      world_.reach("install failed");
      world_.checker.on_ledger_broken(core_.spec().vm().vm());
      socket.set_busy(false);
      return step([&](Time now) {
        core_.on_install_failed(*install, because(wire::NO_MEMORY, "no room"), now);
      });
    }
    write(*install, pages, lane.epoch);
    machine_.process.after(take_a_while(), [=, this, &socket] {
      if (!core_.is_current(lane)) world_.reach("install overlapped a fence");
      socket.set_busy(false);
      commit(*install);
    });
  });
}

void Inbound::write(const Install& install, const std::vector<Contents>& payload, Epoch epoch) {
  const auto write_range = [&](PageRange range, auto contents_of) {
    world_.checker.on_install(guest_, range, epoch);
    const bool dies = machine_.is_due_to_crash_at(CrashPoint::kBytes);
    if (dies) range.end = range.begin + world_.random.below(range.size());
    if (guest_.pages[range.begin] != kGarbage) world_.reach("provisional copy replaced");
    for (uint64_t i = 0; i < range.size(); ++i) guest_.pages.at(range.begin + i) = contents_of(i);
    if (!dies) return;
    guest_.pages[range.end] = kGarbage;
    throw Crash{&machine_};
  };
  for (const Install::Copy& copy : install.copies) {
    write_range(copy.pages, [&](uint64_t i) { return payload.at(copy.payload_page + i); });
  }
  for (const PageRange& range : install.zeros) {
    if (range.size() > wire::kMaxFramePages) world_.reach("zeros ran on through a hole");
    write_range(range, [](uint64_t) { return kZeros; });
  }
  if (!install.good.empty()) world_.reach("provisional copy kept by the dirty sync");
  if (install.duplicates > 0) world_.reach("duplicate page dropped");
}

// A payload is decrypted into the image, so one that fails part way leaves its pages in any state.
void Inbound::tear(LaneId lane, const Install& install) {
  world_.reach("payload failed in the image");
  for (const auto& [range, payload_page] : install.copies) {
    world_.checker.on_install(guest_, range, lane.epoch);
    for (uint64_t page = range.begin; page < range.end; ++page) guest_.pages.at(page) = kGarbage;
  }
  step([&](Time now) { core_.on_payload_failed(lane, install, "not authentic", now); });
}

void Inbound::commit(const Install& install) {
  if (!machine_.is_due_to_crash_at(CrashPoint::kHeldBits)) {
    step([&](Time now) { core_.on_installed(install, now); });
    return demand_wakes();
  }
  // Only some of the bits are set by the time that it dies.
  Bitmap& bits = install.provisional ? block_.provisional : block_.held;
  const Bitmap before = bits;
  core_.on_installed(install, machine_.process.now());
  for (size_t i = 0; i < bits.words.size(); ++i) {
    if (world_.random.percent(50)) bits.words[i] = before.words[i];
  }
  check();
  throw Crash{&machine_};
}

}  // namespace ferry::sim
