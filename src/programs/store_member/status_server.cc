#include "programs/store_member/status_server.h"

#include <fmt/format.h>
#include <netdb.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <future>

#include "io/net/tls.h"
#include "programs/cli/client/http.h"

namespace ferry::store_member {

using namespace cli;

namespace {

// Enough threads that a member which freezes in mid-request doesn't keep the others waiting.
constexpr int kThreads = 5;
constexpr timeval kSilenceLimit{.tv_sec = 2};

}  // namespace

Result<Fd> StatusServer::listen(const Server& self) {
  const std::string port = std::to_string(self.port + kStatusPortOffset);
  const std::string what = fmt::format("can't listen on {}:{}", self.addresses.front(), port);
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error =
          ::getaddrinfo(self.addresses.front().c_str(), port.c_str(), &wanted, &found)) {
    return fail(what + ": " + ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> address(found, freeaddrinfo);
  Fd listener(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (::bind(listener.get(), address->ai_addr, address->ai_addrlen) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return fail_with_errno(what);
  }
  return listener;
}

StatusServer::StatusServer(Fd listener, std::filesystem::path tls_dir, Describe describe)
    : listener_(std::move(listener)), tls_dir_(std::move(tls_dir)), describe_(std::move(describe)) {
  for (int count = 0; count < kThreads; ++count) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const Fd connection(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
        if (connection) answer(connection);
      }
    });
  }
}

StatusServer::~StatusServer() {
  for (auto& thread : threads_) thread.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
}

void StatusServer::answer(const Fd& connection) const {
  ::setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &kSilenceLimit, sizeof kSilenceLimit);
  // Read for each connection, as etcd does, so that a renewed certificate needs no restart.
  const auto credentials = net::Credentials::load(tls_dir_);
  if (!credentials) return;
  const std::unique_ptr<SSL, decltype(&SSL_free)> tls(SSL_new((*credentials)->context().get()),
                                                      SSL_free);
  // The store's certificate authority is an intermediate one, and is trusted without its root.
  X509_VERIFY_PARAM_set_flags(SSL_get0_param(tls.get()), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_set_fd(tls.get(), connection.get());
  std::string request(1024, '\0');
  if (SSL_accept(tls.get()) != 1 || SSL_read(tls.get(), request.data(), request.size()) <= 0) {
    return;
  }

  const auto detail = request.starts_with("GET /log ") ? Detail::kWithLog : Detail::kBrief;
  const std::string body = describe_(detail).SerializeAsString();
  const std::string response = fmt::format(
      "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
  SSL_write(tls.get(), response.data(), response.size());
}

std::vector<MemberStatus> ask_for_statuses(const StoreSettings& settings, Detail detail) {
  const bool with_log = detail == Detail::kWithLog;
  std::vector<std::future<Result<HttpResponse>>> answers;
  for (const auto& member : settings.members) {
    answers.push_back(
        std::async(std::launch::async, fetch,
                   HttpRequest{.url = member.url(kStatusPortOffset) + (with_log ? "/log" : "/"),
                               .ca_file = settings.tls_dir / "ca.pem",
                               .identity = settings.tls_dir,
                               .silence_limit = with_log ? 10s : 1s}));
  }
  std::vector<MemberStatus> statuses;
  for (size_t index = 0; index < answers.size(); ++index) {
    const auto answer = answers[index].get();
    MemberStatus reported;
    if (answer && reported.ParseFromString(answer->body) &&
        reported.name() == settings.members[index].name) {
      statuses.push_back(reported);
    }
  }
  return statuses;
}

}  // namespace ferry::store_member
