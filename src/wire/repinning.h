#pragma once

// A VM's pins name CPUs and NUMA nodes of its source. This gives them the destination's numbers.

#include <pugixml.hpp>

#include "base/number_set.h"
#include "wire/numa.pb.h"

namespace ferry::wire {

using Topology = google::protobuf::RepeatedPtrField<NodeCpus>;

// A source's agent adds this element to an offer.
std::string topology_text(const Topology& topology);
Topology read_topology(const pugi::xml_document& offer);

// Whether the operator's command has changed the offer's pins, which then name the destination's.
bool has_chosen_pins(const pugi::xml_document& offer);

// Changes every CPU and node of the host that the domain names.
void repin(pugi::xml_node domain, const Repinning& repinning);

}  // namespace ferry::wire
