#include "core/host/offered_domains.h"

#include <gtest/gtest.h>

namespace ferry::host {
namespace {

// Each letter is a VM with 1 MiB of XML. Gives those whose XML stays.
std::string shown(OfferedDomains& domains, std::string_view offered, std::string_view connected) {
  wire::Report report;
  for (const char vm : offered) {
    wire::GuestReport& guest = *report.add_guests();
    guest.mutable_spec()->set_vm(std::string(1, vm));
    guest.mutable_condition()->set_domain(std::string(kMiB, 'x'));
    wire::MigrationReport& move = *report.add_migrations();
    *move.mutable_spec()->mutable_vm() = guest.spec();
    move.set_role(wire::SOURCE);
    move.set_epoch(connected.find(vm) == std::string_view::npos ? 0 : 1);
  }
  domains.limit(report);
  std::string kept;
  for (const wire::GuestReport& guest : report.guests()) {
    if (!guest.condition().domain().empty()) kept += guest.spec().vm();
  }
  return kept;
}

TEST(OfferedDomains, AnXmlKeepsItsPlaceUntilItsDestinationHasConnected) {
  OfferedDomains domains;
  EXPECT_EQ(shown(domains, "cdefghijk", ""), "cdefghij");
  EXPECT_EQ(shown(domains, "abcdefghijk", ""), "cdefghij");
  EXPECT_EQ(shown(domains, "abcdefghijk", "cde"), "abfghijk");
}

}  // namespace
}  // namespace ferry::host
