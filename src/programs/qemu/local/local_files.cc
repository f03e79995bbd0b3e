#include "programs/qemu/local/local_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <thread>

#include "base/files.h"
#include "io/disks/named_copy.h"
#include "programs/qemu/disks/disks.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;
using File = wire::DiskFile;

struct Pool {
  std::string name;
  fs::path folder;
};

Pool read_pool(const std::string& setting) {
  const size_t equals = setting.find('=');
  return {setting.substr(0, equals), fs::path(setting.substr(equals + 1)).lexically_normal()};
}

uint64_t divide_up(uint64_t number, uint64_t unit) { return (number + unit - 1) / unit; }

// A mount within a pool, or a link that leads out of it, may be of shared storage.
std::optional<Pool> pool_of(const HostSettings& host, const std::string& path) {
  for (const std::string& setting : host.pools) {
    const Pool pool = read_pool(setting);
    struct stat folder{};
    struct stat file{};
    if (disks::lies_in(normal_path(path), pool.folder) &&
        ::stat(pool.folder.c_str(), &folder) == 0 && ::stat(path.c_str(), &file) == 0 &&
        S_ISREG(file.st_mode) && file.st_dev == folder.st_dev) {
      return pool;
    }
  }
  return std::nullopt;
}

bool is_local_device(const HostSettings& host, const std::string& path) {
  const auto has_it = [&](const std::string& folder) {
    return disks::lies_in(normal_path(path), folder);
  };
  std::error_code unknown;
  return std::ranges::any_of(host.local_devices, has_it) && fs::is_block_file(path, unknown);
}

bool lists(const wire::LocalDisks& local, const std::string& path) {
  const std::string normal = normal_path(path);
  return std::ranges::any_of(local.files(),
                             [&](const File& file) { return file.path() == normal; });
}

void set_access(const struct stat& about, File::Access& access) {
  access.set_user(about.st_uid);
  access.set_group(about.st_gid);
  access.set_mode(about.st_mode & 0777U);
}

