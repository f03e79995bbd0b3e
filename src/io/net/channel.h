#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/fd.h"
#include "base/result.h"
#include "io/net/event_loop.h"
#include "io/net/tls.h"

namespace ferry::net {

class Channel;
using ChannelPtr = std::shared_ptr<Channel>;

// A control connection: frames over mutual TLS, each a 32-bit big-endian length and that many
// bytes. Each end sends an empty frame twice a second, and gives up after two seconds of silence.
// It also closes once the authority that vouched for its peer is no longer trusted.
// A channel keeps itself alive until it closes, and needs its credentials as long. Its methods are
// thread-safe.
class Channel {
 public:
  static constexpr size_t kMaxFrameBytes = 32 * kMiB;

  enum class Ending {
    kClosedByUs,
    kNoAnswer,  // TCP did not connect
    kSilence,   // it did, and then nothing came, in the handshake or after it
    kUntrustedPeer,
    kOther,
  };

  // Called on the loop's thread, and never from inside dial or accept.
  struct Handlers {
    std::function<void(const ChannelPtr&, const Identity& peer)> on_open;
    std::function<void(const ChannelPtr&, std::string_view frame)> on_frame;
    // Exactly once, and last, even if the channel never opened.
    std::function<void(const ChannelPtr&, const std::string& reason)> on_close;
    // TCP has connected, and no handshake has been paid for yet. Only for dial.
    std::function<void(const ChannelPtr&)> on_connected = [](const ChannelPtr&) {};
    // Twice a second while it is open, whatever the peer sends.
    std::function<void(const ChannelPtr&)> on_beat = [](const ChannelPtr&) {};
  };

  // Well below TCP's first retry: a fresh attempt finds a healed path sooner.
  static constexpr Duration kShortConnectLimit = 300ms;
  // For a long path, or one whose queue is full.
  static constexpr Duration kLongConnectLimit = 3s;

  // One attempt.
  static Result<ChannelPtr> dial(EventLoop& loop, const Credentials& credentials,
                                 const std::string& address, Handlers handlers,
                                 bool small_segments = false,
                                 Duration connect_limit = kShortConnectLimit);
  // The handshake checks all but the dates of the caller's certificates. That is left to on_open,
  // so that a refusal can name the caller.
  static ChannelPtr accept(EventLoop& loop, const Credentials& credentials, Fd socket,
                           Handlers handlers);

  virtual ~Channel() = default;

  // Whether TCP connected, even if the channel then failed. Only on the loop's thread.
  virtual bool was_connected() const = 0;
  // Why it has closed. Only on the loop's thread.
  virtual Ending ending() const = 0;

  // Once it is open, and only on the loop's thread.
  virtual Certificate peer_certificate() const = 0;
  virtual Validity peer_validity() const = 0;

  // A peer that lets too much pile up loses the channel.
  virtual void send(std::string frame) = 0;
  // Likewise, but it waits for the loop's other queued tasks, and shares one write with their
  // frames.
  virtual void send_with_others(std::string frame) = 0;
  // Replaces the last frame given to this method, if that still waits.
  virtual void send_newest(std::string frame) = 0;
  // Drops what is unsent. On the loop's thread, on_close runs before this returns.
  virtual void close(std::string reason) = 0;
};

}  // namespace ferry::net
