#include "programs/controller/api/reservation.h"

#include <ranges>

#include "io/store/keys.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {

void Reservation::make(const ApiParts& parts, const std::string& name, const std::string& purpose,
                       std::function<void(const Result<Reservation>&)> then) {
  const std::string prefix = store::keys::kNewVms + name + "/";
  const std::string key = prefix + std::to_string(random_number());
  parts.store_loop.post([&parts, prefix, key, purpose, then = std::move(then)] {
    const auto found = parts.services.store.commit(
        store::Transaction().put(key, purpose).read(store::Keys::under(prefix)));
    if (!found) return parts.loop.post([then, why = found.error()] { then(fail(why)); });
    Reservation reservation;
    reservation.keys_ = {key};
    for (const store::Entry& entry : found->entries) {
      reservation.has_rival_ |= entry.value != purpose;
      if (entry.key != key) reservation.keys_.push_back(entry.key);
    }
    parts.loop.post([then, reservation] { then(reservation); });
  });
}

void Reservation::release(const ApiParts& parts, Scope scope, std::function<void()> then) const {
  store::Transaction erasure;
  const size_t most = scope == Scope::kOwn ? 1 : store::Transaction::kMaxSteps;
  for (const std::string& key : keys_ | std::views::take(most)) erasure.erase({key});
  parts.store_loop.post([&parts, erasure, then = std::move(then)] {
    std::ignore = parts.services.store.commit(erasure);
    parts.loop.post(then);
  });
}

}  // namespace ferry::controller
