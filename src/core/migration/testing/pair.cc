#include "core/migration/testing/pair.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "base/text.h"
#include "wire/disks.h"

namespace ferry::migration::testing {
namespace {

using wire::DESTINATION;
using wire::SOURCE;

constexpr Duration kTick = 50ms;
constexpr uint8_t kGarbage = 0xee;

std::string name_of(wire::Phase phase) {
  return wire::Phase_IsValid(phase) ? lower_case(wire::Phase_Name(phase).substr(6)) : "?";
}

// Empty for what would only clutter a transcript.
std::string describe(const wire::LaneMessage& message) {
  if (message.has_hello() && message.hello().lane() == kUrgentLane) {
    const std::string blocked = message.hello().has_blocked() ? ", with a fault" : "";
    return "hello, " + name_of(message.hello().status().phase()) + blocked;
  }
  if (message.has_status()) return name_of(message.status().phase());
  if (message.has_welcome()) return message.welcome().agreed() ? "welcome" : "welcome, no match";
  if (message.has_map_part()) return "map";
  if (message.has_proceed()) return "proceed";
  if (message.has_ready()) return "ready";
  if (message.has_again()) return "again";
  if (message.has_recall()) return "recall";
  if (message.residue().last()) return "residue";
  if (message.has_early_state()) return "state";
  if (message.has_start()) return message.start().whole() ? "start, whole" : "start";
  return message.has_source_gone() ? "source_gone" : "";
}

}  // namespace

ModelMemory::ModelMemory(uint64_t size) : pages(size), dirty(size) {
  for (uint64_t page = 0; page < size; ++page) pages[page] = page / 8 % 3 == 2 ? 0 : page % 200 + 1;
}

uint64_t ModelMemory::zeros_end(PageIndex page) const {
  uint64_t end = page.value;
  while (end < pages.size() && pages[end] == 0) ++end;
  return end;
}

std::string Packet::encode() const {
  std::string bytes = wire::encode_frame_head(lane.epoch, message, pages.size());
  bytes.reserve(bytes.size() + pages.size() * kPageBytes);
  for (const uint8_t page : pages) bytes.append(kPageBytes, static_cast<char>(page));
  return bytes;
}

wire::Orders::Migrate Pair::order_for(uint64_t pages, wire::Mode mode) {
  wire::Orders::Migrate order;
  order.set_ticket(std::string(kMinTicketBytes, 't'));
  wire::MigrationSpec& spec = *order.mutable_spec();
  spec.set_id("m");
  spec.set_source("s");
  spec.set_destination("d");
  spec.set_mode(mode);
  spec.mutable_vm()->set_vm("vm");
  spec.mutable_vm()->set_pages(pages);
  spec.mutable_vm()->set_vcpus(2);
  return order;
}

Pair::Pair(const wire::Orders::Migrate& order, uint32_t bulk_lanes, bool is_reserved)
    : bulk_lanes_(bulk_lanes),
      is_reserved_(is_reserved),
      memory_(order.spec().vm().pages()),
      truth_(memory_.pages),
      image_(truth_.size(), kGarbage),
      copied_(words_for(truth_.size())),
      held_(copied_),
      provisional_(copied_),
      mapped_(truth_.size()) {
  if (order.spec().vm().has_disks()) disk.emplace(wire::blocks_of(order.spec().vm().disks()));
  Source::offer(source_record, order);
  Destination::prepare(destination_record, order, kReceiver, std::string(wire::kProofBytes, 's'));
  build(SOURCE);
  build(DESTINATION);
  poll();
}

void Pair::build(wire::Role role) {
  std::erase_if(disk_jobs_, [&](const auto& job) { return job.first == role; });
  if (role == SOURCE) {
    asked_of_source_.clear();
    source.emplace(source_record, view(copied_), memory_, Settings{}, now).allow_handover();
  } else {
    dials_.clear();
    asked_of_destination_.clear();
    destination
        .emplace(destination_record, view(held_), view(provisional_), bulk_lanes_, Settings{}, now,
                 &kept_state_)
        .on_reserving();
    if (is_reserved_) destination->on_prepared();
  }
}

void Pair::restart(wire::Role role) {
  if (role == SOURCE ? !source : !destination) return;
  tell(role, "restarted");
  closed_.insert(greeted_.begin(), greeted_.end());
  std::erase_if(packets, [&](const Packet& packet) { return packet.to == role; });
  build(role);
  poll();
}

void Pair::poll() {
  const auto drain = [this](auto& side, wire::Role role) {
    if (!side) return;
    for (Effect& effect : side->poll(now)) carry_out(role, effect);
    if (side->ended()) side.reset();
  };
  for (bool again = true; again;) {
    drain(source, SOURCE);
    drain(destination, DESTINATION);
    again = !dials_.empty() || is_queried_ ||
            (guests_answer && !(asked_of_source_.empty() && asked_of_destination_.empty()));
    for (const LaneId lane : std::exchange(dials_, {})) {
      if (destination && dials_connect) destination->on_lane_up(lane, now);
    }
    if (std::exchange(is_queried_, false) && destination) {
      destination->on_guest_answer({GuestRequest::kQuery, waiting_guest_says});
    }
    again |= finish_a_disk_job();
    if (!guests_answer) continue;
    for (const GuestRequest request : std::exchange(asked_of_source_, {})) {
      if (source) source->on_guest_answer({request, guests_say, state});
    }
    for (const GuestRequest request : std::exchange(asked_of_destination_, {})) {
      if (destination) destination->on_guest_answer({request, guests_say});
    }
  }
}

bool Pair::finish_a_disk_job() {
  const auto due = std::ranges::find_if(
      disk_jobs_, [&](const auto& job) { return !disks_delay(job.first, job.second); });
  if (due == disk_jobs_.end()) return false;
  const wire::Role role = due->first;
  DiskJob job = std::move(due->second);
  disk_jobs_.erase(due);
  disk->carry_out(role, job, !runs_on_source);
  if (role == SOURCE && source)
    source->on_disk_job(std::move(job), now);
  else if (role == DESTINATION && destination)
    destination->on_disk_job(std::move(job), now);
  return true;
}

void Pair::carry_out(wire::Role role, Effect& effect) {
  const auto run = [&](bool& runs, bool wanted) {
    if (std::exchange(runs, wanted) != wanted) tell(role, wanted ? "guest runs" : "guest stops");
    ran_on_both = ran_on_both || (runs_on_source && runs_on_destination);
  };
  const auto ask = [&](AskGuest& asked) {
    if (asked.request == GuestRequest::kResume) return run(runs_on_source, true);
    if (asked.request == GuestRequest::kQuery) return void(is_queried_ = true);
    if (asked.request == GuestRequest::kStop) run(runs_on_source, false);
    if (asked.request == GuestRequest::kLoad) loaded_state = std::move(asked.state);
    if (asked.request == GuestRequest::kStart) run(runs_on_destination, true);
    if (asked.request == GuestRequest::kHalt) run(runs_on_destination, false);
    (role == SOURCE ? asked_of_source_ : asked_of_destination_).push_back(asked.request);
  };
  const auto note = [&](Note& noted) {
    static const std::set<std::string_view> told{"committed", "paused", "bad_frame", "finished"};
    if (told.contains(noted.event)) tell(role, noted.event);
  };
  const auto end = [&](End& ended) {
    tell(role, lower_case(wire::Outcome::Result_Name(ended.outcome.result())));
    (role == SOURCE ? source_outcome : destination_outcome) = std::move(ended.outcome);
  };
  const auto orphan = [&](Orphan& orphaned) {
    FERRY_CHECK(!runs_on_destination);
    tell(role, "orphaned");
    destination_outcome = std::move(orphaned.outcome);
  };
  const auto map_pages = [&](MapPages& wanted) {
    for (const PageRange& range : wanted.pages) map(range);
  };
  std::visit(Overloaded{ask, note, end, orphan, map_pages, [&](Send& send) { post(role, send); },
                        [&](DiskJob& job) { disk_jobs_.emplace_back(role, std::move(job)); },
                        [&](Dial& dial) { dials_.push_back(dial.lane); },
                        [&](ShowAllPages&) { map(mapped_.all()); },
                        [&](ReleaseMemory&) { map(mapped_.all()); }, [](auto&) {}},
             effect);
}

void Pair::post(wire::Role role, Send& send) {
  Packet packet{send.lane, role == SOURCE ? DESTINATION : SOURCE, std::move(send.message)};
  for (const PageRange& range : send.payload) {
    for (uint64_t page = range.begin; page < range.end; ++page) {
      packet.pages.push_back(memory_.pages.at(page));
    }
  }
  for (size_t block = 0; send.blocks && block < send.blocks->size(); ++block) {
    packet.pages.push_back(static_cast<uint8_t>((*send.blocks)[block].bytes[0]));
  }
  FERRY_CHECK(packet.pages.size() <= wire::kMaxBulkFramePages);
  if (!loses(packet)) packets.push_back(std::move(packet));
}

void Pair::deliver(size_t index) {
  const auto oldest = std::ranges::find_if(packets, [&](const Packet& packet) {
    return packet.lane == packets[index].lane && packet.to == packets[index].to;
  });
  const Packet packet = std::move(*oldest);
  packets.erase(oldest);
  receive(packet.lane, packet.to, packet.encode());
}

void Pair::receive(LaneId lane, wire::Role to, std::string_view bytes) {
  const Result<wire::Frame> frame = wire::decode_frame(std::as_bytes(std::span(bytes)));
  if (const std::string what = frame ? describe(frame->message) : ""; !what.empty()) {
    transcript_ += fmt::format("{} {} {}\n", to == SOURCE ? "<-" : "->", lane.epoch.value, what);
  }
  if (to == SOURCE && closed_.contains(lane)) return;
  Side* side = to == SOURCE ? static_cast<Side*>(source ? &*source : nullptr)
                            : (destination ? &*destination : nullptr);
  if (to == SOURCE && greeted_.insert(lane).second) {
    frame && frame->message.has_hello() ? greet(lane, *frame) : void(closed_.insert(lane));
  } else if (side == nullptr) {
    return;
  } else if (!frame) {
    side->on_bad_frame(lane, "a bad frame", now);
  } else if (to == SOURCE) {
    source->on_frame(lane, *frame, now);
  } else if (frame->message.pages().has_disk()) {
    const auto blocks =
        std::make_shared<std::vector<DiskBlock>>(frame->payload.size() / kPageBytes);
    for (size_t block = 0; block < blocks->size(); ++block) {
      (*blocks)[block].bytes[0] = frame->payload[block * kPageBytes];
    }
    std::ignore = destination->on_frame(lane, *frame, now, blocks);
  } else if (const std::optional<Install> claimed = destination->on_frame(lane, *frame, now)) {
    install(*claimed, frame->payload);
  }
  poll();
}

void Pair::greet(LaneId lane, const wire::Frame& frame) {
  const Result<LaneId> taken = source ? source->on_hello(HostId(source->spec().destination()),
                                                         frame.epoch, frame.message.hello(), now)
                                      : fail("the migration has ended");
  if (taken && *taken == lane) return;
  closed_.insert(lane);
  if (source || source_record.phase == SourcePhase::kKept) return;
  Send source_gone{lane, Source::source_gone("no image")};
  post(SOURCE, source_gone);
}

// Whatever the source says, nothing that the guest could have seen may be written.
void Pair::install(const Install& install, std::span<const std::byte> payload) {
  if (installs_fail)
    return destination->on_install_failed(install, because(wire::NO_MEMORY, "no room"), now);
  const auto write = [&](uint64_t page, std::byte value) {
    FERRY_CHECK(!view(held_).contains(PageIndex(page)) && !mapped_.contains(PageIndex(page)));
    image_.at(page) = static_cast<uint8_t>(value);
  };
  for (const auto& [range, payload_page] : install.copies) {
    FERRY_CHECK((payload_page + range.size()) * kPageBytes <= payload.size());
    for (uint64_t page = range.begin; page < range.end; ++page) {
      write(page, payload[(payload_page + page - range.begin) * kPageBytes]);
    }
  }
  for (const PageRange& range : install.zeros) {
    for (uint64_t page = range.begin; page < range.end; ++page) write(page, {});
  }
  destination->on_installed(install, now);
}

void Pair::map(PageRange range) {
  FERRY_CHECK(view(held_).count(range) == range.size());
  mapped_.insert(range);
  for (uint64_t page = range.begin; page < range.end; ++page) {
    saw_a_wrong_page = saw_a_wrong_page || image_[page] != truth_[page];
  }
}

void Pair::touch(uint64_t page, std::optional<uint8_t> value) {
  if (runs_on_source && value) {
    memory_.pages[page] = truth_[page] = *value;
    memory_.dirty.insert({page, page + 1});
  } else if (runs_on_destination && mapped_.contains(PageIndex(page))) {
    if (value) image_[page] = truth_[page] = *value;
  } else if (runs_on_destination && destination) {
    destination->on_fault(PageIndex(page), ++threads_);
    poll();
  }
}

void Pair::wait(Duration duration) {
  for (const Time end = now + duration; now < end; poll()) now = std::min(end, now + kTick);
}

bool Pair::run_until(const std::function<bool(const Packet&)>& stop_at, Duration limit) {
  poll();
  for (const Time end = now + limit; now < end && (source || destination || !packets.empty());) {
    if (packets.empty()) {
      wait(kTick);
    } else if (stop_at(packets.front())) {
      return true;
    } else {
      now += 1us;
      deliver();
    }
  }
  return false;
}

void Pair::run(Duration limit) {
  run_until([](const Packet&) { return false; }, limit);
}

void Pair::tell(wire::Role role, std::string_view what) {
  transcript_ += fmt::format("{}: {}\n", role == SOURCE ? "source" : "destination", what);
}

}  // namespace ferry::migration::testing
