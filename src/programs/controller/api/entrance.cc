#include "programs/controller/api/entrance.h"

#include "base/clock.h"
#include "base/log.h"

namespace ferry::controller {
namespace {

// The server does the same for the handlers that it calls itself.
void run(const Entrance::Handler& handler, const CallPtr& call) {
  try {
    handler(call);
  } catch (const std::exception& thrown) {
    log_error("request_failed", {{"reason", thrown.what()}});
    call->reply->hang_up();
  }
}

}  // namespace

void Entrance::enter(CallPtr call, const Handler& handler) {
  waiting_[++last_id_] = {std::move(call), &handler};
  const Time moment = now();  // just one, or a stall in between would count as a wait in line
  admission_.handle_arrived(last_id_, moment);
  poll(moment, last_id_);
}

void Entrance::poll(Time moment, Id newcomer) {
  const requests::Admission::Verdicts verdicts = admission_.poll(moment);
  if (const auto next = admission_.next_poll_at()) {
    timer_.after(*next - moment, [this] { poll(now()); });
  }
  for (const Id id : verdicts.refused) waiting_.extract(id).mapped().call->refuse_as_busy();
  for (const Id id : verdicts.admitted) {
    const Waiting next = std::move(waiting_.extract(id).mapped());
    // The place is freed by the answer, or else by the end of a handler that has thrown.
    next.call->keep_until_answered(
        std::shared_ptr<void>(nullptr, [this, id](void*) { leave(id); }));
    const bool is_abandoned = id != newcomer && next.call->reply->has_client_left();
    is_abandoned ? next.call->refuse_as_busy() : run(*next.handler, next.call);
  }
}

void Entrance::leave(Id id) {
  loop_.post([this, id] {
    admission_.handle_ended(id);
    poll(now());
  });
}

}  // namespace ferry::controller
