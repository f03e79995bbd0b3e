#include "io/net/lane_dialer.h"

#include <sys/socket.h>

#include <cerrno>

#include "io/net/dial_queue.h"
#include "io/net/tcp.h"

namespace ferry::net {
namespace {

// Between one dial's SYNs: this much for each of the host's dials, up to the longest.
constexpr Duration kSynIntervalPerDial = 25ms;
constexpr Duration kLongestSynInterval = 150ms;
// The older sockets are kept for a path whose round trip is long.
constexpr Duration kLongestRoundTrip = 450ms;
// Longer than this, a handshake is taken to be hung, and the dial starts again.
constexpr Duration kLongestHandshake = 4s;

class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Reactor& reactor, const Credentials& credentials, DialRequest request)
      : reactor_(reactor), credentials_(credentials), request_(std::move(request)) {}

  void start() {
    ++dials_;
    tick();
  }

 private:
  static Duration syn_interval() {
    return std::min<Duration>(kSynIntervalPerDial * dials_, kLongestSynInterval);
  }

  void tick() {
    if (done_) return;
    if (!request_.still_wanted()) return give_up();
    if (lane_ && now() - connected_at_ > kLongestHandshake) std::exchange(lane_, nullptr)->close();
    if (!lane_ && !std::exchange(waiting_, true)) {
      turns_.wait(reactor_, request_.address, request_.is_urgent, [self = shared_from_this()] {
        self->waiting_ = false;
        if (self->done_ || self->lane_) return false;
        self->add_socket();
        return true;
      });
    }
    reactor_.after(jittered(syn_interval()), [self = shared_from_this()] { self->tick(); });
  }

  void add_socket() {
    Result<Fd> socket = start_connecting(request_.address, request_.small_segments);
    if (!socket) return report_failure(socket.error());
    keep_sockets(kLongestRoundTrip / syn_interval() - 1);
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
    request_.on_connected();
    connected_at_ = now();
    lane_ = std::make_shared<Lane>(std::move(winner), credentials_, TlsStream::End::kClient);
    // This lets waiting dials go, and ours may be one of them: it must find that it has a lane.
    turn_ = turns_.begin_handshake(reactor_);
    const auto self = shared_from_this();
    lane_->attach(
        reactor_,
        {.on_handshake = [self] { self->on_handshake(); },
         .on_fault = [self](const Lane::Fault& fault) { self->report_failure(fault.reason); }});
  }

  void on_handshake() {
    if (lane_->peer() != request_.peer) return report_failure("another host answered");
    finish();
    request_.on_done(std::exchange(lane_, nullptr));
  }

  void report_failure(const std::string& reason) {
    give_up();
    request_.on_done(fail(reason));
  }

  void finish() {
    if (std::exchange(done_, true)) return;
    --dials_;
    turns_.end_handshake(reactor_, turn_);
  }

  void give_up() {
    finish();
    keep_sockets(0);
    if (lane_) std::exchange(lane_, nullptr)->close();
  }

  void keep_sockets(size_t newest) {
    for (; racing_.size() > newest; racing_.pop_front()) {
      if (racing_.front()) reactor_.forget(racing_.front().get());
    }
  }

  // Of all the dials on this thread's reactor:
  static inline thread_local size_t dials_ = 0;
  static inline thread_local DialQueue turns_;

  Reactor& reactor_;
  const Credentials& credentials_;
  DialRequest request_;
  std::deque<Fd> racing_;
  std::shared_ptr<Lane> lane_;
  Time connected_at_;
  DialQueue::Turn turn_ = 0;
  bool waiting_ = false;  // in the queue
  bool done_ = false;
};

}  // namespace

void dial_lane(Reactor& reactor, const Credentials& credentials, DialRequest request) {
  auto attempt = std::make_shared<Attempt>(reactor, credentials, std::move(request));
  reactor.post([attempt] { attempt->start(); });
}

}  // namespace ferry::net
