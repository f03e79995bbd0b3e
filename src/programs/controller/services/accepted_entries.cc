#include "programs/controller/services/accepted_entries.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <string>

namespace ferry::controller {
namespace {

// Both leave room in the transaction for a full batch of other events.
constexpr size_t kMostBytes = 160 * kKiB;
constexpr size_t kMostWriters = 100;

}  // namespace

void AcceptedEntries::replace(std::vector<store::Entry> found) {
  std::ranges::stable_sort(found, {}, &store::Entry::written_at);
  found_.assign(std::make_move_iterator(found.begin()), std::make_move_iterator(found.end()));
}

// A leader numbers its keys in the order of its writes, under a name that no other term has. So one
// range covers all of its keys that are taken here, and none that it writes later.
AcceptedEntries::Portion AcceptedEntries::oldest() const {
  Portion portion;
  std::map<std::string, std::string> last_keys;  // by the leader's prefix
  size_t bytes = 0;
  for (const store::Entry& entry : found_) {
    bytes += entry.value.size();
    if (portion.keys > 0 && (bytes > kMostBytes || last_keys.size() == kMostWriters)) break;
    ++portion.keys;
    last_keys[entry.key.substr(0, entry.key.rfind('/') + 1)] = entry.key;
    EventBatch batch;
    if (!batch.ParseFromString(entry.value)) continue;
    std::ranges::move(*batch.mutable_events(), std::back_inserter(portion.events));
  }
  portion.is_last = portion.keys == found_.size();
  for (const auto& [prefix, last] : last_keys) portion.to_erase.push_back({prefix, last + '\0'});
  return portion;
}

void AcceptedEntries::drop(const Portion& oldest) {
  found_.erase(found_.begin(), found_.begin() + static_cast<std::ptrdiff_t>(oldest.keys));
}

}  // namespace ferry::controller