Result<File> describe_device(const Layer& layer) {
  const Fd device(::open(layer.path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t bytes = device ? ::lseek(device.get(), 0, SEEK_END) : -1;
  if (bytes < 0) return fail_with_errno("can't open " + layer.path);
  File file;
  file.set_kind(File::DEVICE);
  file.set_bytes(static_cast<uint64_t>(bytes));
  file.set_data_mib(divide_up(file.bytes(), kMiB));
  return file;
}

Result<File> describe_file(const Layer& layer, const Pool& pool) {
  const fs::path path = normal_path(layer.path);
  std::error_code error;
  const fs::path real_pool = fs::canonical(pool.folder, error);
  if (fs::canonical(layer.path, error) != real_pool / path.lexically_relative(pool.folder)) {
    return fail(layer.path + " is local, and leads through a symbolic link");
  }
  struct stat about{};
  struct stat folder{};
  if (::stat(path.c_str(), &about) != 0 || ::stat(path.parent_path().c_str(), &folder) != 0) {
    return fail_with_errno("can't look at " + layer.path);
  }
  const bool is_written = !layer.node.select_node("self::backingStore | readonly");
  const std::string format = select_one(layer.node, "driver/@type");
  if (is_written && format != "raw" && format != "qcow2") {
    return fail(layer.path + " is local, and neither raw nor qcow2");
  }
  File file;
  file.set_kind(!is_written ? File::BASE : format == "raw" ? File::FIXED : File::GROWING);
  if (file.kind() != File::GROWING) file.set_bytes(static_cast<uint64_t>(about.st_size));
  file.set_data_mib(divide_up(static_cast<uint64_t>(about.st_blocks) * 512, kMiB));
  set_access(about, *file.mutable_access());
  set_access(folder, *file.mutable_folder());
  return file;
}

Result<> add_file(const Layer& layer, const std::optional<Pool>& pool, wire::LocalDisks& local) {
  if (layer.node.child("shareable")) return fail(layer.path + " is local, and other VMs share it");
  // The destination's libvirt would not know that volume.
  if (layer.node.child("source").attribute("volume")) {
    return fail(layer.path + " is local, and named as a volume: name it by its path");
  }
  if (pool && !local.pool().empty() && local.pool() != pool->name) {
    return fail(fmt::format("it has disks in two pools, {} and {}", local.pool(), pool->name));
  }
  Result<File> file = pool ? describe_file(layer, *pool) : describe_device(layer);
  if (!file) return fail(file.error());
  file->set_path(normal_path(layer.path));
  for (const File& earlier : local.files()) {
    if (earlier.path() != file->path()) continue;
    if (earlier.kind() == file->kind()) return {};
    return fail(layer.path + " is both written and used as a base");
  }
  if (pool) local.set_pool(pool->name);
  local.add_blocks(file->kind() == File::GROWING ? wire::kMostDiskBlocks
                                                 : divide_up(file->bytes(), kPageBytes));
  *local.add_files() = std::move(*file);
  return {};
}

}  // namespace

std::string normal_path(const std::string& path) { return fs::path(path).lexically_normal(); }

bool is_local_disk(const HostSettings& host, const std::string& path) {
  return pool_of(host, path).has_value() || is_local_device(host, path);
}

Result<wire::LocalDisks> find_local_files(const HostSettings& host,
                                          const Description& description) {
  wire::LocalDisks local;
  if (host.pools.empty()) return local;
  const pugi::xml_document live = parse_xml(description.live);
  for (const Layer& layer : layers_in(live)) {
    const std::optional<Pool> pool = pool_of(host, layer.path);
    if (!pool && !is_local_device(host, layer.path)) continue;
    if (const Result<> added = add_file(layer, pool, local); !added) return fail(added.error());
  }
  const pugi::xml_document definition = parse_xml(description.definition);
  for (const Layer& layer : layers_in(definition)) {
    if (lists(local, layer.path) || !is_local_disk(host, layer.path)) continue;
    return fail(layer.path + " is local, and only in its definition, so it would be left behind");
  }
  if (!wire::has_files(local)) return local;
  if (local.pool().empty()) local.set_pool(read_pool(host.pools.front()).name);  // for the marks
  if (const Result<> sound = wire::check_disks(local); !sound) return fail(sound.error());
  return local;
}

std::string without_files(const std::string& xml, const wire::LocalDisks& local) {
  if (!wire::has_files(local) || xml.empty()) return xml;
  const pugi::xml_document document = parse_xml(xml);
  for (Layer& layer : layers_in(document)) {
    if (!lists(local, layer.path)) continue;
    layer.node.remove_child("source");
    layer.node.child("driver").remove_attribute("cache");  // which suits only some sources
  }
  return to_text(document);
}

Description without_files(Description description, const wire::LocalDisks& local) {
  for (std::string* xml : {&description.live, &description.definition, &description.offered}) {
    *xml = without_files(*xml, local);
  }
  return description;
}

Result<> check_none_stale(const HostSettings& host, const std::string& domain_xml) {
  if (host.pools.empty()) return {};
  const pugi::xml_document document = parse_xml(domain_xml);
  for (const Layer& layer : layers_in(document)) {
    if (!is_local_disk(host, layer.path)) continue;
    for (const std::string& setting : host.pools) {
      Result<> sound = disks::check_not_stale(read_pool(setting).folder, normal_path(layer.path));
      if (!sound) return sound;
    }
  }
  return {};
}

Result<wire::LocalDisks> read_arriving_files(const fs::path& folder) {
  const auto text = read_file_if_present(folder / wire::kLocalDisksFile);
  if (!text) return fail(text.error());
  wire::LocalDisks local;
  if (!local.ParseFromString(text->value_or(""))) return fail("its list of local disks is damaged");
  return local;
}

void await_arriving_files(const fs::path& folder) {
  const fs::path sign = folder / wire::kDisksArrivedFile;
  while (::access(sign.c_str(), F_OK) != 0) std::this_thread::sleep_for(50ms);
}

}  // namespace ferry::qemu
