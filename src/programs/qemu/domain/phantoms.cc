#include "programs/qemu/domain/phantoms.h"

#include "base/files.h"
#include "programs/qemu/domain/leftovers.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/pending_reboot.h"

namespace ferry::qemu {
namespace {

// libvirt answers nothing about a domain that it starts until it has noted QEMU's id. So this must
// come after the call that found the domain.
bool has_no_qemu(const HostSettings& host, const libvirt::Handle& domain) {
  const auto file = status_file_of(host.libvirt, ::virDomainGetName(domain.get()));
  const pugi::xml_document document = parse_xml(read_file(file).value_or(""));
  const pugi::xml_node status = document.child("domstatus");
  return status.attribute("pid").as_int(1) <= 0 &&
         status.child("domain").attribute("id").as_uint() == ::virDomainGetID(domain.get());
}

// Its job keeps `virsh destroy` out, so only the end of that migration ends it.
Result<> end_if_phantom(const HostSettings& host, const libvirt::Handle& domain) {
  if (!has_no_qemu(host, domain)) return {};
  const std::string name = ::virDomainGetName(domain.get());
  const Result<Fd> turn = Leftovers::take_turn(name);
  if (!turn) return fail(turn.error());
  const Result<std::string> live = libvirt::live_xml(domain);
  if (!live) return fail(live.error());
  if (!is_under_ferry(*live) || !libvirt::is_migrating_in(domain) || !has_no_qemu(host, domain)) {
    return {};
  }
  return libvirt::Migration{name, uuid_of(*live), *live}.discard(
      ::virDomainGetConnect(domain.get()));
}

}  // namespace

void Phantoms::clear() {
  if (cleared_ && ::virConnectNumOfDomains(cleared_.get()) >= 0) return;
  cleared_.reset();
  Result<libvirt::Connection> connection = libvirt::connect(host_.libvirt);
  if (!connection) return;
  const auto paused = libvirt::list(connection->get(), VIR_CONNECT_LIST_DOMAINS_PAUSED);
  if (!paused) return;
  bool is_clear = true;
  for (const libvirt::Handle& domain : *paused)
    is_clear &= end_if_phantom(host_, domain).has_value();
  if (is_clear) cleared_ = std::move(*connection);
}

}  // namespace ferry::qemu
