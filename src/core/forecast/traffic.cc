#include "core/forecast/traffic.h"

namespace ferry::forecast {

using fleet::Index;

void Traffic::add(Index source, Index destination, int streams) {
  hosts_[source].out += streams;
  hosts_[destination].in += streams;
  const Index from = cell_.hosts[source].rack, to = cell_.hosts[destination].rack;
  if (from == to) return;
  racks_[from].out += streams;
  racks_[to].in += streams;
}

double Traffic::mbit(Index source, Index destination) const {
  const auto share = [](double mbit, int streams) { return mbit / streams; };
  const double at_hosts =
      std::min(share(cell_.hosts[source].link_mbit, hosts_[source].out),
               share(cell_.hosts[destination].link_mbit, hosts_[destination].in));
  const Index from = cell_.hosts[source].rack, to = cell_.hosts[destination].rack;
  if (from == to) return at_hosts;
  return std::min({at_hosts, share(cell_.racks[from].uplink_mbit, racks_[from].out),
                   share(cell_.racks[to].uplink_mbit, racks_[to].in)});
}

}  // namespace ferry::forecast
