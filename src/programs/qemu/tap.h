#pragma once

#include <array>
#include <string>
#include <thread>

#include "base/fd.h"
#include "base/result.h"
#include "base/units.h"
#include "wire/machine.pb.h"

namespace ferry::qemu {

using MacAddress = std::array<uint8_t, 6>;

// The host's end of one of a VM's network cards: a port of a bridge, which vanishes with its last
// descriptor.
class Tap {
 public:
  static Result<> check_rights();
  static bool bridge_exists(const std::string& name);
  // The bridge that a network device is a port of, or "".
  static std::string bridge_of(const std::string& device);
  static Result<Tap> create(const wire::Machine::Nic& nic);

  // Does nothing if it is a port already. Fails unless the bridge exists and is up.
  Result<> join_bridge() const;

  int fd() const { return fd_.get(); }
  int index() const { return index_; }
  const MacAddress& guest_address() const { return guest_address_; }

 private:
  Tap() = default;

  Fd fd_;
  std::string name_;
  std::string bridge_;
  int index_ = 0;
  MacAddress guest_address_{};
};

// Passes on the frames that reach a stopped VM's old port. Without it they are lost, and each
// client that sent one waits 200 ms or more for TCP to send it again.
//
// It keeps what arrives until it hears the VM announce itself from its new host, by which time the
// switches know the way there. It needs CAP_NET_RAW, and does nothing without.
class FrameRelay {
 public:
  // Made just before the VM stops. It must not outlive the tap.
  explicit FrameRelay(const Tap& tap);
  ~FrameRelay();

  // The VM stopped at this Unix time, so it has already received the earlier frames. Thread-safe.
  void on_stopped(Duration unix_time) { stopped_at_ = unix_time; }

 private:
  struct Frame {
    Duration unix_time;
    std::string bytes;  // a virtio-net header, then Ethernet's
  };

  void run();
  bool receive(Frame& frame) const;
  void pass_on(Frame frame) const;

  const Tap& tap_;
  Fd socket_;
  Fd ending_;
  std::atomic<Duration> stopped_at_{Duration::max()};
  std::thread thread_;
};

}  // namespace ferry::qemu
