#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "core/fleet/cell.h"

namespace ferry::controller {

// The hosts that the operator says there are; docs/reference/controller.md has the format.
// Thread-safe.
class HostsFile {
 public:
  using Cells = std::map<CellId, std::vector<fleet::ListedHost>>;

  // A failure changes nothing, and neither does an empty path.
  Result<> load(const std::filesystem::path& file);

  // Null if there is no file. Each load gives a new pointer, so comparing pointers detects a
  // reload.
  std::shared_ptr<const Cells> cells() const;
  std::optional<CellId> cell_of(const std::string& host) const;

 private:
  mutable Mutex mutex_;
  std::shared_ptr<const Cells> cells_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, CellId> homes_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
