#include "programs/agent/vm_processes.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <sstream>

#include "base/files.h"
#include "base/units.h"
#include "wire/census.h"
#include "wire/domain_names.h"
#include "wire/texts.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// All zeros if there is no such file.
struct stat status_of(const fs::path& path) {
  struct stat status{};
  ::stat(path.c_str(), &status);
  return status;
}

// Every hypervisor has, until it ends. The folder has a link for each thread, and two more.
bool has_several_threads(const fs::path& process) {
  return status_of(process / "task").st_nlink > 3;
}

// Unlike ns/net, anybody may look at this file.
ino_t network_of(const fs::path& process) { return status_of(process / "net/unix").st_ino; }

bool is_hypervisor(std::string_view program) {
  constexpr std::array<std::string_view, 7> kOthers{
      "qemu", "qemu-kvm", "kvm", "lkvm", "crosvm", "firecracker", "cloud-hypervisor"};
  return program.starts_with("qemu-system-") || std::ranges::count(kOthers, program) > 0;
}

std::string value_of(const std::string& arguments, const std::string& option) {
  const size_t at = arguments.find('\0' + option + '\0');
  return at == std::string::npos ? "" : &arguments[at + option.size() + 2];
}

std::string domain_in(const std::string& arguments) {
  return wire::name_in_census(wire::name_in_qemus_option(value_of(arguments, "-name")));
}

// Gives that many KiB as pages.
uint64_t sum_in_status(const fs::path& process, std::initializer_list<std::string_view> keys) {
  const Result<std::string> status = read_file(process / "status");
  uint64_t kib = 0;
  for (const std::string_view key : keys) {
    const size_t at = status ? status->find(key) : std::string::npos;
    if (at != std::string::npos) kib += std::strtoull(&(*status)[at + key.size()], nullptr, 10);
  }
  return kib * kKiB / kPageBytes;
}

// Such as 512, 1.5G or 4194304k. Zero unless it is a size that a VM can have.
uint64_t read_pages(const char* text, char default_unit) {
  constexpr std::string_view kUnits = "BKMGT";
  constexpr double kMostBytes = 0x1p46;
  char* unit = nullptr;
  const double number = std::strtod(text, &unit);
  size_t power = kUnits.find(static_cast<char>(std::toupper(static_cast<unsigned char>(*unit))));
  if (power == std::string::npos) power = kUnits.find(default_unit);
  const double bytes = std::ldexp(number, 10 * static_cast<int>(power));
  return bytes > 0 && bytes < kMostBytes ? static_cast<uint64_t>(bytes) / kPageBytes : 0;
}

// Of an option in the form `a=1,b=2`, or in JSON. Empty if it has none.
std::string property_of(std::string option, const std::string& key) {
  std::erase_if(option,
                [](char any) { return any == '"' || any == ' ' || any == '{' || any == '}'; });
  std::ranges::replace(option, ':', '=');
  const size_t at = ("," + option).find("," + key + "=");
  if (at == std::string::npos) return "";
  const size_t begin = at + key.size() + 1;
  return option.substr(begin, option.find(',', begin) - begin);
}

// Each of QEMU's options, without its dashes, and the word after it.
using Options = std::vector<std::pair<std::string, std::string>>;

// Adds each section of a file for `-readconfig` as the option that it stands for. False if that
// file can't be read, as when only root may.
bool add_configured(const fs::path& process, const fs::path& file, Options& options) {
  const fs::path path = process / (file.is_absolute() ? "root" : "cwd") / file.relative_path();
  const struct stat status = status_of(path);
  if (!S_ISREG(status.st_mode) || static_cast<uint64_t>(status.st_size) > kMiB) return false;
  const Result<std::string> text = read_file(path);
  if (!text) return false;
  options.emplace_back();
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines >> std::ws, line);) {
    std::erase(line, '\t');
    if (line.starts_with('[')) {
      const size_t end = std::min(line.find_first_of(" ]"), line.size());
      const std::string section = line.substr(1, end - 1);
      options.emplace_back(section == "memory" ? "m" : section,
                           "id=" + line.substr(end, line.find(']') - end));
    } else if (!line.starts_with('#')) {
      options.back().second += "," + line;
    }
  }
  return true;
}

// Nothing if a file of them can't be read.
std::optional<Options> options_of_qemu(const fs::path& process, const std::string& arguments) {
  Options options;
  std::istringstream words(arguments);
  for (std::string last, word; std::getline(words, word, '\0'); last = word) {
    if (!last.starts_with('-')) continue;
    const std::string name = last.substr(last.starts_with("--") ? 2 : 1);
    options.emplace_back(name == "M" ? "machine" : name, word);
    if (name == "readconfig" && !add_configured(process, word, options)) return std::nullopt;
  }
  return options;
}

