#include "programs/agent/line_socket.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace ferry::agent {

void read_lines(net::Reactor& reactor, const std::shared_ptr<Fd>& socket,
                std::function<void(std::string_view)> on_line, net::Reactor::Task on_close) {
  constexpr size_t kLongestLine = 4 * kMiB;
  const timeval patience{.tv_sec = 1};
  ::setsockopt(socket->get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  reactor.watch(socket->get(), EPOLLIN,
                [&reactor, socket, on_line = std::move(on_line), on_close = std::move(on_close),
                 text = std::string()]() mutable {
                  std::array<char, 16 * kKiB> bytes{};
                  const ssize_t size =
                      ::recv(socket->get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
                  if (size < 0 && errno == EAGAIN) return;
                  if (size <= 0 || text.size() > kLongestLine) {
                    reactor.forget(socket->get());
                    return on_close();
                  }
                  text.append(bytes.data(), size);
                  for (size_t end = 0; (end = text.find('\n')) != std::string::npos;) {
                    on_line(std::string_view(text).substr(0, end));
                    text.erase(0, end + 1);
                  }
                });
}

void write_line(const Fd& socket, std::string line) {
  line += '\n';
  if (::send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) {
    ::shutdown(socket.get(), SHUT_RDWR);
  }
}

}  // namespace ferry::agent
