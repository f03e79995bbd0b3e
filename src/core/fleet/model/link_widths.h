// How many pre-copies a link may carry at once, found by trial (journal/width-of-a-link.md).
//
// Moves that are slow don't show that their link is full: each may be held back by its peer, its
// round trip or the wait for its orders. Only the total tells. So a link that has all the moves it
// may have is given twice as many, and keeps them if it then carries clearly more.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

namespace ferry::fleet {

// One direction of one link. Rates are in bytes a second.
class LinkWidth {
 public:
  struct Limits {
    uint32_t least = 1;
    uint32_t most = 1;
  };
  // What its moves have done since the last sample.
  struct Use {
    uint32_t moves = 0;
    double bytes = 0;
    double most_written = 0;  // the rate at which the busiest of their guests writes
  };

  explicit LinkWidth(Limits limits) : limits_(limits), moves_(limits.least) {}

  void add(const Use& use, Duration elapsed, Time now);
  uint32_t moves() const { return moves_; }

 private:
  struct Reading {
    double rate = 0;
    double moves = 0;  // their mean number
  };
  struct Window {
    Duration length{};
    double move_seconds = 0;
    double bytes = 0;
    double most_written = 0;
  };
  struct Trial {
    Reading before;
    uint32_t moves_before = 0;
    int vain_windows = 0;
  };

  void judge_trial(const Reading& reading, Time now);
  void narrow_to(uint32_t moves, Time now);

  Limits limits_;
  uint32_t moves_;
  Window window_;
  std::optional<Reading> last_;  // at this width
  std::optional<Trial> trial_;
  int setbacks_ = 0;  // in a row
  Time next_trial_at_;
};

// The links of one kind in a cell, by name.
class LinkWidths {
 public:
  explicit LinkWidths(LinkWidth::Limits limits) : limits_(limits) {}

  // For each move on the link, and then once end_sample().
  void add(const std::string& name, const LinkWidth::Use& use);
  void end_sample(Duration elapsed, Time now);

  uint32_t moves(std::string_view name) const;

 private:
  LinkWidth::Limits limits_;
  std::map<std::string, LinkWidth::Use> sample_;
  std::map<std::string, LinkWidth, std::less<>> links_;
};

}  // namespace ferry::fleet
