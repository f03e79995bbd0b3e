#pragma once

#include <functional>
#include <map>
#include <memory>

#include "core/requests/admission.h"
#include "io/net/event_loop.h"
#include "programs/controller/api/call.h"

namespace ferry::controller {

// Holds changes back before their handlers run, as requests::Admission decides. It lives on `loop`.
class Entrance {
 public:
  using Handler = std::function<void(const CallPtr&)>;

  explicit Entrance(net::EventLoop& loop) : loop_(loop) {}

  // Either runs the handler, which must outlive the call, or refuses the call as busy.
  void enter(CallPtr call, const Handler& handler);

 private:
  using Id = requests::Admission::Id;

  struct Waiting {
    CallPtr call;
    const Handler* handler;
  };

  // `newcomer` is the one that has not waited, if any.
  void poll(Time moment, Id newcomer = 0);
  void leave(Id id);

  net::EventLoop& loop_;
  net::Timer timer_{loop_};
  requests::Admission admission_;
  Id last_id_ = 0;
  std::map<Id, Waiting> waiting_;
};

}  // namespace ferry::controller