// The last size wins. It leaves out the memory of devices, such as DIMMs.
uint64_t count_pages_of_qemu(const Options& options) {
  uint64_t pages = 128 * kMiB / kPageBytes;  // QEMU's default
  std::map<std::string, uint64_t> backends;
  std::vector<std::string> of_devices;
  for (const auto& [name, value] : options) {
    const std::string size = property_of(value, name == "machine" ? "memory.size" : "size");
    if (name == "object") backends[property_of(value, "id")] = read_pages(size.c_str(), 'B');
    if (name == "device") of_devices.push_back(property_of(value, "memdev"));
    if (name == "machine" && !size.empty()) pages = read_pages(size.c_str(), 'B');
    const bool starts_with_size = value.find('=') >= value.find(',');
    if (name == "m" && (starts_with_size || !size.empty())) {
      pages = read_pages((size.empty() ? value : size).c_str(), 'M');
    }
  }
  uint64_t in_backends = 0;
  for (const auto& [id, its_pages] : backends) {
    in_backends += its_pages;
    if (std::ranges::count(of_devices, id) > 0) pages += its_pages;
  }
  return std::max(pages, in_backends);
}

// For any other VM, all the private memory that its process has mapped stands for its RAM. A QEMU
// whose size is hidden from us may share its RAM, so all of its memory counts.
uint64_t count_pages(const fs::path& process, const std::string& program,
                     const std::string& arguments) {
  const bool is_qemu = program.starts_with("qemu") || program == "kvm";
  const std::optional<Options> options = is_qemu ? options_of_qemu(process, arguments) : Options();
  if (!options) return sum_in_status(process, {"\nVmSize:"});
  const uint64_t pages = is_qemu ? count_pages_of_qemu(*options) : 0;
  return pages > 0 ? pages : sum_in_status(process, {"\nVmData:"});
}

uint64_t count_taken_pages(const fs::path& process) {
  return sum_in_status(process, {"\nRssAnon:", "\nRssShmem:", "\nHugetlbPages:"});
}

// Each VM holds the module, even if its program is unknown to us or hidden from us.
bool is_kvm_in_use(const fs::path& root) {
  return std::ranges::any_of(std::array{"kvm_intel", "kvm_amd"}, [&](const char* module) {
    const Result<std::string> users = read_file(root / "sys/module" / module / "refcnt");
    return users && std::atoi(users->c_str()) > 0;
  });
}

}  // namespace

VmProcesses VmProcesses::find(const fs::path& root, bool only_own_network) {
  VmProcesses all;
  const ino_t own_network = network_of(root / "proc/self");
  std::error_code error;
  for (fs::directory_iterator entry(root / "proc", error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path& process = entry->path();
    if (std::atoi(process.filename().c_str()) == 0 || !has_several_threads(process)) continue;
    if (only_own_network && network_of(process) != own_network) continue;
    const Result<std::string> arguments = read_file(process / "cmdline");
    if (!arguments) {
      if (has_several_threads(process)) all.doubt_ = arguments.error();
      continue;
    }
    const std::string program = fs::path(arguments->substr(0, arguments->find('\0'))).filename();
    // libvirt starts a QEMU without a machine to ask what it can do.
    if (!is_hypervisor(program) || value_of(*arguments, "-machine").starts_with("none")) continue;
    const bool has_image = arguments->find("chardev=ferry,") != std::string::npos;
    all.found_.push_back({process, program, domain_in(*arguments),
                          has_image ? 0 : count_pages(process, program, *arguments),
                          count_taken_pages(process)});
  }
  if (error) all.doubt_ = "can't list the host's processes: " + error.message();
  if (all.found_.empty() && !only_own_network && is_kvm_in_use(root)) {
    all.doubt_ = "some program uses KVM: see `fuser -v /dev/kvm`";
  }
  return all;
}

uint64_t VmProcesses::count_untouched_pages(const wire::Census& census) const {
  uint64_t pages = 0;
  for (const wire::Census::Domain& domain : census.domains()) {
    const auto process = std::ranges::find(found_, domain.name(), &Found::domain);
    if (domain.under_ferry() || process == found_.end()) continue;
    pages += domain.pages() - std::min(domain.pages(), process->taken_pages);
  }
  for (const Found& process : found_) {
    if (std::ranges::count(census.domains(), process.domain, &wire::Census::Domain::name) > 0)
      continue;
    pages += process.pages - std::min(process.pages, process.taken_pages);
  }
  return pages;
}

void VmProcesses::add_to(wire::Census& census, std::set<std::string> guests) const {
  if (!census.doubt().empty()) return;  // any of them may be libvirt's
  census.set_doubt(wire::plain_text(doubt_));
  for (const wire::Census::Domain& domain : census.domains()) guests.insert(domain.name());
  for (const auto& [folder, program, domain, pages, taken_pages] : found_) {
    if (guests.contains(domain) || !has_several_threads(folder)) continue;
    if (census.domains_size() == wire::kMostDomains) {
      return census.set_doubt("the host has more VMs than can be listed");
    }
    wire::Census::Domain& entry = *census.add_domains();
    entry.set_pages(pages);
    // No guest can have such a name.
    entry.set_name(
        wire::name_in_census(fmt::format("{}[{}]", program, folder.filename().string())));
  }
}

}  // namespace ferry::agent
