#pragma once

// libvirt confines each QEMU by a profile of its own. deploy/libvirt/apparmor-rules adds to those.

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::qemu {

class AppArmor {
 public:
  explicit AppArmor(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // Fails if libvirt, by its capabilities, confines its domains, and no rule allows Ferry's.
  Result<> check_rules(const std::string& capabilities) const;

  // Whether that process has the profile of a domain with another UUID. False if `uuid` is empty.
  bool is_of_another_domain(pid_t process, const std::string& uuid) const;

  // The image, open under a name that only this process's profile allows. No name is left behind.
  Result<Fd> image_for(pid_t process, int image) const;

 private:
  bool rules_mention(std::string_view words) const;
  // Empty unless it is one of libvirt's.
  std::string profile_of(pid_t process) const;

  std::filesystem::path root_;
};

}  // namespace ferry::qemu
