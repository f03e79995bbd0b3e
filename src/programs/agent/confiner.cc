#include "programs/agent/confiner.h"

#include "programs/agent/confinement.h"

namespace ferry::agent {

constexpr Duration kPatience = 1s;

void Confiner::renew(Duration wait) {
  if (is_busy()) return;
  const auto promise = std::make_shared<std::promise<Result<Fd>>>();
  next_ = promise->get_future();
  began_at_ = net::now();
  thread_.post([promise, &options = options_] { promise->set_value(make_confinement(options)); });
  next_.wait_for(wait);
}

bool Confiner::is_busy() {
  if (next_.valid() && next_.wait_for(0s) == std::future_status::ready) {
    Result<Fd> made = next_.get();
    last_ =
        made ? Result<Ruleset>(std::make_shared<const Fd>(std::move(*made))) : fail(made.error());
  }
  return next_.valid();
}

std::optional<Result<Confiner::Ruleset>> Confiner::get() {
  return is_busy() && net::now() < began_at_ + kPatience ? std::nullopt : last_;
}

}  // namespace ferry::agent
