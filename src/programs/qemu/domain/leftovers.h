#pragma once

#include <filesystem>
#include <string>

#include "programs/qemu/links/keeper.h"

namespace ferry::qemu {

// Only libvirt may touch a TPM's state. This does nothing while it has a domain with that UUID.
void erase_tpm(const HostSettings& host, const std::string& uuid);
// Completes an erase_tpm() that was killed halfway, which has left that UUID taken.
Result<> finish_erasing_tpm(virConnect* connection, const std::string& uuid);
// Does what a file of departed_tpms.h asks for, if it is there. The caller must have the turn.
void erase_departed_tpm(const HostSettings& host, const std::filesystem::path& note);
// The same for each whose keeper has gone.
void erase_departed_tpms(const HostSettings& host, const std::filesystem::path& run_dir);

// What a destination's copy leaves behind, if it ends before libvirt has been given its definition.
struct Leftovers {
  static constexpr const char* kKeepersCommand = "keep-arrival";

  std::string domain;
  unsigned id = 0;  // libvirt's
  std::string uuid;
  bool has_tpm = false;
  std::filesystem::path definition;  // its file, unless the domain is transient
  bool has_autostart = false;
  std::filesystem::path late_definition;  // a file for one that was given to the waiting copy

  // Before a copy starts: waits for the last one's keeper, which must not act on the new one.
  static Result<Fd> take_turn(const std::string& domain);
  // The keeper has the turn from then on.
  Result<> entrust_to(Keeper& keeper, const Fd& turn, const HostSettings& host) const;

  // For the keeper. If the VM has gone back, nothing of it stays here. If it has ended here, it is
  // left defined.
  void declare_options(CLI::App& app);
  void settle(const HostSettings& host) const;
};

}  // namespace ferry::qemu
