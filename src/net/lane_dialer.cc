#include "net/lane_dialer.h"

#include <sys/socket.h>

#include <cerrno>

#include "net/tcp.h"

namespace ferry::net {
namespace {

constexpr Duration kSynInterval = 150ms;
// The older ones are kept for a path whose round trip is long.
constexpr size_t kMostSocketsRacing = 3;

class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Reactor& reactor, const Credentials& credentials, DialRequest request)
      : reactor_(reactor), credentials_(credentials), request_(std::move(request)) {}

  void tick() {
    if (done_) return;
    if (!request_.still_wanted()) return give_up();
    if (!lane_) add_socket();
    reactor_.after(jittered(kSynInterval), [self = shared_from_this()] { self->tick(); });
  }

 private:
  void add_socket() {
    Result<Fd> socket = start_connecting(request_.address);
    if (!socket) return report_failure(socket.error());
    keep_sockets(kMostSocketsRacing - 1);
    const int fd = racing_.emplace_back(std::move(*socket)).get();
    reactor_.watch(fd, EPOLLOUT, [self = shared_from_this(), fd] { self->on_connected(fd); });
  }

  void on_connected(int fd) {
    int error = 0;
    socklen_t size = sizeof error;
    ::getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &size);
    errno = error;
    if (error != 0) return report_failure(fail_with_errno("can't connect").value());

    Fd winner = std::move(*std::ranges::find(racing_, fd, &Fd::get));
    reactor_.forget(fd);
    keep_sockets(0);
    lane_ = std::make_shared<Lane>(std::move(winner), credentials_, TlsStream::End::kClient);
    const auto self = shared_from_this();
    lane_->attach(
        reactor_,
        {.on_handshake = [self] { self->on_handshake(); },
         .on_fault = [self](const Lane::Fault& fault) { self->report_failure(fault.reason); }});
  }

  void on_handshake() {
    if (lane_->peer() != request_.peer) return report_failure("another host answered");
    done_ = true;
    request_.on_done(std::exchange(lane_, nullptr));
  }

  void report_failure(const std::string& reason) {
    give_up();
    request_.on_done(fail(reason));
  }

  void give_up() {
    done_ = true;
    keep_sockets(0);
    if (lane_) std::exchange(lane_, nullptr)->close();
  }

  void keep_sockets(size_t newest) {
    for (; racing_.size() > newest; racing_.pop_front()) {
      if (racing_.front()) reactor_.forget(racing_.front().get());
    }
  }

  Reactor& reactor_;
  const Credentials& credentials_;
  DialRequest request_;
  std::deque<Fd> racing_;
  std::shared_ptr<Lane> lane_;
  bool done_ = false;
};

}  // namespace

void dial_lane(Reactor& reactor, const Credentials& credentials, DialRequest request) {
  auto attempt = std::make_shared<Attempt>(reactor, credentials, std::move(request));
  reactor.post([attempt] { attempt->tick(); });
}

}  // namespace ferry::net
