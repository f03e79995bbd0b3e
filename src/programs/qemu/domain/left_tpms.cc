#include "programs/qemu/domain/left_tpms.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <sstream>

#include "base/ids.h"
#include "programs/qemu/links/domain_xml.h"
#include "wire/census.h"
#include "wire/packet.h"

namespace ferry::qemu::left_tpms {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExtension = ".left-tpm";
constexpr size_t kSpareBytes = 32;  // more than protobuf adds to an entry and to the census

fs::path note_of(const HostSettings& host, const std::string& domain) {
  return fs::path(host.libvirt_definitions) / (domain + kExtension);
}

}  // namespace

// It is a link that leads nowhere, so it needs no sync of its own. A guest's folder is called
// [NAME@]ID.GENERATION.
void note(const HostSettings& host, const std::string& domain, const std::string& uuid,
          const fs::path& guests_folder) {
  const std::string name = guests_folder.filename();
  const size_t begin = name.find('@') + 1;
  const size_t dot = name.rfind('.');
  if (dot == std::string::npos || dot < begin) return;
  const std::string text =
      fmt::format("{} {} {}", name.substr(begin, dot - begin), name.substr(dot + 1), uuid);
  forget(host, domain);
  std::error_code ignored;  // a full disk must not hold up an evacuation
  fs::create_symlink(text, note_of(host, domain), ignored);
}

void forget(const HostSettings& host, const std::string& domain) {
  ::unlink(note_of(host, domain).c_str());
}

void add_to(wire::Census& census, const HostSettings& host) {
  std::error_code error;
  for (fs::directory_iterator entry(host.libvirt_definitions, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != kExtension) continue;
    const std::string domain = entry->path().stem();
    std::error_code ignored;
    std::istringstream words(fs::read_symlink(entry->path(), ignored).string());
    std::string vm;
    uint64_t generation = 0;
    std::string uuid;
    if (!(words >> vm >> generation >> uuid) || !is_valid_name(vm) || !is_valid_name(uuid))
      continue;
    if (::access(tpm_folder_for(uuid).c_str(), F_OK) != 0 && errno == ENOENT) {
      forget(host, domain);
      continue;
    }
    const auto has_it = [&](const wire::Census::Identity& each) { return each.uuid() == uuid; };
    if (std::ranges::any_of(census.identities(), has_it)) continue;
    wire::Census::LeftTpm left;
    left.set_vm(vm);
    left.set_generation(generation);
    left.set_domain(domain);
    left.set_uuid(uuid);
    if (wire::name_in_census(domain) == domain && census.left_tpms_size() < wire::kMostDomains &&
        census.ByteSizeLong() + left.ByteSizeLong() + kSpareBytes <= wire::kMaxPacketBytes) {
      *census.add_left_tpms() = std::move(left);
    }
  }
}

}  // namespace ferry::qemu::left_tpms
