#include "programs/qemu/links/pending_reboot.h"

#include <algorithm>
#include <filesystem>
#include <string_view>

#include "base/files.h"

namespace ferry::qemu {
namespace {

std::filesystem::path run_folder_of(std::string_view uri) {
  constexpr std::string_view kKey = "socket=";
  const size_t at = uri.find(kKey);
  if (at == std::string_view::npos) return "/run/libvirt";
  uri.remove_prefix(at + kKey.size());
  return std::filesystem::path(uri.substr(0, uri.find('&'))).parent_path();
}

}  // namespace

std::filesystem::path status_file_of(const std::string& uri, const std::string& domain) {
  return run_folder_of(uri) / "qemu" / (domain + ".xml");
}

std::optional<Duration> least_age_of_pending_reboot(const std::filesystem::path& status_file) {
  const Result<std::string> status = read_file(status_file);
  if (status && status->find("<fakereboot/>") == std::string::npos) return std::nullopt;
  std::error_code error;
  const auto written = std::filesystem::last_write_time(status_file, error);
  if (error) return Duration::zero();
  return std::max<Duration>(std::chrono::file_clock::now() - written, Duration::zero());
}

// libvirt writes the file just before it presses the button, but not for a second reboot.
Time end_of_wait_for_button(const std::filesystem::path& status_file, Duration ago, Time before) {
  constexpr Duration kTimeToPress = 5s;
  const std::optional<Duration> age = least_age_of_pending_reboot(status_file);
  const bool reboots =
      age && (read_file(status_file) || *age < ago + kTimeToPress || before == Time::max());
  return reboots ? Time::max() : now() + kTimeToPowerOff;
}

Result<> check_button(Time end_of_wait) {
  if (now() >= end_of_wait) return {};
  const std::string reason = "its power button was pressed, and it has yet to power off";
  return fail(end_of_wait == Time::max()
                  ? reason + " for `virsh reboot`: if it won't, use `virsh reset`"
                  : reason);
}

}  // namespace ferry::qemu
