#include "programs/qemu/checks/qualification.h"

#include <fmt/format.h>

#include <sstream>

#include "base/files.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

std::string trimmed(const std::string& text) {
  constexpr const char* kSpace = " \t\r\n";
  const size_t first = text.find_first_not_of(kSpace);
  if (first == std::string::npos) return "";
  return text.substr(first, text.find_last_not_of(kSpace) - first + 1);
}

std::string word_in(const fs::path& file) { return trimmed(read_file(file).value_or("")); }

// Of the first processor.
std::string field_of(const std::string& cpuinfo, std::string_view name) {
  std::istringstream lines(cpuinfo);
  for (std::string line; std::getline(lines, line);) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos && trimmed(line.substr(0, colon)) == name) {
      return trimmed(line.substr(colon + 1));
    }
  }
  return "";
}

}  // namespace

std::string describe_platform(const fs::path& root) {
  const std::string cpu = read_file(root / "proc/cpuinfo").value_or("");
  // An emulator gives itself the name of a real processor, and proves nothing about that one. It
  // leaves no clock of its own to the kernel, which tells it from a hypervisor.
  const bool is_vm = (field_of(cpu, "flags") + " ").find(" hypervisor ") != std::string::npos;
  const bool has_kvm_clock =
      word_in(root / "sys/devices/system/clocksource/clocksource0/available_clocksource")
          .find("kvm-clock") != std::string::npos;
  const std::string machine =
      is_vm ? fmt::format("in a VM of '{}'{}", word_in(root / "sys/class/dmi/id/sys_vendor"),
                          has_kvm_clock ? " under KVM" : "")
            : "bare metal";
  const bool has_nested_paging = word_in(root / "sys/module/kvm_intel/parameters/ept") == "Y" ||
                                 word_in(root / "sys/module/kvm_amd/parameters/npt") == "Y";
  return fmt::format("{} family {} model {}; {}; {} paging; Linux {} {}",
                     field_of(cpu, "vendor_id"), field_of(cpu, "cpu family"),
                     field_of(cpu, "model"), machine, has_nested_paging ? "nested" : "shadow",
                     word_in(root / "proc/sys/kernel/osrelease"),
                     word_in(root / "proc/sys/kernel/version"));
}

bool is_qualified(const fs::path& list, const fs::path& root) {
  std::istringstream lines(read_file(list).value_or(""));
  const std::string platform = describe_platform(root);
  for (std::string line; std::getline(lines, line);) {
    if (trimmed(line) == platform) return true;
  }
  return false;
}

}  // namespace ferry::qemu
