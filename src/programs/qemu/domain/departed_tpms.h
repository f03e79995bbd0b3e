#pragma once

#include <filesystem>
#include <string>

namespace ferry::qemu {

// A source must erase a TPM's state once its VM has arrived elsewhere. A keeper does that, but it
// may die. So the duty is also a file in the run folder, which no process's death takes:
//
//   guests/GUEST/tpm  ── the move completes ──▶  departed_tpms/DOMAIN
//
// The file holds the domain's UUID. Whoever erases the state removes it.
inline std::filesystem::path tpm_note_in(const std::filesystem::path& guests_folder) {
  return guests_folder / "tpm";
}

inline std::filesystem::path departed_tpms_in(const std::filesystem::path& run_dir) {
  return run_dir / "departed_tpms";
}

inline std::filesystem::path departed_tpm_of(const std::filesystem::path& guests_folder,
                                             const std::string& domain) {
  return departed_tpms_in(guests_folder.parent_path().parent_path()) / domain;
}

}  // namespace ferry::qemu
