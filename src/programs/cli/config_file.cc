#include "programs/cli/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "base/files.h"
#include "programs/cli/exit.h"

namespace ferry::cli {

ConfigFile ConfigFile::load(const std::filesystem::path& path, const std::set<std::string>& known) {
  toml::table table;
  try {
    table = toml::parse(must(read_file(path), Exit::kUsage));
  } catch (const toml::parse_error& error) {
    throw CommandError{Exit::kUsage, fmt::format("{}:{}: {}", path.string(),
                                                 error.source().begin.line, error.description())};
  }

  ConfigFile file;
  file.folder_ = path.parent_path();
  for (const auto& [name, node] : table) {
    const std::string key(name.str());
    if (!known.empty() && !known.contains(key)) {
      throw CommandError{Exit::kUsage, fmt::format("{}: '{}' is not one of {}", path.string(), key,
                                                   fmt::join(known, ", "))};
    }
    if (const auto* list = node.as_array()) {
      for (const auto& item : *list) file.values_[key].push_back(item.value_or(std::string()));
    } else if (const auto value = node.value<std::string>()) {
      file.values_[key] = {*value};
    } else if (const auto number = node.value<int64_t>()) {
      file.values_[key] = {std::to_string(*number)};
    }
  }
  return file;
}

std::string ConfigFile::text(const std::string& key) const {
  const auto values = list(key);
  return values.empty() ? "" : values.front();
}

std::filesystem::path ConfigFile::path(const std::string& key) const {
  return text(key).empty() ? "" : folder_ / text(key);
}

std::vector<std::string> ConfigFile::list(const std::string& key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? std::vector<std::string>() : found->second;
}

}  // namespace ferry::cli
