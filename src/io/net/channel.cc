#include "io/net/channel.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <cstring>
#include <optional>
#include <system_error>

#include "io/net/tcp.h"

namespace ferry::net {
namespace {

using Socket = boost::asio::posix::stream_descriptor;

constexpr Duration kBeatInterval = 500ms;
// Silence is counted in our own timer's ticks, so that a process that was frozen doesn't blame its
// peers.
constexpr int kSilentBeatsLimit = 4;
// A handshake may queue behind thousands of others. Giving up then would only lengthen the queue.
constexpr int kHandshakeBeatsLimit = 6;
constexpr size_t kHeaderBytes = sizeof(uint32_t);
constexpr size_t kMaxUnsentBytes = 4 * Channel::kMaxFrameBytes;
constexpr size_t kKeptBufferBytes = 16 * kKiB;

void drop_front(std::string& buffer, size_t bytes) {
  buffer.erase(0, bytes);
  if (buffer.empty() && buffer.capacity() > kKeptBufferBytes) buffer.shrink_to_fit();
}

// Drives OpenSSL on the socket itself: Asio's TLS stream would add four 17 KiB buffers to each of
// thousands of idle connections.
class TlsChannel final : public Channel, public std::enable_shared_from_this<TlsChannel> {
 public:
  TlsChannel(EventLoop& loop, const Credentials& credentials, Fd socket, Handlers handlers)
      : loop_(loop),
        socket_(loop.context(), socket.release()),
        credentials_(credentials),
        timer_(loop),
        handlers_(std::move(handlers)) {
    // A reset on close, so that the kernel doesn't deliver stale frames after a cut.
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.native_handle(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  }

  void start_as_client(Duration connect_limit) {
    if (closed()) return;
    is_client_ = true;
    timer_.after(connect_limit, [this] { finish("no answer", Ending::kNoAnswer); });
    wait(Socket::wait_write, &TlsChannel::finish_connecting);
  }

  void start_as_server() {
    if (closed()) return;
    start();
    wait(Socket::wait_read, &TlsChannel::shake_hands_later);
  }

  bool was_connected() const override { return connected_; }

  Certificate peer_certificate() const override { return net::peer_certificate(ssl_.get()); }
  Validity peer_validity() const override { return net::peer_validity(ssl_.get()); }

  void send(std::string frame) override {
    loop_.dispatch([self = shared_from_this(), frame = std::move(frame)] {
      self->append(frame);
      self->write();
    });
  }

  void send_with_others(std::string frame) override {
    loop_.dispatch([self = shared_from_this(), frame = std::move(frame)] {
      self->append(frame);
      if (std::exchange(self->is_write_posted_, true)) return;
      self->loop_.post([self] {
        self->is_write_posted_ = false;
        self->write();
      });
    });
  }

  void send_newest(std::string frame) override {
    loop_.dispatch([self = shared_from_this(), frame = std::move(frame)]() mutable {
      self->newest_ = std::move(frame);
      self->write();
    });
  }

  Ending ending() const override { return ending_; }

  void close(std::string reason) override {
    loop_.dispatch([self = shared_from_this(), reason = std::move(reason)] {
      self->finish(reason, Ending::kClosedByUs);
    });
  }

 private:
  bool closed() const { return !socket_.is_open(); }

  void finish_connecting() {
    if (closed()) return;
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &error, &size);
    connected_ = error == ECONNRESET;  // it was accepted, and turned away already
    if (error != 0) return finish(std::generic_category().message(error));
    beats_to_answer_ = static_cast<int>(first_round_trip(socket_.native_handle()) / kBeatInterval);
    silent_beats_ = -beats_to_answer_;
    start();
    handlers_.on_connected(shared_from_this());
    shake_hands_later();
  }

  void start() {
    connected_ = true;
    timer_.every(kBeatInterval, [this] { beat(); });
  }

  // Handshakes are background work. Otherwise a flood of them would silence the open channels,
  // whose redials would add to the flood. A handshake that we have already answered goes first,
  // since letting it time out would waste the work of both ends.
  void shake_hands_later() {
    const auto step = [self = shared_from_this()] { self->shake_hands(); };
    const bool begun = ssl_ && BIO_number_written(SSL_get_wbio(ssl_.get())) > 0;
    begun ? loop_.post_continuation(step) : loop_.post_background(step);
  }

  // TLS is set up as late as possible, because in a flood most attempts never get this far.
  void set_up_tls() {
    ssl_.reset(SSL_new(credentials_.context().get()));
    is_client_ ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
    if (!is_client_) defer_date_check(ssl_.get());
    SSL_set_fd(ssl_.get(), socket_.native_handle());
    SSL_set_read_ahead(ssl_.get(), 1);
    SSL_set_mode(ssl_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                 SSL_MODE_RELEASE_BUFFERS);
  }

  void shake_hands() {
    if (closed()) return;
    if (!ssl_) set_up_tls();
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    if (result != 1) return retry(result, &TlsChannel::shake_hands_later);
    const auto peer = peer_identity(ssl_.get());
    if (!peer) return finish("the peer's certificate names nobody");
    authority_ = peer_authority(ssl_.get());
    open_ = true;
    silent_beats_ = -beats_to_answer_;
    handlers_.on_open(shared_from_this(), *peer);
    write();
    read();
  }

