#include "core/fleet/model/storage.h"

namespace ferry::fleet {

SharedStorage::SharedStorage(const Model& model) {
  for (const auto& [id, host] : model.hosts()) {
    const wire::Report& report = *host.report;
    if (report.has_hypervisor() && report.census().storage().empty()) all_have_told_ = false;
    for (const wire::Census::Storage& one : report.census().storage()) ++hosts_with_[one.id()];
  }
}

const wire::Census::Storage* SharedStorage::find_unshared(const Host& host,
                                                          std::string_view name) const {
  if (!all_have_told_) return nullptr;
  const wire::Census& census = host.report->census();
  for (const wire::Census::Identity& domain : census.identities()) {
    if (domain.name() != name) continue;
    for (const wire::Census::Storage& one : census.storage()) {
      const bool is_used = std::ranges::count(domain.storage(), one.id()) > 0;
      if (is_used && hosts_with_.at(one.id()) == 1) return &one;
    }
  }
  return nullptr;
}

}  // namespace ferry::fleet
