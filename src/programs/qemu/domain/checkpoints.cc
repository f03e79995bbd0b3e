#include "programs/qemu/domain/checkpoints.h"

#include <memory>
#include <vector>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu::checkpoints {
namespace {

struct Release {
  void operator()(virDomainCheckpoint* one) const { ::virDomainCheckpointFree(one); }
};
using Checkpoint = std::unique_ptr<virDomainCheckpoint, Release>;

}  // namespace

Result<std::string> describe(const libvirt::Handle& domain) {
  virDomainCheckpoint** listed = nullptr;
  const int count =
      ::virDomainListAllCheckpoints(domain.get(), &listed, VIR_DOMAIN_CHECKPOINT_LIST_TOPOLOGICAL);
  if (count < 0) return fail(libvirt::check(count).error());
  const std::vector<Checkpoint> all(listed, listed + count);
  std::free(static_cast<void*>(listed));
  std::string text;
  for (const Checkpoint& one : all) {
    // libvirt needs no copy of the domain in it, and a host's policy would have to judge one.
    const Result<std::string> xml = libvirt::take(
        ::virDomainCheckpointGetXMLDesc(one.get(), VIR_DOMAIN_CHECKPOINT_XML_NO_DOMAIN));
    if (!xml) return fail(xml.error());
    text += to_text(parse_xml(*xml));
  }
  return text;
}

Result<> redefine(const libvirt::Handle& domain, const std::string& described) {
  const pugi::xml_document document = parse_xml(described);
  for (pugi::xml_node one : document.children("domaincheckpoint")) {
    while (one.remove_child("domain")) continue;
    const Checkpoint made(::virDomainCheckpointCreateXML(domain.get(), to_text(one).c_str(),
                                                         VIR_DOMAIN_CHECKPOINT_CREATE_REDEFINE));
    if (!made) return libvirt::check(-1);
  }
  return {};
}

}  // namespace ferry::qemu::checkpoints
