#include "io/net/http_server.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <thread>

#include "base/fd.h"

namespace ferry::net {
namespace {

const std::string kChunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

class HttpServerTest : public testing::Test {
 protected:
  Fd connect(uint32_t from = 1) {
    Fd socket(::socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in own{AF_INET, 0, {htonl(INADDR_LOOPBACK - 1 + from)}};
    const sockaddr_in to{AF_INET, htons(server_->port()), {htonl(INADDR_LOOPBACK)}};
    const int on = 1;
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    EXPECT_EQ(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), 0);
    EXPECT_EQ(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
    return socket;
  }

  static void send(const Fd& socket, const std::string& text) {
    ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
  }

  // The answer's status, or "" if the server hung up.
  static std::string ask(const Fd& socket, const std::string& request) {
    send(socket, request);
    std::array<char, 4096> answer{};
    return ::read(socket.get(), answer.data(), answer.size()) > 0 ? std::string(&answer[9], 3) : "";
  }

  static void answer(const HttpRequest& request, const std::shared_ptr<HttpReply>& reply) {
    if (request.target.path == "/throw") throw std::runtime_error("on purpose");
    if (request.target.path == "/token") reply->keep_place("");
    request.target.query.contains("follow") ? reply->stream("text/plain", "") : reply->send({});
  }

  EventLoop loop_;
  const std::unique_ptr<HttpServer> server_ =
      HttpServer::open(loop_, {.address = "127.0.0.1:0", .max_connections = 8}, answer).value();
};

TEST_F(HttpServerTest, TakesChunksAndTrailers) {
  EXPECT_EQ(ask(connect(), kChunked + "2\r\nab\r\n1;x=y\r\nc\r\n0\r\nX: y\r\n\r\n"), "200");
}

TEST_F(HttpServerTest, RefusesALongTrailerOrChunkLine) {
  EXPECT_EQ(ask(connect(), kChunked + "0\r\nX: " + std::string(70'000, 'x') + "\r\n\r\n"), "400");
  EXPECT_EQ(ask(connect(), kChunked + "1;" + std::string(70'000, 'x')), "400");
}

TEST_F(HttpServerTest, RefusesALongHeaderThatComesInPieces) {
  const Fd socket = connect();
  send(socket, "GET / HTTP/1.1\r\nX");
  for (int piece = 0; piece < 100; ++piece) {
    std::this_thread::sleep_for(1ms);
    send(socket, ": " + std::string(200, 'x') + "\r\nX");
  }
  EXPECT_EQ(ask(socket, ": x\r\n\r\n"), "400");
}

TEST_F(HttpServerTest, AnExceptionEndsOnlyItsConnection) {
  EXPECT_EQ(ask(connect(), "GET /throw HTTP/1.1\r\n\r\n"), "");
  EXPECT_EQ(ask(connect(), "GET / HTTP/1.1\r\n\r\n"), "200");
}

TEST_F(HttpServerTest, AFloodDisplacesOnlyItsOwn) {
  const Fd idle = connect(2);
  const Fd following = connect();
  ASSERT_EQ(ask(following, "GET /token?follow HTTP/1.1\r\n\r\n"), "200");
  std::vector<Fd> flood;
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(ask(flood.emplace_back(connect()), "GET /?follow HTTP/1.1\r\n\r\n"), "200");
  }
  EXPECT_EQ(ask(idle, "GET /token HTTP/1.1\r\n\r\n"), "200");
  char byte = 0;
  EXPECT_EQ(::recv(following.get(), &byte, 1, MSG_DONTWAIT), -1);  // and not its end
}

}  // namespace
}  // namespace ferry::net
