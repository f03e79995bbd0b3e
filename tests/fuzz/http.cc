// One connection's bytes, into the real server over loopback. It must answer in HTTP or not at
// all, and hang up once the client has.
#include <arpa/inet.h>
#include <unistd.h>

#include "base/fd.h"
#include "input.h"
#include "io/net/http_server.h"

namespace ferry::fuzz {
namespace {

constexpr size_t kMaxBodyBytes = 256;

void answer(const net::HttpRequest& request, const std::shared_ptr<net::HttpReply>& reply) {
  FERRY_CHECK(request.body.size() <= kMaxBodyBytes);
  reply->send({.body = request.body});
}

// libFuzzer's alarm may interrupt the call, and a fast run uses up every port for a moment.
Fd connect_to(uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const auto* generic = reinterpret_cast<const sockaddr*>(&address);
  while (true) {
    Fd socket(::socket(AF_INET, SOCK_STREAM, 0));
    if (::connect(socket.get(), generic, sizeof address) == 0) return socket;
    FERRY_CHECK(errno == EINTR || errno == EADDRNOTAVAIL);
  }
}

}  // namespace

void fuzz(Input& input) {
  static net::EventLoop loop;
  static const auto server =
      net::HttpServer::open(loop, {.address = "127.0.0.1:0", .max_body_bytes = kMaxBodyBytes},
                            answer)
          .value();
  const Fd socket = connect_to(server->port());
  const std::string request = input.rest();
  ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
  ::shutdown(socket.get(), SHUT_WR);

  std::string response;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = ::read(socket.get(), buffer.data(), buffer.size())) > 0;) {
    response.append(buffer.data(), count);
  }
  FERRY_CHECK(response.empty() || response.starts_with("HTTP/1.1 "));
}

}  // namespace ferry::fuzz
