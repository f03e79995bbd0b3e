#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/net/event_loop.h"
#include "io/net/tls.h"
#include "wire/link.pb.h"

namespace ferry::net {

constexpr uint32_t kLinkVersion = 3;

// An agent's connection to the leader of its cell, whichever controller that is and however often
// it changes. It starts dialling at the first report, which names the cell. Thread-safe; any number
// of links may share one loop.
class ControllerLink {
 public:
  // Runs on the loop's thread, and never after the destructor has returned. The caller must check
  // the orders' term, sequence and incarnation.
  using OnOrders = std::function<void(wire::Orders)>;
  // Likewise: something that is not one of our controllers answered.
  using OnImpostor = std::function<void(const std::string& reason)>;

  // `controllers` holds at least one "IP:PORT". `fallbacks` is empty, or has the same
  // controllers' addresses on the fallback network. The loop and the credentials outlive the link.
  ControllerLink(
      EventLoop& loop, const Credentials& credentials, std::vector<std::string> controllers,
      OnOrders on_orders, OnImpostor on_impostor = [](const std::string&) {},
      std::vector<std::string> fallbacks = {});
  ~ControllerLink();

  // Replaces any report still unsent. The newest is sent again to each new leader.
  void report(wire::Report report);

  // Tells each leader which keys the host holds. `on_offer` runs as OnOrders does.
  using OnKeyOffer = std::function<void(wire::KeyOffer)>;
  void report_keys(const wire::HeldKeys& keys, OnKeyOffer on_offer);

  bool has_leader() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry::net
