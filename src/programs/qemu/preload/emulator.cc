// ferry-emulator, the <emulator> of each of Ferry's domains. libvirt runs it with QEMU's arguments.
// It gets the image from the ferry-qemu that waits for that domain, and then becomes QEMU.
//
// If none waits, it refuses. This upholds promise 1 against libvirt: no `virsh start`, `restore` or
// `migrate`, and no autostart, can run a copy of the VM that no agent knows of. Only a revert may
// go on without an image: see own_ram.h.

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <pwd.h>

#include <charconv>
#include <csignal>
#include <filesystem>

#include "programs/qemu/checks/backends.h"
#include "programs/qemu/links/rendezvous.h"
#include "programs/qemu/messages.pb.h"
#include "programs/qemu/preload/preload.h"
#include "programs/qemu/preload/preload_ram.h"
#include "wire/domain_names.h"
#include "wire/packet.h"

namespace ferry::qemu {
namespace {

using Arguments = std::vector<std::string>;

constexpr const char* kAgentUser = "ferry-agent";

// Empty when libvirt only asks what QEMU can do.
std::string domain_in(const Arguments& arguments) {
  const auto option = std::ranges::find(arguments, "-name");
  return arguments.end() - option < 2 ? "" : wire::name_in_qemus_option(option[1]);
}

auto refuse(const std::string& domain) {
  return fail(
      fmt::format("{0} is Ferry's domain, and may be running on another host. If it is not, run "
                  "'ferry vm enrol {0}' first, or change its <emulator> to take it from Ferry",
                  domain));
}

Result<Fd> find_ferry_qemu(const std::string& domain, const char* suffix = "") {
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET, 0));
  const sockaddr_un address = rendezvous_for(domain + suffix);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    const uid_t user = peer_of(socket.get()).uid;
    const passwd* agent = ::getpwnam(kAgentUser);  // NOLINT(concurrency-mt-unsafe): one thread
    if (user == 0 || (agent != nullptr && user == agent->pw_uid)) return socket;
  }
  return refuse(domain);
}

// The library is beside this program in a build, and in ../lib/ferry once installed.
Result<int> open_library() {
  std::error_code ignored;
  const auto programs = std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path();
  for (const std::filesystem::path& folder : {programs, programs / "../lib/ferry"}) {
    if (const int fd = ::open((folder / "libferry-qemu.so").c_str(), O_RDONLY); fd >= 0) return fd;
  }
  return fail("libferry-qemu.so is not installed");
}

// QEMU is not the child of ferry-qemu, so no parent-death signal can tie the two. Instead the
// kernel kills it, even while it is frozen, when the other end of this pipe closes.
bool die_with(int lifeline) {
  char nothing = 0;
  return ::fcntl(lifeline, F_SETOWN, ::getpid()) == 0 &&
         ::fcntl(lifeline, F_SETSIG, SIGKILL) == 0 &&
         ::fcntl(lifeline, F_SETFL, O_ASYNC | O_NONBLOCK) == 0 && ::read(lifeline, &nothing, 1) < 0;
}

