#include "io/net/tcp.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <charconv>
#include <cstring>

#include "base/log.h"

namespace ferry::net {
namespace {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kBacklog = 4096;
// With its headers, this fits the 576 bytes that every IPv4 link is expected to carry.
constexpr int kSmallSegmentBytes = 512;
constexpr Duration kPauseWithoutDescriptors = 200ms;

Result<Endpoint> parse(const std::string& address) {
  const auto malformed = [&] { return fail("'" + address + "' is not of the form IP:PORT"); };
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) return malformed();
  uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon + 1, end, port);
  if (parsed.ec != std::errc() || parsed.ptr != end) return malformed();

  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  boost::system::error_code error;
  const auto ip = asio::ip::make_address(host, error);
  if (error) return malformed();
  return Endpoint(ip, port);
}

void enable(const Fd& socket, int level, int option) {
  const int on = 1;
  setsockopt(socket.get(), level, option, &on, sizeof on);
}

Result<Fd> new_socket(const Endpoint& endpoint) {
  Fd socket(::socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  if (!socket) return fail_with_errno("socket");
  enable(socket, IPPROTO_TCP, TCP_NODELAY);  // accepted sockets inherit it
  return socket;
}

std::atomic<bool> missing_addresses_allowed = false;

}  // namespace

Result<> check_address(const std::string& address) {
  if (const auto endpoint = parse(address); !endpoint) return fail(endpoint.error());
  return {};
}

uint64_t mac_address_for(const std::string& address) {
  const Result<Endpoint> wanted = parse(address);
  ifaddrs* all = nullptr;
  if (!wanted || ::getifaddrs(&all) != 0) return 0;
  const Fd control(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  uint64_t mac = 0;
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != wanted->protocol().family()) {
      continue;
    }
    Endpoint found;
    std::memcpy(found.data(), each->ifa_addr, wanted->size());  // Safe: they have one family.
    ifreq request{};
    std::string_view(each->ifa_name).copy(request.ifr_name, IFNAMSIZ - 1);
    if (found.address() == wanted->address() &&
        ::ioctl(control.get(), SIOCGIFHWADDR, &request) == 0) {
      std::memcpy(&mac, request.ifr_hwaddr.sa_data, IFHWADDRLEN);  // Safe: that is six bytes.
    }
  }
  ::freeifaddrs(all);
  return mac;
}

Result<Fd> start_connecting(const std::string& address, bool small_segments) {
  const auto endpoint = parse(address);
  if (!endpoint) return fail(endpoint.error());
  auto socket = new_socket(*endpoint);
  if (socket && small_segments) {
    setsockopt(socket->get(), IPPROTO_TCP, TCP_MAXSEG, &kSmallSegmentBytes,
               sizeof kSmallSegmentBytes);
  }
  if (socket && connect(socket->get(), endpoint->data(), endpoint->size()) != 0 &&
      errno != EINPROGRESS) {
    return fail_with_errno("connect");
  }
  return socket;
}

std::string peer_ip(int socket) {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  ::getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size);
  address.sin6_port = 0;  // where an IPv4 address has its port too
  return {reinterpret_cast<const char*>(&address), sizeof address};
}

Duration first_round_trip(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_rtt * 1us;
}

class Listener::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, const Endpoint& endpoint, Fd socket, Accept on_accept)
      : loop(loop),
        acceptor(loop.context(), endpoint.protocol(), socket.release()),
        port(acceptor.local_endpoint().port()),
        pause(loop),
        on_accept_(std::move(on_accept)) {}

  void wait() {
    acceptor.async_wait(asio::socket_base::wait_read, [self = shared_from_this()](auto) {
      if (self->acceptor.is_open()) self->accept();
    });
  }

  EventLoop& loop;
  asio::ip::tcp::acceptor acceptor;
  const uint16_t port;
  Timer pause;

 private:
  void accept() {
    for (int count = 0; count < kBacklog; ++count) {
      Fd socket(accept4(acceptor.native_handle(), nullptr, nullptr, kSocketFlags));
      if (socket) {
        on_accept_(std::move(socket));
      } else if (errno == EAGAIN) {
        break;
      } else if (errno != ECONNABORTED) {
        log_warning("accept_failed", {{"reason", fail_with_errno("accept").value()}});
        return pause.after(kPauseWithoutDescriptors, [this] { wait(); });
      }
    }
    wait();
  }

  const Accept on_accept_;
};

void Listener::allow_missing_addresses() { missing_addresses_allowed = true; }

Result<std::unique_ptr<Listener>> Listener::open(EventLoop& loop, const std::string& address,
                                                 Accept on_accept) {
  const auto endpoint = parse(address);
  if (!endpoint) return fail(endpoint.error());
  auto socket = new_socket(*endpoint);
  if (!socket) return fail(socket.error());
  enable(*socket, SOL_SOCKET, SO_REUSEADDR);
  if (missing_addresses_allowed) enable(*socket, IPPROTO_IP, IP_FREEBIND);
  if (bind(socket->get(), endpoint->data(), endpoint->size()) != 0 ||
      listen(socket->get(), kBacklog) != 0) {
    return fail_with_errno("can't listen on " + address);
  }
  auto state = std::make_shared<State>(loop, *endpoint, std::move(*socket), std::move(on_accept));
  loop.post([state] { state->wait(); });
  return std::unique_ptr<Listener>(new Listener(std::move(state)));
}

Listener::~Listener() {
  state_->loop.run_and_wait([this] {
    state_->pause.cancel();
    state_->acceptor.close();
  });
}

uint16_t Listener::port() const { return state_->port; }

}  // namespace ferry::net
