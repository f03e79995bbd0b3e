#include "core/host/offered_domains.h"

#include <algorithm>
#include <vector>

namespace ferry::host {

void OfferedDomains::limit(wire::Report& report) {
  std::set<std::string> connected;
  for (const wire::MigrationReport& move : report.migrations()) {
    if (move.role() == wire::SOURCE && move.epoch() > 0) connected.insert(move.spec().vm().vm());
  }
  std::vector<wire::GuestReport*> offered;
  for (wire::GuestReport& guest : *report.mutable_guests()) {
    if (!guest.condition().domain().empty()) offered.push_back(&guest);
  }
  // The leader may be passing on an XML that it has seen, so that one keeps its place.
  std::ranges::stable_sort(offered, {}, [&](const wire::GuestReport* guest) {
    const std::string& vm = guest->spec().vm();
    return std::pair(connected.contains(vm), !shown_.contains(vm));
  });
  shown_.clear();
  size_t room = kMostBytes;
  for (wire::GuestReport* guest : offered) {
    if (const size_t bytes = guest->condition().domain().size(); bytes <= room) {
      room -= bytes;
      shown_.insert(guest->spec().vm());
    } else {
      guest->mutable_condition()->clear_domain();
    }
  }
}

}  // namespace ferry::host
