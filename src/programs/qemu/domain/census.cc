#include "programs/qemu/domain/census.h"

#include <libvirt/virterror.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/ids.h"
#include "programs/qemu/domain/inspector.h"
#include "programs/qemu/domain/own_ram.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/links/pending_reboot.h"
#include "programs/qemu/links/rendezvous.h"
#include "wire/census.h"
#include "wire/domain_names.h"
#include "wire/machine.h"
#include "wire/packet.h"
#include "wire/regions.h"
#include "wire/texts.h"

namespace ferry::qemu {
namespace {

constexpr size_t kFieldBytes = 8;  // more than protobuf adds to one

// What the domain needs of a host is left out, since its guest will report that.
std::string outline_of(const std::string& xml) {
  Result<wire::VmSpec> outline = wire::outline_domain(xml);
  if (!outline) return "";
  outline->mutable_machine()->clear_needs();
  outline->mutable_machine()->clear_cpu();
  return outline->SerializeAsString();
}

bool runs_since_a_migration(const libvirt::Handle& domain) {
  int state = 0;
  int reason = 0;
  return ::virDomainGetState(domain.get(), &state, &reason, 0) == 0 &&
         state == VIR_DOMAIN_RUNNING && reason == VIR_DOMAIN_RUNNING_MIGRATED;
}

bool has_started(const libvirt::Handle& domain) {
  int state = 0;
  int reason = 0;
  if (::virDomainGetState(domain.get(), &state, &reason, 0) != 0) return false;
  if (state != VIR_DOMAIN_PAUSED) return state != VIR_DOMAIN_SHUTOFF && state != VIR_DOMAIN_CRASHED;
  return reason == VIR_DOMAIN_PAUSED_USER || reason == VIR_DOMAIN_PAUSED_IOERROR ||
         reason == VIR_DOMAIN_PAUSED_WATCHDOG || reason == VIR_DOMAIN_PAUSED_SNAPSHOT ||
         reason == VIR_DOMAIN_PAUSED_DUMP;
}

Result<> add_identities(const libvirt::Connection& connection, wire::Census& census) {
  const Result<std::vector<libvirt::Handle>> domains = libvirt::list(connection.get());
  if (!domains) return fail(domains.error());
  size_t bytes = census.ByteSizeLong() + kFieldBytes;
  for (const libvirt::Handle& domain : *domains) {
    wire::Census::Identity identity;
    identity.set_name(wire::guest_name_for(::virDomainGetName(domain.get())));
    std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
    if (::virDomainGetUUIDString(domain.get(), uuid.data()) != 0) return libvirt::check(-1);
    identity.set_uuid(uuid.data());
    if (!is_valid_name(identity.name())) continue;  // no guest can have it
    identity.set_has_started(has_started(domain));
    bytes += identity.ByteSizeLong() + kFieldBytes;
    if (bytes > wire::kMaxPacketBytes || census.identities_size() == wire::kMostIdentities) break;
    *census.add_identities() = std::move(identity);
  }
  return {};
}

Result<wire::Census> take_census(const HostSettings& host, const libvirt::Connection& connection,
                                 Inspector& inspector) {
  // A pin outlasts the QEMU of a VM that has left, so this look comes first.
  const std::vector<std::string> leaving = host.pinned_domains();
  const auto domains = libvirt::list(connection.get(), VIR_CONNECT_LIST_DOMAINS_ACTIVE);
  if (!domains) return fail(domains.error());

  wire::Census census;
  std::vector<wire::Pins> pins;
  std::vector<std::string> outlines;
  Inspector::Subjects subjects;
  for (const libvirt::Handle& domain : *domains) {
    if (census.domains_size() == wire::kMostDomains) {
      census.set_doubt("libvirt has more domains than can be listed");
      break;
    }
    const Result<std::string> text = libvirt::take(::virDomainGetXMLDesc(domain.get(), 0));
    if (!text && ::virGetLastErrorCode() == VIR_ERR_NO_DOMAIN) continue;  // it has just ended
    if (!text) return fail(text.error());
    const pugi::xml_document xml = parse_xml(*text);
    if (!xml.select_node("domain/@id")) continue;  // likewise, and this is its definition
    wire::Census::Domain& entry = *census.add_domains();
    entry.set_name(wire::name_in_census(::virDomainGetName(domain.get())));
    entry.set_pages(xml.child("domain").child("memory").text().as_ullong() / (kPageBytes / kKiB));
    entry.set_is_released(is_released(*text));
    entry.set_under_ferry(
        (select_one(xml, "domain/devices/emulator").ends_with("/ferry-emulator") &&
         !entry.is_released() && !own_ram::is_used_despite_emulator(host, entry.name())) ||
        std::ranges::count(leaving, entry.name()) > 0);
    entry.set_has_migrated_in(!entry.under_ferry() && runs_since_a_migration(domain));
    subjects[::virDomainGetName(domain.get())] = {
        .id = xml.child("domain").attribute("id").as_uint(),
        .is_under_ferry = entry.under_ferry(),
        .disks = select(xml, "domain/devices/disk//source/@file")};
    entry.set_is_restoring(entry.under_ferry() &&
                           is_being_restored(host, ::virDomainGetName(domain.get())));
    outlines.push_back(entry.under_ferry() && !entry.is_restoring() ? "" : outline_of(*text));
    pins.push_back(wire::read_pins(xml.child("domain")).value_or(wire::Pins()));
  }
  for (size_t i = 0, bytes = census.ByteSizeLong(); i < pins.size(); ++i) {
    wire::Census::Domain& entry = *census.mutable_domains(static_cast<int>(i));
    if (entry.under_ferry()) continue;
    bytes += pins[i].ByteSizeLong() + kFieldBytes;
    if (bytes + kFieldBytes > wire::kMaxPacketBytes) break;
    *entry.mutable_pinned_cpus() = pins[i].cpus();
  }
  for (size_t i = 0, bytes = census.ByteSizeLong(); i < outlines.size(); ++i) {
    bytes += outlines[i].size() + kFieldBytes;
    if (bytes + kFieldBytes > wire::kMaxPacketBytes) break;
    census.mutable_domains(static_cast<int>(i))->set_outline(outlines[i]);
  }
  if (const Result<> added = add_identities(connection, census); !added) return fail(added.error());
  inspector.add_to(census, subjects);
  return census;
}

// A connection is kept, since polkit may be asked about each new one.
Result<wire::Census> connect_for_census(const HostSettings& host, libvirt::Connection& kept,
                                        Inspector& inspector) {
  if (kept) {
    if (Result<wire::Census> census = take_census(host, kept, inspector)) return census;
  }
  kept.reset(::virConnectOpenReadOnly(host.libvirt.c_str()));
  if (!kept) return fail(libvirt::check(-1).error());
  return take_census(host, kept, inspector);
}

}  // namespace

bool is_being_restored(const HostSettings& host, const std::string& domain) {
  const auto sign = status_file_of(host.libvirt, domain).replace_extension(kRestoringExtension);
  return ::access(sign.c_str(), F_OK) == 0;
}

bool serve_census(const HostSettings& host) {
  constexpr int kAgent = 3;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // the agent may end while a call hangs
  std::signal(SIGPIPE, SIG_IGN);
  libvirt::Connection connection;
  Inspector inspector(host);
  char question = 0;
  ssize_t received = 0;
  while ((received = ::recv(kAgent, &question, 1, 0)) > 0) {
    wire::CensusAnswer answer;
    if (Result<wire::Census> census = connect_for_census(host, connection, inspector)) {
      *answer.mutable_census() = std::move(*census);
    } else {
      answer.mutable_census()->set_doubt(wire::plain_text(census.error()));
    }
    if (wire::send_packet(kAgent, answer) != wire::Transfer::kDone) break;
  }
  return received >= 0;
}

}  // namespace ferry::qemu
