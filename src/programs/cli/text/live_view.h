#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace ferry::cli {

// Progress on standard error: lines redrawn in place on a terminal, and elsewhere a plain line
// now and then.
class LiveView {
 public:
  LiveView();

  bool is_terminal() const { return is_terminal_; }
  // If standard error is not a terminal, this writes only the first line: periodically, and
  // whenever `situation` changes.
  void show(const std::vector<std::string>& lines, const std::string& situation);

 private:
  void redraw(const std::vector<std::string>& lines);

  const bool is_terminal_;
  size_t lines_drawn_ = 0;
  std::string situation_;
  Time written_;
};

}  // namespace ferry::cli
