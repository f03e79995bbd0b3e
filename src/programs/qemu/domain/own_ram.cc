#include "programs/qemu/domain/own_ram.h"

#include <poll.h>

#include <csignal>
#include <span>

#include "base/files.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/pending_reboot.h"
#include "programs/qemu/links/rendezvous.h"
#include "wire/regions.h"

namespace ferry::qemu::own_ram {
namespace {

constexpr int kLookIntervalMs = 200;
constexpr int kPatienceForCallerMs = 2000;
constexpr int kPatienceForKeeperMs = 10'000;
constexpr char kEnd = 'e';

bool becomes_readable(const Fd& fd, int timeout_ms) {
  pollfd wanted{fd.get(), POLLIN};
  return ::poll(&wanted, 1, timeout_ms) == 1;
}

Fd call_keeper(const std::string& domain) {
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const sockaddr_un address = rendezvous_for(domain + kOwnRamSuffix);
  const auto* any = reinterpret_cast<const sockaddr*>(&address);
  return ::connect(socket.get(), any, sizeof address) == 0 ? std::move(socket) : Fd();
}

// The VM may then have been off, and have been started elsewhere.
volatile std::sig_atomic_t has_looked_away = 1;

int on_lifecycle(virConnect* /*connection*/, virDomain* changed, int event, int detail,
                 void* domain) {
  if (event == VIR_DOMAIN_EVENT_STOPPED && detail != VIR_DOMAIN_EVENT_STOPPED_FROM_SNAPSHOT &&
      *static_cast<const std::string*>(domain) == ::virDomainGetName(changed)) {
    std::_Exit(0);
  }
  return 0;
}

// A stop and a start can both come between two looks.
libvirt::Connection end_at_stop_of(const std::string& domain, const HostSettings& host) {
  Result<libvirt::Connection> connection = libvirt::connect(host.libvirt);
  if (!connection ||
      ::virConnectDomainEventRegister(connection->get(), on_lifecycle,
                                      const_cast<std::string*>(&domain), nullptr) < 0) {
    return nullptr;
  }
  return std::move(*connection);
}

// Each ends with a zero. Fails if libvirt's files can't be read.
Result<std::string> arguments_of_qemu(const HostSettings& host, const std::string& domain) {
  Result<std::string> pid =
      read_file(status_file_of(host.libvirt, domain).replace_extension(".pid"));
  if (!pid) return pid;
  return read_file("/proc/" + std::to_string(std::atoi(pid->c_str())) + "/cmdline").value_or("");
}

// libvirt notes its job before it runs the emulator. Version 9.0 calls a revert a start too, but
// that either has QEMU load a state, or has a flag that says to run the domain.
bool is_plainly_started(const HostSettings& host, const std::string& domain) {
  const std::string status = read_file(status_file_of(host.libvirt, domain)).value_or("");
  const std::string words = arguments_of_qemu(host, domain).value_or("");
  return parse_xml(status).select_node("domstatus/job[@async='start' and @flags='0x0']") &&
         !words.empty() && words.find("-loadvm") == std::string::npos;
}

// Its emulator, and the size of each part of its memory as libvirt rounds that.
std::string shape_of(pugi::xml_node domain) {
  std::string shape = domain.child("devices").child_value("emulator");
  for (const auto& part : wire::read_regions(domain).value_or(std::vector<wire::BoundRegion>())) {
    shape += " " + std::to_string(part.region.pages());
  }
  return shape;
}

}  // namespace

// libvirt makes a snapshot the current one only when its revert has ended, so any may be meant.
bool may_be_reverted(const HostSettings& host, const std::string& domain) {
  if (is_plainly_started(host, domain)) return false;
  const Result<libvirt::Handle> found = libvirt::find(host.libvirt, domain);
  const Result<std::string> live = found ? libvirt::live_xml(*found) : fail(found.error());
  if (!live) return false;
  virDomainSnapshot** listed = nullptr;
  const int count = ::virDomainListAllSnapshots(found->get(), &listed, 0);
  const std::string shape = shape_of(parse_xml(*live).child("domain"));
  bool is_like = false;
  for (virDomainSnapshot* snapshot : std::span(listed, std::max(count, 0))) {
    const Result<std::string> xml = libvirt::take(::virDomainSnapshotGetXMLDesc(snapshot, 0));
    is_like |= xml && shape_of(parse_xml(*xml).child("domainsnapshot").child("domain")) == shape;
    ::virDomainSnapshotFree(snapshot);
  }
  std::free(static_cast<void*>(listed));
  return is_like;
}

Result<> allow(Keeper& keeper, const HostSettings& host, const std::string& domain) {
  const Fd listener(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const sockaddr_un address = rendezvous_for(domain + kOwnRamSuffix);
  if (::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return fail_with_errno("can't make a socket");
  }
  const Result<libvirt::Handle> found = libvirt::find(host.libvirt, domain);
  if (!found) return fail(found.error());
  const std::string id = std::to_string(::virDomainGetID(found->get()));
  const Result<> started = keeper.start({kKeepersCommand, domain, id}, host);
  if (Result<> shared = started ? keeper.share(listener) : started; !shared) return shared;
  // It hangs up after its first look, and could not follow a revert before that.
  const Fd first = call_keeper(domain);
  ::shutdown(first.get(), SHUT_WR);
  return becomes_readable(first, kPatienceForKeeperMs) ? Result<>() : fail(libvirt::kDoesNotAnswer);
}

void withdraw(const std::string& domain) {
  if (const Fd keeper = call_keeper(domain)) ::send(keeper.get(), &kEnd, 1, MSG_NOSIGNAL);
}

bool is_used_despite_emulator(const HostSettings& host, const std::string& domain) {
  const Result<std::string> words = arguments_of_qemu(host, domain);
  if (!words) return bool(call_keeper(domain));
  return words->substr(0, words->find('\0')).ends_with("/qemu-system-x86_64") &&
         words->find("chardev=ferry,") == std::string::npos;
}

bool is_used_by(const HostSettings& host, const std::string& live_xml) {
  return is_released(live_xml) || !is_in_an_image(host, live_xml);
}

bool is_in_an_image(const HostSettings& host, const std::string& live_xml) {
  return is_under_ferry(live_xml) &&
         !is_used_despite_emulator(host, select_one(parse_xml(live_xml), "domain/name"));
}

void serve(const HostSettings& host, const std::string& domain, unsigned id) {
  ::close(Keeper::kControlBlockFd);
  const Fd listener = Keeper::take_shared();
  if (!listener || ::virEventRegisterDefaultImpl() != 0) return;
  // So that no turn of libvirt's loop waits.
  if (::virEventAddTimeout(0, [](int /*timer*/, void* /*unused*/) {}, nullptr, nullptr) < 0) return;
  std::signal(SIGCONT, [](int /*signal*/) { has_looked_away = 1; });
  libvirt::Connection connection;
  while (true) {
    const bool is_called = becomes_readable(listener, kLookIntervalMs);
    const Fd caller(is_called ? ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1);
    char word = 0;
    if (caller && becomes_readable(caller, kPatienceForCallerMs)) ::recv(caller.get(), &word, 1, 0);
    if (word == kEnd && peer_of(caller.get()).uid == ::geteuid()) return;

    if (!connection) connection = end_at_stop_of(domain, host);
    if (!connection) continue;
    const libvirt::Lookup found = libvirt::look_up(connection.get(), domain);
    if (!found) {
      connection.reset();
      has_looked_away = 1;
      continue;
    }
    if (!*found) return;
    for (int turn = 0; turn < 2; ++turn)
      ::virEventRunDefaultImpl();  // reads events, and tells them
    const unsigned running = ::virDomainGetID((*found)->get());
    if (running == ~0U || (has_looked_away != 0 && running != id)) return;
    has_looked_away = 0;
    id = running;
    if (word == kAsksForOwnRam && ::virDomainSnapshotNum((*found)->get(), 0) > 0) {
      ::send(caller.get(), &word, 1, MSG_NOSIGNAL);
    }
  }
}

}  // namespace ferry::qemu::own_ram
