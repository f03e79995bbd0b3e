#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "io/store/client.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// The audit entries that leaders have stored with their changes, and that are yet to be moved to
// the list of events. Their requests may have been answered already. Each key under keys::kAccepted
// has an EventBatch, and is erased by the transaction that lists its entries.
class AcceptedEntries {
 public:
  static constexpr int kMostInAKey = 128;

  // What one transaction can move.
  struct Portion {
    std::vector<api::Event> events;  // in the order in which they were stored
    std::vector<store::Keys> to_erase;
    size_t keys = 0;
    bool is_last = true;
  };

  void replace(std::vector<store::Entry> found);
  Portion oldest() const;
  void drop(const Portion& oldest);

  bool empty() const { return found_.empty(); }
  store::Revision latest() const { return empty() ? 0 : found_.back().written_at; }
  bool has_any_up_to(store::Revision revision) const {
    return !empty() && found_.front().written_at <= revision;
  }

 private:
  std::deque<store::Entry> found_;  // oldest first
};

}  // namespace ferry::controller
