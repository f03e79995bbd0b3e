#include "io/memory/free_memory.h"

#include <charconv>
#include <optional>
#include <sstream>

#include "base/files.h"
#include "base/units.h"

namespace ferry::memory {
namespace {

namespace fs = std::filesystem;

struct CgroupFiles {
  const char* mount;
  std::vector<const char*> limits;
  const char* usage;
  std::vector<const char*> reclaimable;  // in memory.stat; a tmpfs's pages are in none of them
};

// Above memory.high nothing is killed, but all of the group's processes are nearly stopped.
const CgroupFiles kVersion2{"sys/fs/cgroup",
                            {"memory.max", "memory.high"},
                            "memory.current",
                            {"inactive_file", "active_file", "slab_reclaimable"}};
const CgroupFiles kVersion1{"sys/fs/cgroup/memory",
                            {"memory.limit_in_bytes"},
                            "memory.usage_in_bytes",
                            {"total_inactive_file", "total_active_file"}};

// Empty if there is no such file, as for a cgroup that has no controller of memory.
Result<std::string> read_or_empty(const fs::path& file) {
  const Result<std::optional<std::string>> text = read_file_if_present(file);
  if (!text) return fail(text.error());
  return text->value_or("");
}

std::optional<uint64_t> first_number(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  uint64_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

// Of the line "KEY NUMBER".
std::optional<uint64_t> value_of(const std::string& key, const std::string& lines) {
  const size_t at = ("\n" + lines).find("\n" + key + " ");
  if (at == std::string::npos) return std::nullopt;
  return first_number(std::string_view(lines).substr(at + key.size()));
}

Result<> add_cgroup(const fs::path& root, const CgroupFiles& files, const fs::path& group,
                    uint64_t machine_bytes, std::vector<Limit>& limits) {
  const fs::path folder = root / files.mount / group.relative_path();
  uint64_t total = machine_bytes;
  for (const char* name : files.limits) {
    const Result<std::string> limit = read_or_empty(folder / name);
    if (!limit) return fail(limit.error());
    total = std::min(total, first_number(*limit).value_or(total));
  }
  if (total == machine_bytes) return {};
  const Result<std::string> usage = read_file(folder / files.usage);
  if (!usage) return fail(usage.error());
  const Result<std::string> stat = read_or_empty(folder / "memory.stat");
  if (!stat) return fail(stat.error());
  uint64_t used = first_number(*usage).value_or(total);
  for (const char* key : files.reclaimable)
    used -= std::min(used, value_of(key, *stat).value_or(0));
  limits.push_back({"the cgroup " + group.string(), total, total - std::min(total, used)});
  return {};
}

}  // namespace

Result<std::vector<Limit>> read_limits(const fs::path& root) {
  const Result<std::string> meminfo = read_file(root / "proc/meminfo");
  if (!meminfo) return fail(meminfo.error());
  const std::optional<uint64_t> total_kib = value_of("MemTotal:", *meminfo);
  const std::optional<uint64_t> free_kib = value_of("MemAvailable:", *meminfo);
  if (!total_kib || !free_kib) return fail("/proc/meminfo lacks MemTotal or MemAvailable");
  std::vector<Limit> limits{{"the machine", *total_kib * kKiB, *free_kib * kKiB}};

  const Result<std::string> groups = read_or_empty(root / "proc/self/cgroup");
  if (!groups) return fail(groups.error());
  // Each line is "NUMBER:CONTROLLERS:GROUP", and version 2 names no controller.
  std::istringstream lines(*groups);
  for (std::string number, controllers, path; std::getline(lines, number, ':') &&
                                              std::getline(lines, controllers, ':') &&
                                              std::getline(lines, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    const CgroupFiles& files = controllers.empty() ? kVersion2 : kVersion1;
    // In a container, the mount's root is the container's own group.
    for (fs::path group = path;; group = group.parent_path()) {
      const Result<> added = add_cgroup(root, files, group, *total_kib * kKiB, limits);
      if (!added) return fail(added.error());
      if (!group.has_relative_path()) break;
    }
  }
  return limits;
}

uint64_t count_oom_kills(const fs::path& root) {
  return value_of("oom_kill", read_file(root / "proc/vmstat").value_or("")).value_or(0);
}

}  // namespace ferry::memory
