#pragma once

#include <deque>

#include "agent/runtime.h"
#include "wire/guest.pb.h"

namespace ferry::agent {

// Commands to one guest. Answers come on the urgent thread, as a handover waits on them.
// Thread-safe.
class GuestLink : public std::enable_shared_from_this<GuestLink> {
 public:
  using OnAnswer = std::function<void(const wire::GuestStatus&, std::vector<Fd>)>;

  // `on_trouble` is called if the guest hangs up or talks nonsense, after which the link is dead.
  static std::shared_ptr<GuestLink> open(Runtime& runtime, Fd socket,
                                         std::function<void(std::string)> on_trouble);
  GuestLink(Runtime& runtime, Fd socket, std::function<void(std::string)> on_trouble);

  void attach(OnAnswer on_answer);
  void stop(OnAnswer on_answer);
  void resume();
  void start(const std::string& state, OnAnswer on_answer);

 private:
  void send(const wire::GuestCommand& command, OnAnswer on_answer);
  void receive();

  Runtime& runtime_;
  const Fd socket_;
  const std::function<void(std::string)> on_trouble_;
  std::mutex mutex_;
  std::deque<OnAnswer> awaited_;
};

}  // namespace ferry::agent
