#pragma once

#include <cstdint>
#include <string>

namespace ferry::cli {

// Turns overlapping readings of the end of a console into one stream.
class ConsoleFollower {
 public:
  // Returns the part that is new, without its carriage returns.
  std::string take(const std::string& tail, uint64_t generation, uint64_t end);

 private:
  size_t start_of_new_text(const std::string& tail, uint64_t generation, uint64_t end) const;

  uint64_t generation_ = 0;
  uint64_t end_ = 0;
  std::string last_bytes_;
};

}  // namespace ferry::cli