Result<> equip(const std::string& domain, Arguments& arguments) {
  static const Result<int> library = open_library();
  if (!library) return fail(library.error());
  const Result<Fd> socket = find_ferry_qemu(domain);
  if (!socket) return fail(socket.error());
  Equipment equipment;
  std::vector<Fd> received;
  if (wire::receive_packet(socket->get(), equipment, &received) != wire::Transfer::kDone ||
      received.size() <= Equipment::ERRORS) {
    return equipment.refusal().empty() ? refuse(domain) : fail(equipment.refusal());
  }
  if (received.size() > Equipment::FAULT_DEVICE &&
      equipment.arrival_version() != preload::kArrivalVersion) {
    return fail(preload::kReplacedInArrival);
  }
  // Unlike the originals, the copies outlast exec.
  const auto kept = [&](size_t which) {
    return which < received.size() ? ::dup(received[which].get()) : -1;
  };
  const int image = kept(Equipment::IMAGE);
  Arguments on_image = arguments;
  const Result<std::string> parts = replace_backends(on_image, image, equipment);
  if (!parts) {
    ::close(image);
    return fail(parts.error());
  }
  arguments = std::move(on_image);
  if (!die_with(kept(Equipment::LIFELINE))) return fail("ferry-qemu has ended");

  const std::string monitor = fmt::format("socket,id=ferry,fd={}", kept(Equipment::MONITOR));
  arguments.insert(arguments.end(), {"-chardev", monitor, "-mon", "chardev=ferry,mode=control"});
  const int fault_device = kept(Equipment::FAULT_DEVICE);
  if (fault_device >= 0) arguments.insert(arguments.end(), {"-incoming", "defer"});
  const std::string fds =
      fmt::format("{} {} {} {} {:d}", ::dup(socket->get()), image, kept(Equipment::ERRORS),
                  fault_device, equipment.fakes_first_cont());
  // NOLINTBEGIN(concurrency-mt-unsafe): there is one thread
  ::setenv(preload::kDescriptorsVariable, fds.c_str(), 1);
  ::setenv(preload::kPartsVariable, parts->c_str(), 1);
  ::setenv("LD_PRELOAD", fmt::format("/proc/self/fd/{}", *library).c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
  return {};
}

// For a restore, the agent sees the domain in its census and asks its leader. If that knows that
// the VM has not been started since, it makes a guest here, whose ferry-qemu then waits for us.
Result<> equip_with_patience(const std::string& domain, Arguments& arguments) {
  constexpr int kTries = 200;
  constexpr int kPauseMs = 100;
  const std::string sign = "/run/libvirt/qemu/" + domain + kRestoringExtension;
  for (int tries = 1;; ++tries) {
    Result<> equipped = equip(domain, arguments);
    if (equipped || equipped.error() != refuse(domain).value() || tries == kTries ||
        ::access(sign.c_str(), F_OK) != 0) {
      return equipped;
    }
    ::poll(nullptr, 0, kPauseMs);
  }
}

bool may_use_own_ram(const std::string& domain) {
  const Result<Fd> keeper = find_ferry_qemu(domain, kOwnRamSuffix);
  char word = kAsksForOwnRam;
  return keeper && ::send(keeper->get(), &word, 1, MSG_NOSIGNAL) == 1 &&
         ::recv(keeper->get(), &word, 1, 0) == 1;
}

std::string become_qemu(const Arguments& libvirts) {
  Arguments arguments = libvirts;
  if (const std::string domain = domain_in(arguments); !domain.empty()) {
    if (const Result<> equipped = equip_with_patience(domain, arguments); !equipped) {
      if (arguments != libvirts || !may_use_own_ram(domain)) return equipped.error();
    }
  }
  arguments[0] = kStockEmulator;
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  ::execv(kStockEmulator, pointers.data());
  return fail_with_errno(fmt::format("can't run {}", kStockEmulator)).value();
}

// libvirt quotes the emulator's last words only if it has had the monitor and lost it. So a refusal
// greets libvirt as QEMU would, and hangs up at its first command.
void await_libvirt(const Arguments& arguments) {
  constexpr std::string_view kMonitor = "socket,id=charmonitor,fd=";
  constexpr std::string_view kGreeting = "{\"QMP\": {}}\r\n";
  constexpr int kPatienceMs = 10'000;
  const auto becomes_readable = [](int fd) {
    pollfd wanted{.fd = fd, .events = POLLIN, .revents = 0};
    return ::poll(&wanted, 1, kPatienceMs) == 1;
  };
  for (const std::string& argument : arguments) {
    if (!argument.starts_with(kMonitor)) continue;
    int listener = -1;
    std::from_chars(&argument[kMonitor.size()], argument.data() + argument.size(), listener);
    if (listener < 0 || !becomes_readable(listener)) return;
    const Fd monitor(::accept(listener, nullptr, nullptr));
    if (::send(monitor.get(), kGreeting.data(), kGreeting.size(), MSG_NOSIGNAL) <= 0) return;
    // To leave it unread would reset the connection, and libvirt may see that before the hang-up.
    for (char byte = 0; byte != '\n';) {
      if (!becomes_readable(monitor.get()) || ::recv(monitor.get(), &byte, 1, 0) != 1) return;
    }
  }
}

}  // namespace
}  // namespace ferry::qemu

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == "--version") {  // libvirt asks QEMU by its monitor
    fmt::print("ferry-emulator {}\n", FERRY_VERSION);
    return 0;
  }
  fmt::print(stderr, "ferry-emulator: {}\n", ferry::qemu::become_qemu({argv, argv + argc}));
  ferry::qemu::await_libvirt({argv, argv + argc});
  return 1;
}
