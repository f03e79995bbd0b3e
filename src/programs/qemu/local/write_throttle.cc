#include "programs/qemu/local/write_throttle.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace ferry::qemu::write_throttle {
namespace {

// Each drive has a group of its own, since an owner's later limit would apply to its whole group.
std::string group_for(const std::string& device, Limit limit) {
  return fmt::format("ferry-{}-{}-{}", limit.bytes_per_s, limit.writes_per_s, device);
}

Limit limit_of(const Json& drive) {
  return {static_cast<uint64_t>(number_at(drive, "/inserted/bps_wr")),
          static_cast<uint64_t>(number_at(drive, "/inserted/iops_wr"))};
}

bool has_owners_limit(const Json& drive) {
  constexpr std::array kOthers{"/inserted/bps", "/inserted/bps_rd", "/inserted/iops",
                               "/inserted/iops_rd"};
  const std::string group = text_at(drive, "/inserted/group");
  return !group.empty() && (group != group_for(text_at(drive, "/qdev"), limit_of(drive)) ||
                            std::ranges::any_of(kOthers, [&](const char* key) {
                              return number_at(drive, key) != 0;
                            }));
}

// In QEMU's statistics, a node's `parent` is the node that stores it.
Result<std::set<std::string>> devices_of(Qmp& qemu, const std::set<std::string>& file_nodes) {
  const Result<Json> drives = qemu.call("query-blockstats");
  if (!drives) return fail(drives.error());
  std::set<std::string> devices;
  for (const Json& drive : items_at(*drives, "")) {
    for (const Json* node = &drive; !node->is_null(); node = &json_at(*node, "/parent")) {
      if (file_nodes.contains(text_at(*node, "/node-name"))) {
        devices.insert(text_at(drive, "/qdev"));
      }
    }
  }
  return devices;
}

}  // namespace

Result<int> set(Qmp& qemu, const std::set<std::string>& file_nodes, Limit limit) {
  std::set<std::string> devices;
  if (limit != Limit()) {
    Result<std::set<std::string>> found = devices_of(qemu, file_nodes);
    if (!found) return fail(found.error());
    devices = std::move(*found);
  }
  const Result<Json> drives = qemu.call("query-block");
  if (!drives) return fail(drives.error());
  int limited = 0;
  for (const Json& drive : items_at(*drives, "")) {
    const std::string device = text_at(drive, "/qdev");
    if (device.empty() || has_owners_limit(drive)) continue;
    const Limit wanted = devices.contains(device) ? limit : Limit();
    if (wanted != Limit()) ++limited;
    if (wanted == limit_of(drive)) continue;
    const Result<> done = qemu.order("block_set_io_throttle", {{"id", device},
                                                               {"group", group_for(device, wanted)},
                                                               {"bps", 0},
                                                               {"bps_rd", 0},
                                                               {"bps_wr", wanted.bytes_per_s},
                                                               {"iops", 0},
                                                               {"iops_rd", 0},
                                                               {"iops_wr", wanted.writes_per_s}});
    if (!done) return fail("QEMU can't limit a disk's writes: " + done.error());
  }
  return limited;
}

}  // namespace ferry::qemu::write_throttle
