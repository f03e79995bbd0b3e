#include "core/fleet/testing/shared_links.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "core/fleet/planner/pace.h"

namespace ferry::fleet::testing {
namespace {

struct Link {
  double left_mbit = 0;
  int moves = 0;  // that have yet to get their rates
};

struct Copy {
  wire::MigrationReport* in = nullptr;
  wire::MigrationReport* out = nullptr;
  std::vector<Link*> links;
  double most_mbit = 0;

  double share() const {
    double mbit = most_mbit;
    for (const Link* link : links) mbit = std::min(mbit, link->left_mbit / link->moves);
    return mbit;
  }
};

uint64_t pages_in(Duration time, double mbit) {
  return static_cast<uint64_t>(std::ceil(from_mbit(mbit) * to_seconds(time) / kPageBytes));
}

}  // namespace

SharedLinks::SharedLinks(Rig& rig) : rig_(rig) {
  rig.hosts.precopies = true;
  rig.hosts.pages_per_step = 0;
}

void SharedLinks::step() {
  std::map<std::string, Link> links;
  std::vector<Copy> copies;
  moves_.clear();
  for (auto& [name, host] : rig_.hosts.hosts) {
    for (auto& [vm, image] : host.images) {
      if (!image.outbound || !image.allowed || !image.outbound->ready()) continue;
      ModelHosts::Host& peer = rig_.hosts[image.outbound->spec().destination()];
      const auto arriving = peer.images.find(vm);
      if (arriving == peer.images.end() || !arriving->second.inbound) continue;
      wire::MigrationReport& in = *arriving->second.inbound;
      if (in.data_pages_arrived() == in.data_pages()) continue;
      Copy& copy = copies.emplace_back(Copy{&in, &*image.outbound, {}, most_mbit(*image.outbound)});
      const auto cross = [&](const std::string& way, const std::string& place) {
        ++moves_[way + place];
        if (!mbit.contains(place)) return;
        Link& link = links.try_emplace(way + place, Link{mbit.at(place)}).first->second;
        ++link.moves;
        copy.links.push_back(&link);
      };
      cross("from ", name);
      cross("into ", peer.self.host());
      if (host.self.rack() == peer.self.rack()) continue;
      cross("from ", host.self.rack());
      cross("into ", peer.self.rack());
    }
  }
  // The slowest gets its share first, and what it leaves goes to the others.
  while (!copies.empty()) {
    const auto slowest = std::ranges::min_element(copies, {}, &Copy::share);
    const double rate = slowest->share();
    for (Link* link : slowest->links) *link = {link->left_mbit - rate, link->moves - 1};
    wire::MigrationReport& in = *slowest->in;
    wire::MigrationReport& out = *slowest->out;
    const uint64_t pages =
        std::min(pages_in(Rig::kStep, rate), in.data_pages() - in.data_pages_arrived());
    in.set_data_pages_arrived(in.data_pages_arrived() + pages);
    out.set_pages_sent(out.pages_sent() + pages);
    out.set_copying_ms(out.copying_ms() + Rig::kStep / 1ms);
    out.set_written_pages_per_s(pages_in(1s, written_mbit(in.spec().vm())));
    copies.erase(slowest);
  }
}

}  // namespace ferry::fleet::testing
