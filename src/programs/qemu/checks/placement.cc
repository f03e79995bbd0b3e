#include "programs/qemu/checks/placement.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/files.h"
#include "programs/qemu/links/domain_xml.h"
#include "wire/regions.h"
#include "wire/repinning.h"

namespace ferry::qemu {

Result<wire::Placement> read_placement(const std::filesystem::path& folder, const std::string& xml,
                                       const std::filesystem::path& meminfo) {
  wire::Placement placement;
  placement.ParseFromString(read_file(folder / kPlacementFile).value_or(""));
  const pugi::xml_document document = parse_xml(xml);
  const auto regions = wire::read_regions(document.child("domain"));
  if (!regions) return fail(regions.error());
  if (!std::ranges::equal(wire::list_for_spec(*regions), placement.regions(),
                          google::protobuf::util::MessageDifferencer::Equals)) {
    return fail("its NUMA nodes, DIMMs or huge pages are not those that Ferry has recorded");
  }
  if (document.select_node("domain/memoryBacking/hugepages[not(page)]") &&
      read_file(meminfo).value_or("").find("Hugepagesize:    1048576") != std::string::npos) {
    return fail("this host's huge pages have 1 GiB by default, so <hugepages> must name a size");
  }
  return placement;
}

Description repinned(Description description, const wire::Placement& placement) {
  for (std::string* xml : {&description.live, &description.definition}) {
    const pugi::xml_document document = parse_xml(*xml);
    wire::repin(document.child("domain"), placement.repinning());
    *xml = to_text(document);
  }
  return description;
}

std::optional<Result<>> find_huge_pages(const std::filesystem::path& folder,
                                        const wire::Placement& placement) {
  if (wire::pooled_pages(placement.regions()) == 0) return Result<>();
  const Result<std::string> failure = read_file(folder / kReservedFile);
  if (!failure) return std::nullopt;
  return failure->empty() ? Result<>() : fail(*failure);
}

}  // namespace ferry::qemu
