#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "base/units.h"

// `virsh reboot` presses the power button as `virsh shutdown` does, and notes in the domain's
// status file that libvirt owes the VM a reset. A move would lose that, and no call tells of it.
// Only root can read the file, but anybody can see when it was last written.
namespace ferry::qemu {

// As long as libvirt-guests gives a guest to shut down. A guest may also ignore its power button.
constexpr Duration kTimeToPowerOff = 5min;

std::filesystem::path status_file_of(const std::string& uri, const std::string& domain);

// Gives nothing if the file shows that no reset is owed.
std::optional<Duration> least_age_of_pending_reboot(const std::filesystem::path& status_file);

// Until when a VM must stay whose button was pressed that long ago, and which had to stay until
// `before`. For a reboot there is no limit. A reset ends the wait.
Time end_of_wait_for_button(const std::filesystem::path& status_file, Duration ago, Time before);
// Fails, with the reason, until then.
Result<> check_button(Time end_of_wait);

}  // namespace ferry::qemu
