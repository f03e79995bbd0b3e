#include "programs/controller/services/hosts_file.h"

#include <fmt/format.h>

#include <sstream>

#include "base/files.h"

namespace ferry::controller {

Result<> HostsFile::load(const std::filesystem::path& file) {
  if (file.empty()) return {};
  const Result<std::string> text = read_file(file);
  if (!text) return fail(text.error());

  Cells cells;
  std::map<std::string, CellId> homes;
  std::istringstream lines(*text);
  std::string line;
  for (int number = 1; std::getline(lines, line); ++number) {
    std::istringstream words(line.substr(0, line.find('#')));
    fleet::ListedHost host{.rack = "default"};
    std::string cell = "default";
    std::string extra;
    if (!(words >> host.name)) continue;
    words >> host.rack >> cell >> extra;
    const auto at = [&](std::string_view what) {
      return fail(fmt::format("{}:{}: {}", file.string(), number, what));
    };
    if (!is_valid_name(host.name) || !is_valid_name(host.rack) || !is_valid_name(cell) ||
        !extra.empty()) {
      return at("expected the names of a host, its rack and its cell");
    }
    if (!homes.emplace(host.name, cell).second) return at("this host is listed twice");
    cells[CellId(cell)].push_back(std::move(host));
  }
  // An empty file is more likely a failed copy than a fleet with no hosts.
  if (homes.empty()) return fail(file.string() + " lists no host");
  const MutexLock lock(mutex_);
  cells_ = std::make_shared<const Cells>(std::move(cells));
  homes_ = std::move(homes);
  return {};
}

std::shared_ptr<const HostsFile::Cells> HostsFile::cells() const {
  const MutexLock lock(mutex_);
  return cells_;
}

std::optional<CellId> HostsFile::cell_of(const std::string& host) const {
  const MutexLock lock(mutex_);
  const auto found = homes_.find(host);
  return found == homes_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace ferry::controller
