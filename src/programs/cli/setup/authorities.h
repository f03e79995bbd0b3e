#pragma once

#include <filesystem>
#include <string>

#include "io/net/certificates.h"
#include "programs/cli/exit.h"

// These throw CommandError.
namespace ferry::cli {

// The authorities in a fleet's folder.
struct Authorities {
  net::Certificate root;  // signs the other two, and hosts
  // Signs controllers and store members. It is all that etcd trusts, since etcd admits every
  // certificate that its authority signed.
  net::Certificate control;
  net::Certificate renewals;  // the one that controllers hold, to renew hosts' certificates

  // What members trust, the oldest first. During a rotation each has two certificates.
  std::string trusted_roots;
  std::string trusted_controls;
  bool signs_hosts = true;  // false if the fleet's own authority does
  bool is_rotating = false;
};

// Loads the authorities, or creates them if the folder has never had any.
Authorities open_authorities(const std::filesystem::path& folder);

// Those that a rotation is bringing in, or else the present ones.
Authorities newest_authorities(const std::filesystem::path& folder);

// Each step may be repeated, and none skipped. docs/security.md says what each is for.
enum class RotationStep { kTrust, kSwitch, kRetire };
void check_order(const std::filesystem::path& folder, RotationStep step);
void rotate_authorities(const std::filesystem::path& folder, RotationStep step);

// The certificate goes last, so a folder that has one is complete.
void save_certificate(const std::filesystem::path& folder, const net::Certificate& certificate,
                      const std::string& prefix = "");

}  // namespace ferry::cli
