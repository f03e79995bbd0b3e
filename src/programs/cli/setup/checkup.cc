#include "programs/cli/setup/checkup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/userfaultfd.h>
#include <mntent.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/fd.h"
#include "base/files.h"
#include "core/transport/path.h"
#include "io/net/certificates.h"
#include "programs/cli/child.h"
#include "programs/cli/text/format.h"
#include "wire/dirty_log.h"
#include "wire/frame.h"

namespace ferry::cli {
namespace {

constexpr rlim_t kEnoughOpenFiles = 16384;
constexpr rlim_t kEnoughTasks = 4096;
constexpr std::chrono::days kRenewalNotice(30);
constexpr Duration kTimeToRestart = 3s;
constexpr Duration kTimeBetweenLooks = 200ms;
// A host's first probe waits while libvirt tries the emulator out, which is slow on a busy host.
constexpr int64_t kLooksAtAProbe = 3min / kTimeBetweenLooks;
constexpr double kTolerableSkewSeconds = 5;

// The options of the file system mounted last on the longest prefix of `folder`.
std::string mount_options(const std::filesystem::path& folder) {
  const std::string path = std::filesystem::canonical(folder).string() + "/";
  std::string options;
  size_t longest = 0;
  FILE* mounts = ::setmntent("/proc/self/mounts", "r");
  while (const mntent* mount = mounts != nullptr ? ::getmntent(mounts) : nullptr) {
    const std::string point = (std::filesystem::path(mount->mnt_dir) / "").string();
    if (!path.starts_with(point) || point.size() < longest) continue;
    longest = point.size();
    options = mount->mnt_opts;
  }
  if (mounts != nullptr) ::endmntent(mounts);
  return options;
}

Finding check_limit(const std::string& check, int resource, rlim_t enough, const char* setting) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  const std::string most =
      limit.rlim_max == RLIM_INFINITY ? "no limit" : fmt::format("up to {}", limit.rlim_max);
  if (limit.rlim_max >= enough) return {Finding::kOk, check, most};
  return {Finding::kWarning, check,
          fmt::format("{}; a busy host wants {}: raise {}", most, enough, setting)};
}

// Null if no agent answers on that socket.
Json report_of_agent(const std::filesystem::path& socket_path) {
  constexpr timeval kPatience{.tv_sec = 10};
  constexpr std::string_view kNoOrders = "{}\n";
  const Fd link(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int way : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(link.get(), SOL_SOCKET, way, &kPatience, sizeof kPatience);
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.string().copy(address.sun_path, sizeof address.sun_path - 1);
  if (::connect(link.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::send(link.get(), kNoOrders.data(), kNoOrders.size(), MSG_NOSIGNAL) < 0) {
    return nullptr;
  }
  std::string line;
  for (std::array<char, 4096> part{}; !line.ends_with('\n');) {
    const ssize_t count = ::read(link.get(), part.data(), part.size());
    if (count <= 0) return nullptr;
    line.append(part.data(), count);
  }
  return parse_json(line).value_or(nullptr);
}

// What the running agent has found, once it has looked. Nothing if none answers.
std::optional<Result<Json>> hypervisor_of_agent(const ConfigFile& agent) {
  const std::filesystem::path run_dir =
      agent.text("run-dir").empty() ? "/run/ferry" : agent.text("run-dir");
  if (::access(run_dir.c_str(), X_OK) != 0) return std::nullopt;
  const Time start = now();
  for (int64_t looks = 0;; ++looks, std::this_thread::sleep_for(kTimeBetweenLooks)) {
    const Json report = report_of_agent(run_dir / "agent.sock");
    if (report.is_null() && now() < start + kTimeToRestart) continue;
    if (report.is_null()) return std::nullopt;
    const Json& found = field(report, "hypervisor");
    if (found.is_null()) return Result<Json>(fail("the agent runs without vm-folders: restart it"));
    if (!flag(found, "probing") || looks >= kLooksAtAProbe) return Result<Json>(found);
  }
}

Result<Json> hypervisor_by_our_rights(const ConfigFile& agent) {
  std::vector<std::string> arguments{"describe-host"};
  for (const char* key : {"vm-folders", "vm-bridges", "vm-risks", "libvirt", "hybrid-under-kvm"}) {
    for (const auto& value : agent.list(key)) {
      arguments.push_back(fmt::format("--{}={}", key, value));
    }
  }
  const Result<std::string> said = ask_ferry_qemu(arguments);
  return said ? parse_json(*said) : fail(said.error());
}

}  // namespace

Finding check_userfaultfd() {
  const Fd faults(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  if (!faults) {
    return {Finding::kFailed, "userfaultfd",
            fmt::format("{}; it takes Linux 5.14, and a seccomp profile that allows it",
                        std::strerror(errno))};
  }
  uffdio_api wanted{.api = UFFD_API,
                    .features = UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_MINOR_SHMEM};
  if (::ioctl(faults.get(), UFFDIO_API, &wanted) != 0) {
    return {Finding::kFailed, "userfaultfd",
            "no minor faults on shared memory; it takes Linux 5.14"};
  }
  return {Finding::kOk, "userfaultfd", "missing and minor faults on shared memory"};
}

Finding check_huge_pages(const std::string& huge_dir) {
  const std::string check = "huge pages";
  const auto policy = read_file("/sys/kernel/mm/transparent_hugepage/shmem_enabled");
  if (!policy || policy->find("[deny]") != std::string::npos) {
    return {Finding::kWarning, check,
            "this kernel gives none to a tmpfs, so pages install more slowly"};
  }
  if (huge_dir.empty()) {
    return {Finding::kOk, check, "available, but used only by an agent that is given a huge-dir"};
  }
  if (::access(huge_dir.c_str(), W_OK) != 0) {
    return {Finding::kFailed, check, fail_with_errno("can't write in " + huge_dir).value()};
  }
  if (mount_options(huge_dir).find("huge=always") == std::string::npos) {
    return {Finding::kFailed, check, huge_dir + " is not a tmpfs mounted with huge=always"};
  }
  return {Finding::kOk, check, "in " + huge_dir};
}

Finding check_real_vms(const ConfigFile& agent) {
  const std::string check = "real VMs";
  // Its unit gives an agent other rights than ours, so its own findings are the ones that count.
  const std::optional<Result<Json>> agents = hypervisor_of_agent(agent);
  const Result<Json> host = agents ? *agents : hypervisor_by_our_rights(agent);
  if (!host) return {Finding::kFailed, check, host.error()};
  if (std::string why = text(*host, "unavailable"); !why.empty()) {
    // This is the first thing that ferry-qemu checks.
    if (!Fd(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC)) && errno != ENOENT && !agents) {
      why += ", as with 'setfacl -m u:USER:rw DEVICE'";
    }
    if (!agents) why += " (no agent answers, so this was tried with your own rights)";
    return {Finding::kFailed, check, why};
  }
  for (const std::string& folder : agent.list("vm-folders")) {
    if (::access(folder.c_str(), X_OK) == 0) continue;
    return {Finding::kFailed, check, fail_with_errno("can't use " + folder).value()};
  }
  const auto detail = fmt::format("QEMU {} under {}", text(*host, "qemu_version"),
                                  flag(*host, "kvm") ? "KVM" : "TCG");
  for (const std::string& bridge : agent.list("vm-bridges")) {
    if (::if_nametoindex(bridge.c_str()) != 0) continue;
    return {Finding::kWarning, check, detail + ", but a bridge in vm-bridges does not exist"};
  }
  const bool has_log = std::ranges::count(texts(*host, "offers"), wire::kDirtyLog) > 0;
  if (const std::string why = text(*host, "no_hybrid"); !why.empty() && !has_log) {
    return {Finding::kWarning, check, detail + ", in post-copy only: " + why};
  }
  if (!flag(*host, "kvm")) {
    return {Finding::kWarning, check, detail + ", which is slow; KVM needs VT-x or AMD-V"};
  }
  return {Finding::kOk, check, detail};
}

Finding check_open_files() {
  return check_limit("open files", RLIMIT_NOFILE, kEnoughOpenFiles, "LimitNOFILE");
}

Finding check_tasks() { return check_limit("threads", RLIMIT_NPROC, kEnoughTasks, "LimitNPROC"); }

Finding check_memory(const std::string& promised_mib) {
  const double promised = std::strtod(promised_mib.c_str(), nullptr) * kMiB;
  const double fitted = static_cast<double>(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE);
  const auto detail = fmt::format("{} for guests, of {}", bytes_text(promised), bytes_text(fitted));
  if (promised < fitted) return {Finding::kOk, "memory", detail};
  return {Finding::kFailed, "memory", detail + "; lower memory-mib"};
}

Finding check_certificate(const std::filesystem::path& tls_dir) {
  const std::string check = "certificate";
  const auto certificate = net::Certificate::load(tls_dir);
  if (!certificate) return {Finding::kFailed, check, certificate.error()};
  if (const auto trusted = net::verify_chain(tls_dir); !trusted) {
    return {Finding::kFailed, check, fmt::format("{}: {}", tls_dir.string(), trusted.error())};
  }
  const Duration left = certificate->validity().until - unix_time();
  const auto detail = fmt::format("{}: good for {}", tls_dir.string(), counted(left / 24h, "day"));
  if (left < kRenewalNotice) {
    return {Finding::kWarning, check, detail + "; renew it as security.md says"};
  }
  using std::filesystem::perms;
  if ((std::filesystem::status(tls_dir / "key.pem").permissions() & perms::others_read) !=
      perms::none) {
    return {Finding::kWarning, check, detail + ", but anyone can read key.pem"};
  }
  return {Finding::kOk, check, detail};
}

Finding check_agent_port(const std::string& address, const std::filesystem::path& tls_dir) {
  const auto met = shake_hands(address, tls_dir);
  return {met ? Finding::kOk : Finding::kFailed, "controller",
          address + ": " + (met ? "answers, with a certificate of our authority" : met.error())};
}

Finding check_peer(const std::string& name, const std::string& address,
                   const std::filesystem::path& tls_dir) {
  const auto finding = [&](Finding::Verdict verdict, const std::string& detail) {
    return Finding{verdict, "peer",
                   fmt::format("{}: {}", name == address ? name : name + " at " + address, detail)};
  };
  for (const bool padded : {false, true}) {
    const size_t padding = padded ? transport::kMostPaddingBytes : 0;
    wire::LaneMessage message;
    message.mutable_ping()->set_answer_padding(padding);
    message.mutable_ping()->mutable_padding()->resize(padding);
    const auto answered =
        shake_hands(address, tls_dir, wire::encode_frame_head(Epoch(0), message, 0),
                    wire::kFrameHeaderBytes + padding);
    if (!answered) {
      return finding(Finding::kFailed, answered.error() + "; check the firewall, and the MTU");
    }
    if (*answered) continue;
    return finding(
        Finding::kFailed,
        padded ? "small packets cross and full-sized ones vanish; check the MTU along the path"
               : "it does not accept our certificate, or is not an agent of this version");
  }
  return finding(Finding::kOk, "its lane port answers, and full-sized packets cross both ways");
}

Finding check_api(const Api& api, const std::string& url) {
  const auto finding = [&](Finding::Verdict verdict, const std::string& detail) {
    return Finding{verdict, "API", url + ": " + detail};
  };
  const auto response = api.send_to(url, {.url = "/v1/status", .silence_limit = 5s});
  if (!response) return finding(Finding::kFailed, response.error());
  const Json status = parse_json(response->body).value_or(nullptr);
  if (response->status != 200) {
    return finding(Finding::kFailed, fmt::format("{} {}", response->status, text(status, "error")));
  }
  if (!flag(status, "store_reachable")) {
    return finding(Finding::kFailed, "it can't reach the store");
  }
  if (const double skew = std::abs(number(status, "time") - unix_seconds());
      skew > kTolerableSkewSeconds) {
    return finding(Finding::kWarning,
                   "its clock is " + duration_text(skew) + " off ours, so logs will mislead");
  }
  return finding(Finding::kOk,
                 text(status, "controller") + " takes our token as " + text(status, "role"));
}

}  // namespace ferry::cli
