#include "programs/qemu/census.h"

#include <libvirt/virterror.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "programs/qemu/domain_xml.h"
#include "programs/qemu/libvirt.h"
#include "wire/census.h"
#include "wire/machine.h"
#include "wire/packet.h"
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

Result<std::vector<libvirt::Handle>> active_domains(const libvirt::Connection& connection) {
  virDomain** listed = nullptr;
  const int count =
      ::virConnectListAllDomains(connection.get(), &listed, VIR_CONNECT_LIST_DOMAINS_ACTIVE);
  if (const Result<> checked = libvirt::check(count); !checked) return fail(checked.error());
  std::vector<libvirt::Handle> domains;
  domains.reserve(count);
  for (virDomain* domain : std::span(listed, count)) domains.emplace_back(domain);
  std::free(static_cast<void*>(listed));
  return domains;
}

Result<wire::Census> take_census(const HostSettings& host, const libvirt::Connection& connection) {
  // A pin outlasts the QEMU of a VM that has left, so this look comes first.
  const std::vector<std::string> leaving = host.pinned_domains();
  Result<std::vector<libvirt::Handle>> domains = active_domains(connection);
  if (!domains) return fail(domains.error());
  const auto name_of = [](const libvirt::Handle& domain) {
    return std::string_view(::virDomainGetName(domain.get()));
  };
  std::ranges::sort(*domains, {}, name_of);

  wire::Census census;
  std::vector<std::string> outlines;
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
    entry.set_name(wire::name_in_census(name_of(domain)));
    entry.set_pages(xml.child("domain").child("memory").text().as_ullong() / (kPageBytes / kKiB));
    entry.set_under_ferry(select_one(xml, "domain/devices/emulator").ends_with("/ferry-emulator") ||
                          std::ranges::count(leaving, entry.name()) > 0);
    outlines.push_back(entry.under_ferry() ? "" : outline_of(*text));
  }
  for (size_t i = 0, bytes = census.ByteSizeLong(); i < outlines.size(); ++i) {
    bytes += outlines[i].size() + kFieldBytes;
    if (bytes + kFieldBytes > wire::kMaxPacketBytes) break;
    census.mutable_domains(static_cast<int>(i))->set_outline(outlines[i]);
  }
  return census;
}

// A connection is kept, since polkit may be asked about each new one.
Result<wire::Census> connect_for_census(const HostSettings& host, libvirt::Connection& kept) {
  if (kept) {
    if (Result<wire::Census> census = take_census(host, kept)) return census;
  }
  kept.reset(::virConnectOpenReadOnly(host.libvirt.c_str()));
  if (!kept) return fail(libvirt::check(-1).error());
  return take_census(host, kept);
}

}  // namespace

bool serve_census(const HostSettings& host) {
  constexpr int kAgent = 3;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // the agent may end while a call hangs
  std::signal(SIGPIPE, SIG_IGN);
  libvirt::Connection connection;
  char question = 0;
  ssize_t received = 0;
  while ((received = ::recv(kAgent, &question, 1, 0)) > 0) {
    wire::CensusAnswer answer;
    if (Result<wire::Census> census = connect_for_census(host, connection)) {
      *answer.mutable_census() = std::move(*census);
    } else {
      answer.mutable_census()->set_doubt(wire::plain_text(census.error()));
    }
    if (wire::send_packet(kAgent, answer) != wire::Transfer::kDone) break;
  }
  return received >= 0;
}

}  // namespace ferry::qemu
