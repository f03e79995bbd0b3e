#include "core/fleet/model/storage.h"

namespace ferry::fleet {
namespace {

using Folder = wire::Census::Storage;

// Among those that have a disk of the VM.
const Folder* find_folder(const Host& host, std::string_view name, auto is_wanted) {
  const wire::Census& census = host.report->census();
  for (const wire::Census::Identity& domain : census.identities()) {
    if (domain.name() != name) continue;
    for (const Folder& one : census.storage()) {
      if (std::ranges::count(domain.storage(), one.id()) > 0 && is_wanted(one)) return &one;
    }
  }
  return nullptr;
}

}  // namespace

SharedStorage::SharedStorage(const Model& model) {
  for (const auto& [id, host] : model.hosts()) {
    const wire::Report& report = *host.report;
    if (report.has_hypervisor() && report.census().storage().empty() && !host.status->dead()) {
      all_have_told_ = false;
    }
    std::set<uint64_t> its_own;  // a host may list a folder twice
    for (const Folder& one : report.census().storage()) {
      hosts_with_[one.id()] += its_own.insert(one.id()).second;
      if (!one.is_local()) mounted_.insert(one.folder());
    }
  }
}

const Folder* SharedStorage::find_unshared(const Host& host, std::string_view name) const {
  if (!all_have_told_) return nullptr;
  return find_folder(host, name,
                     [this](const Folder& one) { return hosts_with_.at(one.id()) == 1; });
}

const Folder* SharedStorage::find_local(const Host& host, std::string_view name) const {
  return find_folder(host, name, [this](const Folder& one) {
    return one.is_local() && hosts_with_.at(one.id()) == 1 && !mounted_.contains(one.folder());
  });
}

}  // namespace ferry::fleet
