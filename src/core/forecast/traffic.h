#pragma once

#include <vector>

#include "core/fleet/planner/layout.h"

namespace ferry::forecast {

// Streams on a cell's links. Each gets an equal share of every link that it crosses.
class Traffic {
 public:
  explicit Traffic(const fleet::Layout& cell)
      : cell_(cell), hosts_(cell.hosts.size()), racks_(cell.racks.size()) {}

  // Adds streams, or removes them if the count is negative.
  void add(fleet::Index source, fleet::Index destination, int streams);
  // The rate of one stream on this route. It must have been added.
  double mbit(fleet::Index source, fleet::Index destination) const;

 private:
  struct Streams {
    int out = 0;
    int in = 0;
  };

  const fleet::Layout& cell_;
  std::vector<Streams> hosts_;
  std::vector<Streams> racks_;
};

}  // namespace ferry::forecast
