#include "programs/qemu/disks/disks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/files.h"

namespace ferry::qemu {
namespace {

// QEMU locks byte 100 + N of a disk image while it holds permission N, and writing is permission 1.
constexpr off_t kWriterLockByte = 101;
constexpr const char* kReplaced = " has been replaced since QEMU opened it";

// The byte is far from QEMU's own, and the same on every host.
off_t byte_of_mark(const VmId& vm, Generation generation, const std::string& place) {
  constexpr uint64_t kFirstByte = uint64_t{1} << 61;
  const std::string owner = fmt::format("{}/{}", vm.value, place);
  const uint64_t hash = XXH3_64bits_withSeed(owner.data(), owner.size(), generation.value);
  return static_cast<off_t>(kFirstByte + hash % kFirstByte);
}

bool is_locked(const Fd& file, off_t byte) {
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool is_on_nfs(const Fd& file) {
  struct statfs system{};
  return ::fstatfs(file.get(), &system) == 0 && system.f_type == NFS_SUPER_MAGIC;
}

Fd open_again(const Fd& file, int how) {
  return Fd(::open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), how | O_CLOEXEC));
}

// An NFSv4 client that holds a file's delegation keeps its own locks from the server, and does not
// ask the server about any other's. It gives the delegation back, and registers its locks, before
// it tries to open the file for writing, whether or not the server then allows that.
void share_locks(const Fd& file) {
  if (is_on_nfs(file)) std::ignore = open_again(file, O_WRONLY | O_NONBLOCK);
}

std::string describe_open_files(pid_t pid) {
  std::string text;
  std::error_code error;
  for (std::filesystem::directory_iterator fd(fmt::format("/proc/{}/fdinfo", pid), error), end;
       !error && fd != end; fd.increment(error)) {
    text += read_file(fd->path()).value_or("");
  }
  return text;
}

Sighting sighting_of(const std::string& path, const struct stat& file) {
  return S_ISBLK(file.st_mode) ? Sighting{path, file.st_rdev}
                               : Sighting{path, file.st_dev, file.st_ino};
}

bool is_block_device(const Sighting& seen) { return seen.inode == 0 && seen.device != 0; }

// `folder` is the device's in sysfs. Empty if it has no identifier.
std::string identifier_at(const std::filesystem::path& folder) {
  const auto line_of = [&](const char* name) {
    const std::string text = read_file(folder / name).value_or("");
    return text.substr(0, text.find('\n'));
  };
  if (const std::string number = line_of("partition"); !number.empty()) {
    const std::string whole = identifier_at(folder / "..");
    return whole.empty() ? "" : fmt::format("{} partition {}", whole, number);
  }
  // LVM and multipath; NVMe; SCSI; software RAID; RBD; virtio.
  for (const char* name :
       {"dm/uuid", "wwid", "device/wwid", "md/uuid", "device/image_id", "serial"}) {
    if (const std::string found = line_of(name); !found.empty()) return found;
  }
  return "";
}

}  // namespace

std::vector<Layer> layers_in(const pugi::xml_document& document) {
  std::vector<Layer> layers;
  for (const pugi::xpath_node& disk : document.select_nodes("domain[1]/devices/disk")) {
    int depth = 0;
    for (pugi::xml_node layer = disk.node(); layer; layer = layer.child("backingStore"), ++depth) {
      const std::string path = select_one(layer, "source/@file | source/@dev");
      if (path.empty()) continue;
      layers.push_back(
          {layer, path, fmt::format("{}/{}", select_one(disk.node(), "target/@dev"), depth)});
    }
  }
  return layers;
}

Sighting Sighting::of(const std::string& path) {
  struct stat file{};
  return ::stat(path.c_str(), &file) == 0 ? sighting_of(path, file) : Sighting{path};
}

Result<std::string> identify_block_devices(const std::string& domain_xml,
                                           const std::string& sysfs) {
  pugi::xml_document listed;
  pugi::xml_node devices = listed.append_child("block-devices");
  for (const std::string& path :
       select(parse_xml(domain_xml), "domain/devices/disk//source/@dev")) {
    const Sighting seen = Sighting::of(path);
    if (seen.inode != 0) continue;  // a plain file, which gets a mark
    const std::string identifier = identifier_at(
        fmt::format("{}/dev/block/{}:{}", sysfs, major(seen.device), minor(seen.device)));
    if (identifier.empty()) {
      return fail(path + " is not a block device with an identifier that another host could check");
    }
    pugi::xml_node device = devices.append_child("device");
    device.append_attribute("path") = path.c_str();
    // As a number, because an identifier may have bytes that XML would change.
    device.append_attribute("id") = XXH3_64bits(identifier.data(), identifier.size());
  }
  return devices.first_child() ? to_text(devices) : "";
}

