#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "base/result.h"

namespace ferry::guest {

struct Unmap {
  size_t bytes = 0;
  void operator()(void* address) const;
};

using Mapping = std::unique_ptr<void, Unmap>;

// Maps the start of a file, shared and writable. Fails if the file is too short.
Result<Mapping> map_file(int fd, size_t bytes, std::string_view what);

}  // namespace ferry::guest
