#pragma once

#include <filesystem>
#include <string>

#include "programs/qemu/links/host_settings.h"
#include "wire/census.pb.h"

// A power cut takes the duty of departed_tpms.h, and all that a source knew of how its move ended.
// If the VM was lost, its TPM's state is the only one. So the source only notes, on its disk, whose
// state it has. Its census lists the note, and the leader says when that state may be erased.
namespace ferry::qemu::left_tpms {

// Before a handover. The note lasts once libvirt's folder of definitions has been synced.
void note(const HostSettings& host, const std::string& domain, const std::string& uuid,
          const std::filesystem::path& guests_folder);
// For a VM that is this host's to run.
void forget(const HostSettings& host, const std::string& domain);
// Adds those whose UUID is none of the census's identities. It removes a note whose state is gone.
void add_to(wire::Census& census, const HostSettings& host);

}  // namespace ferry::qemu::left_tpms
