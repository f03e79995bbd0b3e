#include "programs/controller/api/reservation.h"

#include "io/store/keys.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

using Batches = requests::ReservationBatches;

std::string prefix_of(const std::string& name) { return store::keys::kNewVms + name + "/"; }

// The reads come last, so each sees its own key and that of every earlier request for the name.
store::Transaction as_transaction(const Batches::Batch& batch) {
  store::Transaction transaction;
  for (const Batches::Release& release : batch.releases) {
    for (const std::string& key : release.keys) transaction.erase({key});
  }
  for (const Batches::Reservation& one : batch.reservations) transaction.put(one.key, one.purpose);
  for (const Batches::Reservation& one : batch.reservations) {
    transaction.read(store::Keys::under(prefix_of(one.name)));
  }
  return transaction;
}

Reservation found_in(const std::vector<store::Entry>& entries, const Batches::Reservation& asked) {
  const std::string prefix = prefix_of(asked.name);
  Reservation reservation{{asked.key}};
  for (const store::Entry& entry : entries) {
    if (!entry.key.starts_with(prefix) || entry.key == asked.key) continue;
    reservation.has_rival |= entry.value != asked.purpose;
    reservation.keys.push_back(entry.key);
  }
  return reservation;
}

}  // namespace

void Reservations::make(const std::string& name, const std::string& purpose, OnMade then) {
  on_made_[++last_id_] = std::move(then);
  const std::string key = prefix_of(name) + std::to_string(random_number());
  batches_.add(Batches::Reservation{last_id_, name, key, purpose});
  send();
}

void Reservations::release(const Reservation& reservation, Scope scope,
                           std::function<void()> then) {
  on_released_[++last_id_] = std::move(then);
  Batches::Release release{last_id_, reservation.keys};
  if (scope == Scope::kOwn) release.keys.resize(1);
  batches_.add(std::move(release));
  send();
}

void Reservations::send() {
  std::optional<Batches::Batch> next = batches_.poll();
  if (!next) return;
  store_loop_.post([this, batch = std::move(*next)] {
    loop_.post([this, batch, found = store_.commit(as_transaction(batch))] { take(batch, found); });
  });
}

void Reservations::take(const Batches::Batch& batch,
                        const store::StoreResult<store::Committed>& found) {
  batches_.handle_returned();
  send();
  for (const Batches::Release& one : batch.releases) on_released_.extract(one.id).mapped()();
  for (const Batches::Reservation& one : batch.reservations) {
    const OnMade then = std::move(on_made_.extract(one.id).mapped());
    found ? then(found_in(found->entries, one)) : then(fail(found.error()));
  }
}

}  // namespace ferry::controller
