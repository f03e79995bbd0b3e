#include "programs/qemu/own_ram.h"

#include <poll.h>

#include "programs/qemu/domain_xml.h"
#include "programs/qemu/rendezvous.h"

namespace ferry::qemu::own_ram {
namespace {

constexpr int kLookIntervalMs = 200;
constexpr int kPatienceForCallerMs = 2000;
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

}  // namespace

Result<> allow(Keeper& keeper, const HostSettings& host, const std::string& domain) {
  const Fd listener(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const sockaddr_un address = rendezvous_for(domain + kOwnRamSuffix);
  if (::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return fail_with_errno("can't make a socket");
  }
  const Result<> started = keeper.start({kKeepersCommand, domain}, host);
  return started ? keeper.share(listener) : started;
}

void withdraw(const std::string& domain) {
  if (const Fd keeper = call_keeper(domain)) ::send(keeper.get(), &kEnd, 1, MSG_NOSIGNAL);
}

bool is_allowed(const std::string& domain) { return bool(call_keeper(domain)); }

bool is_used_by(const std::string& live_xml) {
  return !is_under_ferry(live_xml) || is_allowed(select_one(parse_xml(live_xml), "domain/name"));
}

void serve(const HostSettings& host, const std::string& domain) {
  ::close(Keeper::kControlBlockFd);
  const Fd listener = Keeper::take_shared();
  if (!listener) return;
  libvirt::Connection connection;
  std::optional<unsigned> id;  // libvirt's, at the last look
  while (true) {
    const bool is_called = becomes_readable(listener, kLookIntervalMs);
    const Fd caller(is_called ? ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1);
    char word = 0;
    if (caller && becomes_readable(caller, kPatienceForCallerMs)) ::recv(caller.get(), &word, 1, 0);
    if (word == kEnd && peer_of(caller.get()).uid == ::geteuid()) return;

    const bool has_watched = connection != nullptr;
    if (!has_watched) connection = libvirt::connect(host.libvirt).value_or(nullptr);
    if (!connection) continue;
    const libvirt::Lookup found = libvirt::look_up(connection.get(), domain);
    if (!found) {
      connection.reset();
      continue;
    }
    if (!*found) return;
    const unsigned running = ::virDomainGetID((*found)->get());
    // It may have been off while libvirtd was down, and have been started elsewhere.
    if (running == ~0U || (!has_watched && id && running != *id)) return;
    id = running;
    if (word == kAsksForOwnRam && ::virDomainSnapshotNum((*found)->get(), 0) > 0) {
      ::send(caller.get(), &word, 1, MSG_NOSIGNAL);
    }
  }
}

}  // namespace ferry::qemu::own_ram
