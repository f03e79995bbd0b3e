#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/fd.h"
#include "base/result.h"
#include "io/net/event_loop.h"

// Addresses are "IP:PORT" or "[IPv6]:PORT". Sockets are non-blocking, closed on exec, and send
// without delay.
namespace ferry::net {

Result<> check_address(const std::string& address);
// The MAC address of this machine's interface that has the address, or 0.
uint64_t mac_address_for(const std::string& address);

// The socket turns writable once the attempt has ended, well or badly.
// Small segments, which hold for both directions, get through a link that drops large packets.
Result<Fd> start_connecting(const std::string& address, bool small_segments = false);

// The other end's IP address, as bytes that are only to be compared.
std::string peer_ip(int socket);
// Of a socket that has just connected: how long its SYN took to be answered, or 0 if unknown.
Duration first_round_trip(int socket);

// Hands each new connection to `on_accept`, on the loop's thread, until it is destroyed.
class Listener {
 public:
  using Accept = std::function<void(Fd)>;

  // From now on, this process may listen on an address that the machine does not have at present.
  static void allow_missing_addresses();
  static Result<std::unique_ptr<Listener>> open(EventLoop& loop, const std::string& address,
                                                Accept on_accept);
  ~Listener();

  uint16_t port() const;

 private:
  class State;
  explicit Listener(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace ferry::net
