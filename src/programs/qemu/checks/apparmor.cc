#include "programs/qemu/checks/apparmor.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/files.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kProfilePrefix = "libvirt-";
constexpr const char* kOurRules = "/usr/share/ferry/apparmor-rules";

// libvirt accepts a UUID in either case, with or without its dashes.
std::string digits_of(std::string_view uuid) {
  std::string digits;
  for (const unsigned char each : uuid) {
    if (std::isxdigit(each) != 0) digits += static_cast<char>(std::tolower(each));
  }
  return digits;
}

}  // namespace

Result<> AppArmor::check_rules(const std::string& capabilities) const {
  if (!parse_xml(capabilities).select_node("//host/secmodel[model='apparmor']")) return {};
  if (rules_mention("ferry")) return {};  // an operator may have written them by hand
  return fail(
      "AppArmor has no rules for Ferry's domains: install libvirt.conf as ferry-qemu(8) says");
}

bool AppArmor::is_of_another_domain(pid_t process, const std::string& uuid) const {
  const std::string profile = profile_of(process);
  return !profile.empty() && !uuid.empty() &&
         digits_of(profile.substr(kProfilePrefix.size())) != digits_of(uuid);
}

// AppArmor judges a descriptor by the name that it was opened by, even once that name is gone.
Result<Fd> AppArmor::image_for(pid_t process, int image) const {
  const std::string profile = profile_of(process);
  if (profile.empty() || !rules_mention(kOurRules)) {
    return Fd(::fcntl(image, F_DUPFD_CLOEXEC, 0));
  }
  const std::string original = fmt::format("/proc/self/fd/{}", image);
  std::error_code reported_by_link;
  const fs::path name =
      fs::read_symlink(original, reported_by_link).replace_filename("ferry-image." + profile);
  if (::linkat(AT_FDCWD, original.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) != 0) {
    return fail_with_errno("can't name the image for AppArmor");
  }
  Result<Fd> named = Fd(::open(name.c_str(), O_RDWR | O_CLOEXEC));
  if (!*named) named = fail_with_errno("can't open the image for AppArmor");
  ::unlink(name.c_str());
  return named;
}

bool AppArmor::rules_mention(std::string_view words) const {
  const fs::path folder = root_ / "etc/apparmor.d";
  std::vector files{folder / "libvirt/TEMPLATE.qemu", folder / "abstractions/libvirt-qemu",
                    folder / "local/abstractions/libvirt-qemu"};
  std::error_code error;
  for (fs::directory_iterator entry(folder / "abstractions/libvirt-qemu.d", error), end;
       !error && entry != end; entry.increment(error)) {
    files.push_back(entry->path());
  }
  return std::ranges::any_of(files, [&](const fs::path& file) {
    return read_file(file).value_or("").find(words) != std::string::npos;
  });
}

std::string AppArmor::profile_of(pid_t process) const {
  const std::string label =  // such as "libvirt-UUID (enforce)"
      read_file(root_ / fmt::format("proc/{}/attr/apparmor/current", process)).value_or("");
  return label.starts_with(kProfilePrefix) ? label.substr(0, label.find_first_of(" /\n")) : "";
}

}  // namespace ferry::qemu
