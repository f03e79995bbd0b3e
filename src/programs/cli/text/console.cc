#include "programs/cli/text/console.h"

#include <algorithm>

namespace ferry::cli {
namespace {

constexpr size_t kBytesToRecognise = 512;

}  // namespace

// Offsets restart at 0 when the guest moves or its file is truncated. The new file begins with the
// end of the old one, so we then find our place by matching that text.
size_t ConsoleFollower::start_of_new_text(const std::string& tail, uint64_t generation,
                                          uint64_t end) const {
  if (last_bytes_.empty()) return 0;
  if (generation == generation_ && end >= end_ && end - end_ <= tail.size()) {
    const size_t start = tail.size() - (end - end_);
    if (std::string_view(tail).substr(0, start).ends_with(last_bytes_)) return start;
  }
  const size_t found = tail.rfind(last_bytes_);
  return found == std::string::npos ? 0 : found + last_bytes_.size();
}

std::string ConsoleFollower::take(const std::string& tail, uint64_t generation, uint64_t end) {
  if (tail.empty()) return "";
  std::string news = tail.substr(start_of_new_text(tail, generation, end));
  generation_ = generation;
  end_ = end;
  last_bytes_ = tail.substr(tail.size() - std::min(tail.size(), kBytesToRecognise));
  std::erase(news, '\r');
  return news;
}

}  // namespace ferry::cli
