#include "core/fleet/planner/spread.h"

namespace ferry::fleet {

Spread::Members& Spread::members(Label label, Index host) const {
  if (!racks_) {
    auto& racks = racks_.emplace();
    for (const Layout::Host& each : layout_.hosts) {
      for (const Label one : each.members) {
        Members& members = racks[{one, each.rack}];
        ++members.most, ++members.fewest;
      }
    }
    for (const Layout::Flow& flow : layout_.flows) {
      const Index from = layout_.hosts[flow.source].rack, to = layout_.hosts[flow.destination].rack;
      if (flow.label == 0 || !flow.may_stay || from == to) continue;
      ++racks[{flow.label, from}].most;
      --racks[{flow.label, to}].fewest;
    }
  }
  return (*racks_)[{label, layout_.hosts[host].rack}];
}

bool Spread::narrows(const Layout::Guest& guest, Index host) const {
  if (guest.label == 0 || layout_.hosts[host].rack == layout_.hosts[guest.host].rack) return false;
  const Members& home = members(guest.label, guest.host);
  return members(guest.label, host).most >= std::max(1, home.fewest);
}

void Spread::place(const Layout::Guest& guest, Index host, int sign) {
  if (guest.label == 0 || layout_.hosts[host].rack == layout_.hosts[guest.host].rack) return;
  members(guest.label, guest.host).fewest -= sign;
  members(guest.label, host).most += sign;
}

void move_member(Layout& layout, Label label, Index source, Index destination) {
  std::vector<Label>& members = layout.hosts[source].members;
  const auto found = std::ranges::find(members, label);
  if (found == members.end()) return;
  members.erase(found);
  layout.hosts[destination].members.push_back(label);
}

}  // namespace ferry::fleet
