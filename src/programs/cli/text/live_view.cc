#include "programs/cli/text/live_view.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/clock.h"

namespace ferry::cli {
namespace {

constexpr Duration kPlainLineEvery = 5s;

bool can_redraw() {
  const char* kind = std::getenv("TERM");
  return ::isatty(STDERR_FILENO) == 1 && kind != nullptr && std::string_view(kind) != "dumb";
}

}  // namespace

LiveView::LiveView() : is_terminal_(can_redraw()) {}

void LiveView::show(const std::vector<std::string>& lines, const std::string& situation) {
  if (is_terminal_) return redraw(lines);
  if (situation == situation_ && now() - written_ < kPlainLineEvery) return;
  situation_ = situation;
  written_ = now();
  fmt::print(stderr, "{}\n", lines.front());
}

// Lines are cut to the terminal's size, since one that wrapped or scrolled away could not be
// redrawn.
void LiveView::redraw(const std::vector<std::string>& lines) {
  winsize size{};
  ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  const size_t width = size.ws_col > 1 ? size.ws_col : 80;
  const size_t height = size.ws_row > 1 ? size.ws_row : 24;
  std::string frame = lines_drawn_ > 0 ? fmt::format("\x1b[{}F", lines_drawn_) : "";
  lines_drawn_ = std::min(lines.size(), height - 1);
  for (size_t index = 0; index < lines_drawn_; ++index) {
    frame += lines[index].substr(0, width - 1) + "\x1b[K\n";
  }
  fmt::print(stderr, "{}\x1b[J", frame);
}

}  // namespace ferry::cli
