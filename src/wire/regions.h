#pragma once

// How a domain's memory lies in its image, and where on its host it wants each part.

#include <pugixml.hpp>
#include <vector>

#include "base/number_set.h"
#include "base/units.h"
#include "wire/control.pb.h"

namespace ferry::wire {

constexpr uint32_t kHugePageKib = 2 * kMiB / kKiB;
constexpr uint32_t kGiantPageKib = kGiB / kKiB;
constexpr size_t kMostRegions = 96;  // so that a spec fits in a migration's record

using Regions = google::protobuf::RepeatedPtrField<Region>;

struct Binding {
  Pins::Mode mode = Pins::ANYWHERE;
  NumberSet nodes;  // the host's

  auto operator<=>(const Binding&) const = default;
};

struct BoundRegion {
  Region region;
  Binding binding;
};

// What so much memory takes of an image.
constexpr uint64_t padded_bytes(uint64_t bytes) {
  return (bytes + 2 * kMiB - 1) / (2 * kMiB) * (2 * kMiB);
}
inline uint64_t padded_end(const Region& region) {
  return region.first_page() + padded_bytes(region.pages() * kPageBytes) / kPageBytes;
}

// The guest's NUMA nodes by their numbers, and then its DIMMs as the XML lists them. Never empty.
Result<std::vector<BoundRegion>> read_regions(pugi::xml_node domain);
// The list for a VmSpec. A VM whose memory is one plain region has none.
Regions list_for_spec(const std::vector<BoundRegion>& regions);
// Fails unless the spec's regions, if it has any, fill its image.
Result<> check_regions(const VmSpec& spec);

// How many pages of 4 KiB it wants in huge pages of that size, or of either size.
uint64_t pooled_pages(const Regions& regions, uint32_t page_kib);
uint64_t pooled_pages(const Regions& regions);
inline bool asks_for_giant_pages(const VmSpec& spec) {
  return pooled_pages(spec.regions(), kGiantPageKib) > 0;
}

Result<Pins> read_pins(pugi::xml_node domain);

constexpr const char* kNeedsSmallerPages =
    "it asks for pages of 1 GiB and would get pages of 2 MiB, which needs a policy with "
    "'allow_smaller_pages'";

}  // namespace ferry::wire
