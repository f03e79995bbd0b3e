#include "wire/census.h"

#include <fmt/format.h>

#include "base/text.h"
#include "wire/domain_names.h"
#include "wire/regions.h"
#include "wire/texts.h"
#include "wire/vm.h"

namespace ferry::wire {
namespace {

constexpr uint64_t kMostPaddingOfARegion = 2 * kMiB / kPageBytes;  // in pages

}  // namespace

bool is_enrolled(const GuestCondition& condition) {
  return condition.unmovable() == kOutsideFerry && (condition.trouble() == GuestCondition::NONE ||
                                                    condition.trouble() == GuestCondition::STOPPED);
}

std::string running_domain_workload(bool owners_stay) {
  return fmt::format(R"(<running-domain owners-stay="{}"/>)", owners_stay);
}

bool is_running_domain_workload(std::string_view workload) {
  return workload == running_domain_workload(false) || workload == running_domain_workload(true);
}

std::string name_in_census(std::string_view name) {
  constexpr size_t kLongestName = 100;
  return plain_text(name.substr(0, kLongestName));
}

bool is_clear(const Census& census) { return census.domains().empty() && census.doubt().empty(); }

uint64_t pages_of(const Census& census) {
  uint64_t pages = 0;
  for (const Census::Domain& domain : census.domains()) pages += domain.pages();
  return pages;
}

uint64_t pages_of(const Census& census, const VmSpec& guest) {
  for (const Census::Domain& domain : census.domains()) {
    if (guest.has_machine() && domain.name() == domain_name_of(guest)) return domain.pages();
  }
  return 0;
}

bool has_memory_of(const Census& census, const VmSpec& guest) {
  const uint64_t its_own = pages_of(census, guest);
  const auto regions = static_cast<uint64_t>(guest.regions_size());
  return its_own > 0 && guest.pages() <= its_own + regions * kMostPaddingOfARegion;
}

uint64_t pages_beyond(const Census& census, const VmSpec& guest) {
  return guest.pages() - std::min(guest.pages(), pages_of(census, guest));
}

std::string_view uuid_in(const Census& census, std::string_view name) {
  for (const Census::Identity& domain : census.identities()) {
    if (domain.name() == name) return domain.uuid();
  }
  return {};
}

std::string keeps_a_namesake(std::string_view name) {
  return fmt::format("has another domain called {}, or with its UUID: see `virsh undefine`", name);
}

Result<> take_outline(const Census& census, VmSpec& guest) {
  constexpr uint64_t kMostPaddingPages = kMostRegions * kMostPaddingOfARegion;
  for (const Census::Domain& domain : census.domains()) {
    if (guest_name_for(domain.name()) != name_of(guest)) continue;
    // A process that libvirt does not list is called PROGRAM[PID].
    if (domain.outline().empty() && domain.name().ends_with(']')) {
      return fail("runs that VM without libvirt, or can't outline it");
    }
    VmSpec outline;
    if (!outline.ParseFromString(domain.outline()) || outline.pages() < guest.pages() ||
        outline.pages() > guest.pages() + kMostPaddingPages) {
      return fail("can't outline that domain: its <memory> must be a multiple of 2 MiB");
    }
    outline.set_huge_pages(guest.huge_pages());
    if (const Result<> sound = check_regions(outline); !sound) {
      return fail("can't outline that domain: " + sound.error());
    }
    note_domain_name(domain.name(), guest);
    guest.set_pages(outline.pages());
    guest.set_vcpus(outline.vcpus());
    *guest.mutable_regions() = outline.regions();
    *guest.mutable_machine() = outline.machine();
    return {};
  }
  return fail("runs no unknown domain of that name");
}

std::string reboot_blocker(const Report& host) {
  if (!host.mark_trouble().empty()) {
    return "can't note on its disk that it is closed: " + host.mark_trouble();
  }
  if (host.has_hypervisor() && !host.has_census()) {
    return "may run domains that Ferry does not know, and its agent can't tell until it is "
           "upgraded from 0.3";
  }
  const Census& census = host.census();
  if (is_clear(census)) return "";
  if (census.domains().empty())
    return "may run domains that Ferry does not know: " + census.doubt();
  std::vector<std::string> names;
  for (const Census::Domain& domain : census.domains()) names.push_back(domain.name());
  return fmt::format("runs {} that Ferry does not know: {}", counted(names.size(), "domain"),
                     some_of(names));
}

}  // namespace ferry::wire
