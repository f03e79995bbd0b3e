// One connection's bytes, into the real server over loopback. It must answer in HTTP or not at
// all, and hang up once the client has. The input is a list of pieces, each of which may be sent
// many times over, since no limit is met by a request as short as the input.
#include <arpa/inet.h>
#include <unistd.h>

#include "base/fd.h"
#include "input.h"
#include "io/net/http_server.h"

namespace ferry::fuzz {
namespace {

constexpr size_t kMaxBodyBytes = 256;
constexpr size_t kMaxHeaderBytes = 80 * kKiB;  // with the trailer
constexpr size_t kMostSentBytes = 256 * kKiB;
constexpr std::array<std::string_view, 6> kOpenings = {
    "",
    "GET /",
    "GET / HTTP/1.1\r\n",
    "GET / HTTP/1.1\r\nX: ",
    "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;",
    "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: "};

std::string request_from(Input& input) {
  std::string request(kOpenings[input.below(kOpenings.size())]);
  const bool ends = input.ConsumeBool();
  while (!input.done()) {
    size_t times = input.below(4) == 3 ? size_t{1} << input.below(18) : 1;
    const std::string piece = input.some();
    for (; times > 0 && request.size() < kMostSentBytes; --times) request += piece;
  }
  return ends ? request + "\r\n\r\n" : request;
}

void answer(const net::HttpRequest& request, const std::shared_ptr<net::HttpReply>& reply) {
  FERRY_CHECK(request.body.size() <= kMaxBodyBytes);
  size_t header_bytes = 0;
  for (const auto& [name, value] : request.headers) header_bytes += name.size() + value.size();
  FERRY_CHECK(header_bytes <= kMaxHeaderBytes);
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
  const std::string request = request_from(input);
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
