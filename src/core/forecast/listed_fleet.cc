#include "core/forecast/listed_fleet.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/text.h"
#include "wire/labels.h"

namespace ferry::forecast {
namespace {

template <typename Item, typename Predicate>
void leave_out(google::protobuf::RepeatedPtrField<Item>& items, Predicate is_unwanted) {
  items.erase(std::remove_if(items.begin(), items.end(), is_unwanted), items.end());
}

bool is_gone(api::Vm::State state) {
  return state == api::Vm::lost || state == api::Vm::failed || state == api::Vm::shut_down ||
         state == api::Vm::deleting;
}

void leave_out_what_is_gone(Inventory& inventory) {
  std::set<std::string> dead;
  for (const api::Host& host : inventory.hosts()) {
    if (host.state() == api::dead) dead.insert(host.id());
  }
  leave_out(*inventory.mutable_vms(),
            [&](const api::Vm& vm) { return is_gone(vm.state()) || dead.contains(vm.host()); });
  if (!inventory.evacuate().empty()) return;  // which may name a dead host
  leave_out(*inventory.mutable_hosts(),
            [](const api::Host& host) { return host.state() == api::dead; });
}

Result<> check_labels_of(const std::string& owner, const wire::Labels& labels) {
  const Result<> checked = wire::check_labels(labels);
  if (checked) return checked;
  return fail(fmt::format("{} has the labels {}: {}", owner,
                          std::vector<std::string>(labels.begin(), labels.end()), checked.error()));
}

Result<> check_host(const api::Host& host) {
  for (const auto& [key, name] : {std::pair("rack", host.rack()), std::pair("cell", host.cell())}) {
    if (is_valid_name(name)) continue;
    return fail(fmt::format("{} has the {} {:?}: use letters, digits, '-', '_' and '.' only",
                            host.id(), key, name));
  }
  return check_labels_of(host.id(), host.labels());
}

Result<> check_guest(const api::Vm& vm) {
  if (const Result<> checked = wire::check_selector(vm.host_selector()); !checked) {
    return fail(fmt::format("{} has the host_selector {:?}: {}", vm.id(), vm.host_selector(),
                            checked.error()));
  }
  return check_labels_of(vm.id(), vm.labels());
}

// Groups whose names differ only by capitals or spaces were probably meant to be one.
Result<> check_groups(const Inventory& inventory) {
  std::vector<std::pair<std::string, std::string>> members;  // each with its group
  for (const api::Vm& vm : inventory.vms()) members.emplace_back(vm.id(), vm.anti_affinity());
  for (const Inventory::Sketch::Guests& guests : inventory.sketch().guests()) {
    members.emplace_back("an entry of the sketch", guests.anti_affinity());
  }
  std::map<std::string, std::pair<std::string, std::string>> first_members;
  for (const auto& [name, group] : members) {
    std::string plain = lower_case(group);
    std::erase(plain, ' ');
    const auto& [first, its_group] = first_members.try_emplace(plain, name, group).first->second;
    if (its_group == group) continue;
    return fail(
        fmt::format("{} has the anti_affinity {:?}, and {} has {:?}. Spell them alike if they are "
                    "one group, and otherwise rename one",
                    first, its_group, name, group));
  }
  return {};
}

}  // namespace

Result<> read_listed_fleet(Inventory& inventory) {
  leave_out_what_is_gone(inventory);
  for (api::Host& host : *inventory.mutable_hosts()) {
    if (host.rack().empty()) host.set_rack("default");  // as for an agent
    if (host.cell().empty()) host.set_cell("default");
    if (auto checked = check_host(host); !checked) return checked;
  }
  for (const api::Vm& vm : inventory.vms()) {
    if (auto checked = check_guest(vm); !checked) return checked;
  }
  return check_groups(inventory);
}

}  // namespace ferry::forecast
