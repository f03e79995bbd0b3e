#include "programs/cli/setup/authorities.h"

#include <fmt/format.h>

#include "base/files.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;
using net::Certificate;

constexpr std::chrono::days kAuthorityLifetime(20 * 365);
constexpr const char* kOld = "authority-old";
constexpr const char* kCurrent = "authority";
constexpr const char* kNext = "authority-next";

Result<Certificate> open_authority(const fs::path& folder, const Certificate* issuer) {
  if (fs::exists(folder / "cert.pem")) return Certificate::load(folder);
  const net::Subject subject{
      .common_name = fmt::format("Ferry {} {}", folder.filename().string(), net::random_hex(4)),
      .is_authority = true,
      .lifetime = kAuthorityLifetime};
  const auto made = issuer != nullptr ? issuer->issue(subject) : Certificate::self_signed(subject);
  if (auto saved = save_certificate(folder, made); !saved) return fail(saved.error());
  // Sync it to disk, because an authority, unlike the other files, can't be made again.
  const auto synced = sync_to_disk({folder / "key.pem", folder / "cert.pem", folder});
  if (!synced) return fail(synced.error());
  return made;
}

Result<Authorities> open_generation(const fs::path& folder) {
  const auto root = open_authority(folder / "root", nullptr);
  if (!root) return fail(root.error());
  const auto control = open_authority(folder / "control", &*root);
  if (!control) return fail(control.error());
  const auto renewals = open_authority(folder / "renewals", &*root);
  if (!renewals) return fail(renewals.error());
  return Authorities{*root, *control, *renewals};
}

Result<> outcome_of(const std::error_code& error) {
  if (error) return fail("can't rearrange the authorities: " + error.message());
  return {};
}

}  // namespace

Result<Authorities> open_authorities(const fs::path& folder) {
  if (fs::exists(folder / "ca.pem") && !fs::exists(folder / kCurrent / "root/cert.pem")) {
    return fail(
        fmt::format("{} has a ca.pem, but not the authority/ that made it", folder.string()));
  }
  auto authorities = open_generation(folder / kCurrent);
  if (!authorities) return authorities;
  for (const char* name : {kOld, kCurrent, kNext}) {
    if (!fs::exists(folder / name)) continue;
    const auto generation = open_generation(folder / name);
    if (!generation) return generation;
    authorities->trusted_roots += generation->root.certificate_pem();
    authorities->trusted_controls += generation->control.certificate_pem();
  }
  const auto published =
      write_file(folder / "ca.pem", authorities->trusted_roots, Readers::kEveryone);
  if (!published) return fail(published.error());
  return authorities;
}

Result<> rotate_authorities(const fs::path& folder, RotationStep step) {
  const bool has_old = fs::exists(folder / kOld);
  const bool has_next = fs::exists(folder / kNext);
  std::error_code error;
  switch (step) {
    case RotationStep::kTrust: {
      if (has_old) return fail("the last rotation is unfinished: its step 'retire' comes first");
      const auto next = open_generation(folder / kNext);
      return next ? Result<>() : fail(next.error());
    }
    case RotationStep::kSwitch:
      if (!has_old && !has_next) return fail("the step 'trust' comes first");
      if (!has_old) fs::rename(folder / kCurrent, folder / kOld, error);
      if (has_next && !error) fs::rename(folder / kNext, folder / kCurrent, error);
      return outcome_of(error);
    case RotationStep::kRetire:
      if (has_next) return fail("the step 'switch' comes first");
      fs::remove_all(folder / kOld, error);
      return outcome_of(error);
  }
  return {};
}

Result<> save_certificate(const fs::path& folder, const Certificate& certificate,
                          const std::string& chain, const std::string& prefix) {
  const auto key =
      write_file(folder / (prefix + "key.pem"), certificate.key_pem(), Readers::kOwner);
  if (!key) return key;
  return write_file(folder / (prefix + "cert.pem"), certificate.certificate_pem() + chain,
                    Readers::kEveryone);
}

}  // namespace ferry::cli
