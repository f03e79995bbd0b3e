#pragma once

// What the hosts' reports say of room on their NUMA nodes, and in their pools of local disks.

#include "core/fleet/model/model.h"
#include "wire/seats.h"

namespace ferry::fleet {

// What the guest takes on that host. If the host does not say, only its huge pages are known.
wire::Seats seats_of(const wire::VmSpec& guest, const wire::Report& host);

// Memory that is bound to no node needs a seat only where a pool holds some of a host's memory.
bool has_a_pool(const wire::Report& host);
wire::Seats with_unbound_memory(wire::Seats seats, const wire::VmSpec& guest);
// For a host that limits its vCPUs. It comes after that.
wire::Seats with_vcpus(wire::Seats seats, const wire::VmSpec& guest);

// Adds the seat of the guest's local disks, if it has any. It comes after that too.
wire::Seats with_disks(wire::Seats seats, const wire::LocalDisks& disks);

// Less what is on its way there.
wire::NodeRoom node_room_of(const Host& host);

}  // namespace ferry::fleet
