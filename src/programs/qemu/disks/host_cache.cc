#include "programs/qemu/disks/host_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/clock.h"
#include "base/fd.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

// QEMU's own flush, while the VM is stopped, takes about as long as our last.
constexpr Duration kQuickFlush = 100ms;
constexpr int kMostFlushes = 8;

// An empty drive has no source. A disk that names no mode is cached.
std::string cached_disks(std::string_view condition) {
  return fmt::format(
      "domain/devices/disk[not(readonly | driver[@cache='none' or @cache='directsync'])]"
      "[source[@file | @dev | @name | @volume | @protocol] | driver/@cache][{}]",
      condition);
}

}  // namespace

// The hosts of a shareable disk's other VMs would keep their caches.
bool has_unfit_cache(const std::string& live_xml) {
  const std::string unfit =
      cached_disks("driver/@cache='unsafe' or shareable or not(source[@file or @protocol='nbd'])");
  return static_cast<bool>(parse_xml(live_xml).select_node(unfit.c_str()));
}

std::string without_host_cache(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  for (const pugi::xpath_node& mode :
       document.select_nodes("domain/devices/disk[not(readonly)]/driver/@cache")) {
    const std::string_view name = mode.attribute().value();
    if (name == "writeback" || name == "writethrough") {
      mode.attribute() = name == "writeback" ? "none" : "directsync";
    }
  }
  return to_text(document);
}

std::vector<std::string> cached_files_of(const std::string& live_xml) {
  return select(parse_xml(live_xml), (cached_disks("source") + "/source/@file").c_str());
}

Result<> drain_host_cache(const std::vector<std::string>& files) {
  for (int flushes = 0; flushes < kMostFlushes; ++flushes) {
    const Time began = now();
    for (const std::string& path : files) {
      const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (!file || ::fdatasync(file.get()) != 0) return fail_with_errno("can't flush " + path);
    }
    if (now() - began < kQuickFlush) return {};
  }
  return fail("it writes to a cached disk faster than the storage takes that");
}

}  // namespace ferry::qemu