Result<> check_images_readable(const std::string& domain_xml) {
  constexpr size_t kLargestSector = 4096;
  const pugi::xml_document document = parse_xml(domain_xml);
  for (const Layer& layer : layers_in(document)) {
    if (!layer.node.select_node("(driver | format)[@type!='raw']")) continue;
    alignas(kLargestSector) std::array<char, kLargestSector> header{};
    const Fd file(::open(layer.path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    if (file && ::pread(file.get(), header.data(), header.size(), 0) >= 0) continue;
    if (errno == EACCES || errno == EPERM || errno == EINVAL) continue;
    return fail_with_errno("can't read " + layer.path);
  }
  return {};
}

Result<Disks> Disks::open_to_offer(const std::string& domain_xml, const OpenedFiles& opened) {
  Result<Disks> disks = open(domain_xml);
  if (!disks) return disks;
  if (const Result<> same = disks->check_opened(opened); !same) return fail(same.error());
  const std::vector<std::string> named =
      select(parse_xml(domain_xml),
             "domain//source/@file | domain//source/@dev | domain/os/loader | domain/os/nvram");
  for (const auto& [node, seen] : opened) {
    if (std::ranges::count(named, seen.path) > 0) continue;
    return fail(fmt::format("a disk uses {}, which the domain's XML does not name", seen.path));
  }
  return disks;
}

Result<Disks> Disks::open(const std::string& domain_xml) {
  const pugi::xml_document document = parse_xml(domain_xml);
  Disks opened;
  for (const auto& [layer, path, place] : layers_in(document)) {
    const bool is_file = layer.child("source").attribute("file");
    Disk found{.seen = Sighting::of(path),
               .place = place,
               .exclusive = is_file && layer.select_node("self::disk[not(readonly | shareable)]")};
    if (is_file || !is_block_device(found.seen)) {
      found.file = Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      struct stat file{};
      if (!found.file || ::fstat(found.file.get(), &file) != 0) {
        return fail_with_errno("can't open " + path);
      }
      found.seen = sighting_of(path, file);
    }
    opened.disks_.push_back(std::move(found));
  }
  return opened;
}

Result<> Disks::check_opened(const OpenedFiles& opened) const {
  for (const Disk& disk : disks_) {
    for (const auto& [node, seen] : opened) {
      if (seen.path == disk.seen.path && seen != disk.seen) return fail(seen.path + kReplaced);
    }
  }
  return {};
}

Result<> Disks::check_paths() const {
  for (const Disk& disk : disks_) {
    if (Sighting::of(disk.seen.path) != disk.seen) return fail(disk.seen.path + kReplaced);
  }
  return {};
}

Result<> Disks::mark(const VmId& vm, Generation generation, pid_t qemu) const {
  const std::string held = describe_open_files(qemu);
  for (const Disk& disk : disks_) {
    if (!disk.file) continue;
    struct stat file{};
    ::fstat(disk.file.get(), &file);
    if (held.find(fmt::format("\nino:\t{}\n", file.st_ino)) == std::string::npos) {
      return fail(disk.seen.path + kReplaced);
    }
    const off_t byte = byte_of_mark(vm, generation, disk.place);
    flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
    if (::fcntl(disk.file.get(), F_OFD_SETLK, &lock) != 0) {
      return fail_with_errno("can't lock " + disk.seen.path);
    }
    share_locks(disk.file);
  }
  return {};
}

// The server recalls a delegation for writing when it hears of another client's open, but a client
// tells it of none while the same user has the file open already.
bool Disks::recall_delegations() {
  bool any = false;
  for (Disk& disk : disks_) {
    if (disk.exclusive || !is_on_nfs(disk.file)) continue;
    const Fd name = open_again(disk.file, O_PATH);
    disk.file = Fd();
    disk.file = open_again(name, O_RDONLY);
    any = true;
  }
  return any;
}

std::vector<std::string> Disks::find_strangers(const Description& offered, const VmId& vm,
                                               Generation generation,
                                               const std::string& sysfs) const {
  const Result<std::string> ours = identify_block_devices(offered.live, sysfs);
  if (!ours) return {ours.error()};
  const auto id_in = [](const std::string& devices, const std::string& path) -> std::string {
    const pugi::xml_document listed = parse_xml(devices);
    return listed.first_child()
        .find_child_by_attribute("path", path.c_str())
        .attribute("id")
        .value();
  };
  std::map<std::string, std::string> on_source;  // the path in each place
  const pugi::xml_document original = parse_xml(offered.offered + offered.live);
  for (const Layer& layer : layers_in(original)) on_source[layer.place] = layer.path;
  std::vector<std::string> reasons;
  for (const Disk& disk : disks_) {
    const std::string& path = disk.seen.path;
    const std::string its_id = id_in(offered.devices, on_source[disk.place]);
    on_source.erase(disk.place);
    if (disk.file) share_locks(disk.file);
    if (disk.file ? is_locked(disk.file, byte_of_mark(vm, generation, disk.place))
                  : id_in(*ours, path) == its_id) {
      continue;
    }
    reasons.push_back(path + " has been replaced, or is not on storage that both hosts share");
  }
  for (const auto& [place, path] : on_source) reasons.push_back("nothing here stands for " + path);
  return reasons;
}

std::string Disks::find_locked(bool locked) const {
  for (const Disk& disk : disks_) {
    if (disk.exclusive && is_locked(disk.file, kWriterLockByte) == locked) return disk.seen.path;
  }
  return "";
}

}  // namespace ferry::qemu
