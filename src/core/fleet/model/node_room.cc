#include "core/fleet/model/node_room.h"

#include "core/fleet/planner/layout.h"
#include "wire/disks.h"
#include "wire/regions.h"

namespace ferry::fleet {
namespace {

constexpr uint64_t kMostPoolMib = uint64_t{1} << 40;  // so that no sum overflows

wire::Seats seats_in(const wire::GuestReport& image) {
  wire::Seats seats;
  for (const wire::NodeShare& share : image.seats()) seats.push_back(wire::to_seat(share));
  return seats;
}

// The host's newest image of the guest that has seats.
const wire::GuestReport* find_seated(const wire::VmSpec& guest, const wire::Report& host) {
  const wire::GuestReport* found = nullptr;
  for (const wire::GuestReport& image : host.guests()) {
    if (!image.seats().empty() && image.spec().vm() == guest.vm()) found = &image;
  }
  return found;
}

int64_t pooled_mib(const wire::VmSpec& guest, uint32_t page_kib) {
  return static_cast<int64_t>(wire::pooled_pages(guest.regions(), page_kib) * kPageBytes / kMiB);
}

// A host counts an arriving guest's disks itself once it has made their files.
void add_pools(const Host& host, wire::NodeRoom& room) {
  if (host.report->pools().empty()) return;
  for (const wire::DiskPool& pool : host.report->pools()) {
    room.disk_mib[label_of(pool.name())] =
        static_cast<int64_t>(std::min(pool.free_mib(), kMostPoolMib));
  }
  for (const Migration* move : *host.migrations) {
    if (move->destination == &host && move->status->needs_room) {
      room.take(with_disks({}, wire::disks_of(move->spec)));
    }
  }
}

}  // namespace

wire::Seats seats_of(const wire::VmSpec& guest, const wire::Report& host) {
  if (!guest.has_machine()) return {};
  if (const wire::GuestReport* image = find_seated(guest, host)) return seats_in(*image);
  wire::Seat anywhere;
  anywhere.amounts[wire::kPoolMib] = pooled_mib(guest, wire::kHugePageKib);
  anywhere.amounts[wire::kGiantPoolMib] = pooled_mib(guest, wire::kGiantPageKib);
  return anywhere == wire::Seat() ? wire::Seats() : wire::Seats{anywhere};
}

bool has_a_pool(const wire::Report& host) {
  return std::ranges::any_of(host.nodes(), [](const wire::NodeShare& node) {
    return node.pool_mib() > 0 || node.giant_pool_mib() > 0;
  });
}

wire::Seats with_unbound_memory(wire::Seats seats, const wire::VmSpec& guest) {
  if (!guest.huge_pages()) return seats;  // it takes only what it has written
  auto mib = static_cast<int64_t>(guest.pages() * kPageBytes / kMiB) -
             pooled_mib(guest, wire::kHugePageKib) - pooled_mib(guest, wire::kGiantPageKib);
  for (const wire::Seat& seat : seats) mib -= seat.amounts[wire::kPlainMib];
  if (mib <= 0) return seats;
  if (seats.empty() || seats.back().node != wire::kAnyNode) seats.emplace_back();
  seats.back().amounts[wire::kPlainMib] += mib;
  return seats;
}

wire::Seats with_disks(wire::Seats seats, const wire::LocalDisks& disks) {
  if (disks.blocks().empty()) return seats;
  const uint64_t mib = std::clamp<uint64_t>(wire::mib_of(disks), 1, kMostPoolMib);
  seats.push_back({.pool = label_of(disks.pool()), .disk_mib = static_cast<int64_t>(mib)});
  return seats;
}

wire::Seats with_vcpus(wire::Seats seats, const wire::VmSpec& guest) {
  seats.emplace_back().amounts[wire::kVcpus] = guest.vcpus();
  return seats;
}

wire::NodeRoom node_room_of(const Host& host) {
  const wire::Report& report = *host.report;
  wire::NodeRoom room;
  add_pools(host, room);
  if (report.max_vcpus() > 0) {
    room.free_vcpus = int64_t{report.max_vcpus()} - host.status->used_vcpus;
  }
  if (report.nodes().empty()) return room;
  for (const wire::NodeShare& node : report.nodes()) {
    room.nodes.push_back(wire::to_seat(node).amounts);
  }
  const auto counted = [&, all = has_a_pool(report)](wire::Seats seats, const wire::VmSpec& guest) {
    return all ? with_unbound_memory(std::move(seats), guest) : seats;
  };
  for (const wire::GuestReport& image : report.guests()) {
    room.take(counted(seats_in(image), image.spec()));
  }
  for (const Migration* move : *host.migrations) {
    if (move->destination != &host || !move->status->needs_room) continue;
    room.place(counted(seats_of(move->spec.vm(), *move->source->report), move->spec.vm()));
  }
  return room;
}

}  // namespace ferry::fleet
