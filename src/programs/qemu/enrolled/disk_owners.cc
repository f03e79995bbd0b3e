#include "programs/qemu/enrolled/disk_owners.h"

#include <fmt/format.h>
#include <grp.h>
#include <linux/limits.h>
#include <linux/nfs4.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <span>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu::enrolled {
namespace {

// A block device's node, and UEFI variables in libvirt's own folder, are this host's alone.
constexpr const char* kFilesGivenBack =
    "domain/devices/disk[not(readonly | shareable)]"
    "/source[not(seclabel[@model='dac' and @relabel='no'])]/@file"
    " | domain/os/nvram[starts-with(., '/') and not(starts-with(., '/var/lib/libvirt/'))]";

bool posix_acl_allows(const std::string& path, Access access) {
  const auto [user, group, writes] = access;
  const unsigned needed = ACL_READ | (writes ? ACL_WRITE : 0);
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 128> entries;
  } acl{};
  if (::getxattr(path.c_str(), "system.posix_acl_access", &acl, sizeof acl) < 0) return false;
  bool is_named = false;
  for (const posix_acl_xattr_entry& entry : acl.entries) {
    const bool allows = (entry.e_perm & needed) == needed;
    const bool is_users = entry.e_tag == ACL_USER && entry.e_id == user;
    if ((is_users || entry.e_tag == ACL_MASK) && !allows) return false;
    is_named |= is_users || (entry.e_tag == ACL_GROUP && entry.e_id == group && allows);
  }
  return is_named;
}

std::string nfs4_acl_of(const std::string& path) {
  std::string acl(XATTR_SIZE_MAX, 0);
  const ssize_t size = ::getxattr(path.c_str(), "system.nfs4_acl", acl.data(), acl.size());
  acl.resize(std::max<ssize_t>(size, 0));
  return acl;
}

// These two read XDR. What is missing reads as zero, or as empty.
std::string_view take_bytes(std::string_view& xdr, size_t count) {
  const std::string_view bytes = xdr.substr(0, count);
  xdr.remove_prefix(std::min((count + 3) / 4 * 4, xdr.size()));
  return bytes.size() == count ? bytes : "";
}

uint32_t take_number(std::string_view& xdr) {
  uint32_t number = 0;
  for (const char byte : take_bytes(xdr, 4)) number = number << 8U | static_cast<uint8_t>(byte);
  return number;
}

// `who` is a number, or NAME@DOMAIN.
template <typename Entry>
bool stands_for(std::string_view who, id_t id, auto look_up, id_t Entry::* its_id) {
  if (who.find('@') == std::string_view::npos) return who == std::to_string(id);
  Entry entry{};
  Entry* found = nullptr;
  std::array<char, 16384> room{};
  const std::string name(who.substr(0, who.find('@')));
  look_up(name.c_str(), &entry, room.data(), room.size(), &found);
  return found != nullptr && entry.*its_id == id;
}

}  // namespace

// The first entry that applies decides. The user may be in any group, so each group's denial
// counts.
bool nfs4_acl_allows(std::string_view acl, Access access) {
  const auto [user, group, writes] = access;
  uint32_t needed = NFS4_ACE_READ_DATA | (writes ? NFS4_ACE_WRITE_DATA : 0);
  for (uint32_t entries = take_number(acl); entries > 0 && !acl.empty(); --entries) {
    const uint32_t type = take_number(acl);
    const uint32_t flags = take_number(acl);
    const uint32_t rights = take_number(acl) & needed;
    const std::string_view who = take_bytes(acl, take_number(acl));
    if ((flags & NFS4_ACE_INHERIT_ONLY_ACE) != 0 || rights == 0) continue;
    const bool is_group = (flags & NFS4_ACE_IDENTIFIER_GROUP) != 0 || who == "GROUP@";
    const bool applies =
        who == "EVERYONE@" || (is_group ? stands_for(who, group, ::getgrnam_r, &::group::gr_gid)
                                        : stands_for(who, user, ::getpwnam_r, &passwd::pw_uid));
    if (type == NFS4_ACE_ACCESS_DENIED_ACE_TYPE && (applies || is_group)) return false;
    if (type == NFS4_ACE_ACCESS_ALLOWED_ACE_TYPE && applies) needed &= ~rights;
  }
  return needed == 0;
}

Result<> check_disk_owners(const std::string& local_xml) {
  const pugi::xml_document xml = parse_xml(local_xml);
  const std::string label =
      select_one(xml, "domain/seclabel[@model='dac' and @relabel='yes']/imagelabel");
  uid_t user = 0;
  gid_t group = 0;
  if (std::sscanf(label.c_str(), "+%u:+%u", &user, &group) != 2 || user == 0) return {};
  for (const std::string& path : select(xml, kFilesGivenBack)) {
    struct stat file{};
    if (::stat(path.c_str(), &file) != 0) return fail_with_errno("can't look at " + path);
    // If libvirt has not given it to QEMU's user, then it changes no owner there.
    if (file.st_uid != user || file.st_gid != group) continue;
    const std::string nfs4_acl = nfs4_acl_of(path);
    const auto stays_open = [&](Access access) {
      const mode_t others = S_IROTH | (access.writes ? S_IWOTH : 0);
      return access.user == 0 || (file.st_mode & others) == others ||
             posix_acl_allows(path, access) || nfs4_acl_allows(nfs4_acl, access);
    };
    const Access ours{::geteuid(), ::getegid(), /*writes=*/false};
    if (stays_open({user, group, /*writes=*/true}) && stays_open(ours)) continue;
    const std::string cure =
        nfs4_acl.empty() ? fmt::format("setfacl -m u:{}:rw,g:{}:r", user, ours.group)
                         : fmt::format("nfs4_setfacl -a A::{}:RW,A:g:{}:R", user, ours.group);
    return fail(fmt::format("libvirt may give {} to root once the VM has left: run `{}` on it",
                            path, cure));
  }
  return {};
}

}  // namespace ferry::qemu::enrolled
