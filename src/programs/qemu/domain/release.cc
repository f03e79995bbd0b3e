#include "programs/qemu/domain/release.h"

#include <filesystem>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu::release {
namespace {

// libvirt gives the element this prefix and namespace, and keeps only one of those.
Result<> set_mark(const libvirt::Handle& domain, const char* element) {
  return libvirt::check(::virDomainSetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT, element,
                                               "ferry", "urn:ferry:release",
                                               VIR_DOMAIN_AFFECT_LIVE));
}

Result<> define_without_ferry(const libvirt::Handle& domain) {
  const int persistent = ::virDomainIsPersistent(domain.get());
  if (persistent <= 0) return libvirt::check(persistent);
  const Result<std::string> xml = libvirt::defined_xml(domain);
  if (!xml) return fail(xml.error());
  const Result<libvirt::Handle> defined = libvirt::take(
      ::virDomainDefineXML(::virDomainGetConnect(domain.get()), without_ferry(*xml).c_str()));
  return defined ? Result<>() : fail(defined.error());
}

}  // namespace

Result<> hand_to_libvirt(const libvirt::Handle& domain) {
  int state = 0;
  if (::virDomainGetState(domain.get(), &state, nullptr, 0) != 0) return libvirt::check(-1);
  // Ferry shows a VM as asleep while it has it stopped, and nobody would then undo that.
  if (state != VIR_DOMAIN_RUNNING && state != VIR_DOMAIN_PAUSED) {
    return fail("libvirt shows it neither running nor paused");
  }
  if (libvirt::has_job(domain)) return fail("libvirt is busy with the domain");
  if (Result<> defined = define_without_ferry(domain); !defined) return defined;
  return set_mark(domain, "<released/>");
}

// The hook finds our programs by it.
Result<> mark_as_enrolled(const libvirt::Handle& domain) {
  const std::filesystem::path emulator =
      select_one(parse_xml(under_ferry("<domain/>")), "domain/devices/emulator");
  pugi::xml_document mark;
  mark.append_child("enrolled").text() = emulator.parent_path().c_str();
  return set_mark(domain, to_text(mark).c_str());
}

}  // namespace ferry::qemu::release