  void beat() {
    if (++silent_beats_ >= (open_ ? kSilentBeatsLimit : kHandshakeBeatsLimit)) {
      return finish(open_ ? "silence" : "the handshake took too long", Ending::kSilence);
    }
    if (!open_) return;
    if (!credentials_.trusts(authority_)) return finish("the peer's authority has been retired");
    if (unsent_.empty()) send("");
    if (!closed()) handlers_.on_beat(shared_from_this());
  }

  void read() {
    std::array<char, 16 * kKiB> bytes;
    for (int reads = 0; !closed(); ++reads) {
      if (reads > 0 && SSL_has_pending(ssl_.get()) == 0) {
        return wait(Socket::wait_read, &TlsChannel::read);
      }
      ERR_clear_error();
      const int count = SSL_read(ssl_.get(), bytes.data(), bytes.size());
      if (count <= 0) return retry(count, &TlsChannel::read);
      silent_beats_ = 0;
      received_.append(bytes.data(), count);
      deliver();
    }
  }

  void deliver() {
    std::string_view rest = received_;
    while (rest.size() >= kHeaderBytes && !closed()) {
      uint32_t header;
      // Safe: the loop's condition leaves at least a header in `rest`.
      std::memcpy(&header, rest.data(), kHeaderBytes);
      const size_t length = ntohl(header);
      if (length > kMaxFrameBytes) return finish("a frame is too large");
      if (rest.size() < kHeaderBytes + length) break;
      if (length > 0) handlers_.on_frame(shared_from_this(), rest.substr(kHeaderBytes, length));
      rest.remove_prefix(kHeaderBytes + length);
    }
    drop_front(received_, received_.size() - rest.size());
  }

  void append(const std::string& frame) {
    if (closed()) return;
    if (unsent_.size() > kMaxUnsentBytes) return finish("the peer doesn't read");
    const uint32_t header = htonl(frame.size());
    unsent_.append(reinterpret_cast<const char*>(&header), kHeaderBytes).append(frame);
  }

  void write() {
    while (open_ && !closed() && !write_blocked_) {
      if (sent_ == unsent_.size()) {
        drop_front(unsent_, std::exchange(sent_, 0));
        if (!newest_) return;
        append(*std::exchange(newest_, std::nullopt));
      }
      if (sent_ == 0) key_updater_.before_write(ssl_.get(), unsent_.size());
      ERR_clear_error();
      const int count = SSL_write(ssl_.get(), &unsent_[sent_], unsent_.size() - sent_);
      if (count <= 0) {
        write_blocked_ = true;
        return retry(count, &TlsChannel::write_again);
      }
      sent_ += count;
    }
  }

  void write_again() {
    write_blocked_ = false;
    write();
  }

  using Step = void (TlsChannel::*)();

  void retry(int result, Step step) {
    switch (SSL_get_error(ssl_.get(), result)) {
      case SSL_ERROR_WANT_READ:
        return wait(Socket::wait_read, step);
      case SSL_ERROR_WANT_WRITE:
        return wait(Socket::wait_write, step);
      default: {
        const bool is_untrusted =
            ERR_GET_REASON(ERR_peek_error()) == SSL_R_CERTIFICATE_VERIFY_FAILED;
        return finish(take_tls_error(), is_untrusted ? Ending::kUntrustedPeer : Ending::kOther);
      }
    }
  }

  void wait(Socket::wait_type readiness, Step step) {
    socket_.async_wait(readiness, [self = shared_from_this(), step](auto) { (*self.*step)(); });
  }

  void finish(const std::string& reason, Ending ending = Ending::kOther) {
    if (closed()) return;
    ending_ = ending;
    timer_.cancel();
    socket_.close();
    handlers_.on_close(shared_from_this(), reason);
  }

  EventLoop& loop_;
  Socket socket_;
  const Credentials& credentials_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{nullptr, SSL_free};
  KeyUpdater key_updater_;
  Timer timer_;
  const Handlers handlers_;
  Ending ending_ = Ending::kOther;
  bool is_client_ = false;
  bool connected_ = false;
  bool open_ = false;
  int silent_beats_ = 0;
  int beats_to_answer_ = 0;  // the round trip, for which a new channel is rightly silent
  std::string authority_;
  std::string received_;
  std::string unsent_;
  size_t sent_ = 0;  // of unsent_
  bool write_blocked_ = false;
  bool is_write_posted_ = false;
  std::optional<std::string> newest_;
};

}  // namespace

Result<ChannelPtr> Channel::dial(EventLoop& loop, const Credentials& credentials,
                                 const std::string& address, Handlers handlers, bool small_segments,
                                 Duration connect_limit) {
  auto socket = start_connecting(address, small_segments);
  if (!socket) return fail(socket.error());
  auto channel =
      std::make_shared<TlsChannel>(loop, credentials, std::move(*socket), std::move(handlers));
  loop.post([channel, connect_limit] { channel->start_as_client(connect_limit); });
  return channel;
}

ChannelPtr Channel::accept(EventLoop& loop, const Credentials& credentials, Fd socket,
                           Handlers handlers) {
  auto channel =
      std::make_shared<TlsChannel>(loop, credentials, std::move(socket), std::move(handlers));
  loop.post([channel] { channel->start_as_server(); });
  return channel;
}

}  // namespace ferry::net
