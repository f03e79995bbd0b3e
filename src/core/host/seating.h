#pragma once

// Which of a host's NUMA nodes and CPUs an arriving VM gets.

#include <array>
#include <span>
#include <vector>

#include "wire/census.pb.h"
#include "wire/regions.h"
#include "wire/repinning.h"
#include "wire/seats.h"

namespace ferry::host {

// A host's NUMA nodes, in the same order in each list. A host that can't tell has none.
struct Nodes {
  wire::Topology topology;
  NumberSet pinnable;    // the CPUs that a vCPU may have for itself
  wire::NodeRoom whole;  // as if it had no guest
  wire::NodeRoom spare;  // by the kernel's count, which includes what is not Ferry's
};

// Where one real VM is on its host.
struct Seating {
  wire::Pins pins;
  // Only for its launch.
  std::vector<wire::BoundRegion> regions;
  wire::Repinning repinning;
};

wire::Seats seats_of(const wire::Pins& pins, const wire::Topology& topology);

// For a domain that is created or enrolled here, whose XML names this host's own CPUs and nodes.
// XML that is malformed gets no seats, here and below: the guest's process says what is wrong.
Seating seat_as_named(const std::string& xml);

// The pins of the host's unknown domains: one with the CPUs that a domain has to itself, and one
// with those that several share. A CPU that is reserved, or that a guest has, is in neither.
std::array<wire::Pins, 2> pins_of_unknown(const wire::Census& census, const Nodes& nodes,
                                          std::span<const wire::Pins> guests);
// The whole host, but the CPUs that its guests share are left only for sharing.
wire::NodeRoom without_shared_cpus(const Nodes& nodes, std::span<const wire::Pins> guests);
// What a source adds to an offer, to say whether the VM has its pinned CPUs to itself.
std::string sharing_text(const wire::Pins& pins);

// For a domain that another host offers. `others` are the pins of this host's VMs.
Result<Seating> seat_arrival(const std::string& offer, const Nodes& nodes,
                             std::span<const wire::Pins> others);

}  // namespace ferry::host
