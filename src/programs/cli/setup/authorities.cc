#include "programs/cli/setup/authorities.h"

#include <fmt/format.h>

#include "base/files.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;
using net::Certificate;

constexpr std::chrono::days kAuthorityLifetime(20 * 365);
constexpr const char* kRetired = "authority-retired";
constexpr const char* kOld = "authority-old";
constexpr const char* kCurrent = "authority";
constexpr const char* kNext = "authority-next";
const std::string kHostAuthority = "host-authority.pem";

Certificate open_authority(const fs::path& folder, const Certificate* issuer) {
  if (fs::exists(folder / "cert.pem")) return must(Certificate::load(folder));
  const net::Subject subject{
      .common_name = fmt::format("Ferry {} {}", folder.filename().string(), net::random_hex(4)),
      .is_authority = true,
      .lifetime = kAuthorityLifetime};
  const auto made = issuer != nullptr ? issuer->issue(subject) : Certificate::self_signed(subject);
  save_certificate(folder, made);
  return made;
}

Authorities open_generation(const fs::path& folder) {
  const Certificate root = open_authority(folder / "root", nullptr);
  return {root, open_authority(folder / "control", &root),
          open_authority(folder / "renewals", &root)};
}

// The second of a switch's two renames, if only the first has been made.
void finish_switch(const fs::path& folder) {
  if (fs::exists(folder / kCurrent) || !fs::exists(folder / kOld)) return;
  if (fs::exists(folder / kNext)) must(rename_durably(folder / kNext, folder / kCurrent));
}

}  // namespace

Authorities open_authorities(const fs::path& folder) {
  finish_switch(folder);
  if (fs::exists(folder / "ca.pem") && !fs::exists(folder / kCurrent / "root/cert.pem")) {
    throw CommandError{Exit::kFailed,
                       folder.string() + " has a ca.pem, but not the authority/ that made it"};
  }
  Authorities authorities = open_generation(folder / kCurrent);
  if (fs::exists(folder / kHostAuthority)) {
    const auto own = Certificate::read_all(folder / kHostAuthority);
    if (own.empty()) throw CommandError{Exit::kFailed, kHostAuthority + " holds no certificate"};
    for (const Certificate& root : own) authorities.trusted_roots += root.certificate_pem();
    authorities.signs_hosts = false;
  }
  for (const char* name : {kOld, kCurrent, kNext}) {
    if (!fs::exists(folder / name)) continue;
    const Authorities generation = open_generation(folder / name);
    authorities.trusted_roots += generation.root.certificate_pem();
    authorities.trusted_controls += generation.control.certificate_pem();
  }
  authorities.is_rotating = fs::exists(folder / kOld) || fs::exists(folder / kNext);
  must(write_file_durably(folder / "ca.pem", authorities.trusted_roots, Readers::kEveryone));
  return authorities;
}

Authorities newest_authorities(const fs::path& folder) {
  if (fs::exists(folder / kNext)) return open_generation(folder / kNext);
  return open_authorities(folder);
}

void check_order(const fs::path& folder, RotationStep step) {
  const bool has_old = fs::exists(folder / kOld);
  const bool has_next = fs::exists(folder / kNext);
  const char* missed = nullptr;
  if (step == RotationStep::kTrust && has_old) missed = "the last rotation's step 'retire'";
  if (step == RotationStep::kSwitch && !has_old && !has_next) missed = "the step 'trust'";
  if (step == RotationStep::kRetire && has_next) missed = "the step 'switch'";
  if (missed != nullptr) throw CommandError{Exit::kFailed, fmt::format("{} comes first", missed)};
}

void rotate_authorities(const fs::path& folder, RotationStep step) {
  check_order(folder, step);
  switch (step) {
    case RotationStep::kTrust:
      open_generation(folder / kNext);
      break;
    case RotationStep::kSwitch:
      if (!fs::exists(folder / kOld)) must(rename_durably(folder / kCurrent, folder / kOld));
      finish_switch(folder);
      break;
    case RotationStep::kRetire:
      // In one step, since half of an authority could not be opened.
      fs::remove_all(folder / kRetired);
      if (fs::exists(folder / kOld)) must(rename_durably(folder / kOld, folder / kRetired));
      fs::remove_all(folder / kRetired);
      must(sync_to_disk({folder}));
      break;
  }
}

void save_certificate(const fs::path& folder, const Certificate& certificate,
                      const std::string& prefix) {
  must(write_file_durably(folder / (prefix + "key.pem"), certificate.key_pem(), Readers::kOwner));
  must(write_file_durably(folder / (prefix + "cert.pem"), certificate.certificate_pem(),
                          Readers::kEveryone));
}

}  // namespace ferry::cli
