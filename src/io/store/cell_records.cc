#include "io/store/cell_records.h"

#include <set>
#include <thread>

#include "io/store/keys.h"

namespace ferry::store {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr size_t kMaxChanges = Transaction::kMaxSteps - 1;  // one step moves the fence
constexpr size_t kFullTransactionBytes = 512 * kKiB;        // etcd takes 1.5 MiB

std::string fence_value(const std::string& term_name, uint64_t transactions) {
  return term_name + "/" + std::to_string(transactions);
}

}  // namespace

CellRecords::CellRecords(Client& client, CellId cell, std::string term_name)
    : client_(client), cell_(std::move(cell)), term_name_(std::move(term_name)) {}

std::string CellRecords::opening_fence(const std::string& term_name) {
  return fence_value(term_name, 0);
}

template <typename Attempt>
auto CellRecords::persist(Attempt attempt) -> decltype(attempt()) {
  while (!abandoned_) {
    if (auto result = attempt()) return result;
    std::this_thread::sleep_for(kRetryPause);
  }
  return fail("the term was abandoned");
}

Result<std::vector<Entry>> CellRecords::load() {
  auto entries = persist([&] { return client_.list(Keys::under(keys::records(cell_))); });
  // This empty transaction fails unless the records came from the same store that elected us.
  if (auto fenced = commit({}); !fenced) return fail(fenced.error());
  return entries;
}

Result<> CellRecords::apply(const std::vector<Change>& changes) {
  const std::string prefix = keys::records(cell_);
  for (auto next = changes.begin(); next != changes.end();) {
    Transaction transaction;
    std::set<std::string_view> touched;  // etcd refuses a key twice in one transaction
    size_t bytes = 0;
    for (; next != changes.end() && touched.size() < kMaxChanges && bytes < kFullTransactionBytes &&
           touched.insert(next->key).second;
         ++next) {
      if (next->value) {
        transaction.put(prefix + next->key, *next->value);
        bytes += next->value->size();
      } else {
        transaction.erase({prefix + next->key});
      }
    }
    if (auto committed = commit(std::move(transaction)); !committed) return committed;
  }
  return {};
}

Result<> CellRecords::commit(Transaction transaction) {
  const std::string fence = keys::fence(cell_);
  const std::string moved = fence_value(term_name_, transactions_ + 1);
  transaction.if_value(fence, fence_value(term_name_, transactions_))
      .put(fence, moved)
      .otherwise_read(fence);
  const auto committed = persist([&] { return client_.commit_in_group(transaction); });
  if (!committed) return fail(committed.error());
  const bool landed_earlier = !committed->entries.empty() && committed->entries[0].value == moved;
  if (!committed->succeeded && !landed_earlier) {
    return fail("the store has another leader, or has lost writes");
  }
  ++transactions_;
  return {};
}

}  // namespace ferry::store
