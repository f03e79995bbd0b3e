#include "io/store/cell_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>
#include <sstream>
#include <thread>
#include <utility>

#include "io/store/keys.h"

namespace ferry::store {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr size_t kMaxChanges = Transaction::kMaxSteps - 2;  // the fence, and audit entries
constexpr size_t kFullTransactionBytes = 512 * kKiB;        // etcd takes 1.5 MiB
constexpr size_t kPieceBytes = 512 * kKiB;
const std::string kPieces = "pieces/";
const std::string kUnfinished = "unfinished";
// Begins a list of pieces' keys. No protobuf message begins with a zero byte.
const std::string kListOfPieces("\0pieces", 7);

std::string fence_value(const std::string& term_name, uint64_t transactions) {
  return term_name + "/" + std::to_string(transactions);
}

using Changes = std::vector<CellRecords::Change>;

// Those from `first` to the result go into one transaction.
Changes::const_iterator end_of_transaction(Changes::const_iterator first,
                                           Changes::const_iterator end) {
  std::set<std::string_view> touched;  // etcd refuses a key twice in one transaction
  size_t bytes = 0;
  for (; first != end && touched.size() < kMaxChanges && bytes < kFullTransactionBytes &&
         touched.insert(first->key).second;
       ++first) {
    if (first->value) bytes += first->value->size();
  }
  return first;
}

Transaction as_transaction(const std::string& prefix,
                           std::span<const CellRecords::Change> changes) {
  Transaction transaction;
  for (const auto& [key, value] : changes) {
    value ? transaction.put(prefix + key, *value) : transaction.erase({prefix + key});
  }
  return transaction;
}

Result<Changes> changes_in(const std::string& unfinished) {
  etcd::TxnRequest request;
  if (!request.ParseFromString(unfinished)) return fail("an unfinished write can't be read");
  Changes changes;
  for (const etcd::RequestOp& step : request.success()) {
    changes.push_back(step.has_put() ? CellRecords::Change{step.put().key(), step.put().value()}
                                     : CellRecords::Change{step.delete_range().key()});
  }
  return changes;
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
    if (auto result = attempt(); result || result.failed_as(Refusal::kForGood)) {
      return result;
    }
    std::this_thread::sleep_for(kRetryPause);
  }
  return fail("the term was abandoned");
}

Result<std::vector<Entry>> CellRecords::load() {
  auto entries = persist([&] { return client_.list(Keys::under(keys::records(cell_))); });
  // This empty transaction fails unless the records came from the same store that elected us.
  if (auto fenced = commit({}); !fenced) return fail(fenced.error());
  if (entries) entries = join_pieces(std::move(*entries));
  if (!entries) return entries;
  const auto unfinished =
      std::ranges::find(*entries, keys::records(cell_) + kUnfinished, &Entry::key);
  if (unfinished == entries->end()) return entries;
  // Nothing has been written since, so it does no harm to repeat the part that was stored.
  Result<Changes> changes = changes_in(unfinished->value);
  if (!changes) return fail(changes.error());
  changes->push_back({kUnfinished});
  if (auto finished = write(in_pieces(*changes)); !finished) return fail(finished.error());
  return load();
}

Result<> CellRecords::finish_for(Client& client, const CellId& cell) {
  const auto found = client.commit(
      Transaction().read({keys::records(cell) + kUnfinished}).read({keys::fence(cell)}));
  if (!found) return fail(found.error());
  if (found->entries.size() < 2) return {};
  const Revision fence = found->entries[1].written_at;
  const std::string term_name = "finisher-" + std::to_string(fence);
  const auto fenced = client.commit(Transaction()
                                        .if_written_at(keys::fence(cell), fence)
                                        .put(keys::fence(cell), opening_fence(term_name)));
  if (!fenced) return fail(fenced.error());
  if (!fenced->succeeded)
    return fail("another controller writes the records of cell " + cell.value);
  const auto loaded = CellRecords(client, cell, term_name).load();
  return loaded ? Result<>() : fail(loaded.error());
}

Result<std::vector<Entry>> CellRecords::join_pieces(std::vector<Entry> entries) {
  const std::string prefix = keys::records(cell_);
  pieces_.clear();
  stray_pieces_.clear();
  std::map<std::string, std::string> pieces;
  std::erase_if(entries, [&](Entry& entry) {
    if (!entry.key.starts_with(prefix + kPieces)) return false;
    pieces[entry.key.substr(prefix.size())] = std::move(entry.value);
    return true;
  });
  for (Entry& entry : entries) {
    if (!entry.value.starts_with(kListOfPieces)) continue;
    std::istringstream list(std::exchange(entry.value, "").substr(kListOfPieces.size()));
    for (std::string key; std::getline(list, key);) {
      const auto piece = pieces.extract(key);
      if (!piece) return fail(entry.key + " lacks its piece " + key);
      entry.value += piece.mapped();
      pieces_[entry.key.substr(prefix.size())].push_back(key);
    }
  }
  for (const auto& [key, value] : pieces) stray_pieces_.push_back(key);
  return entries;
}

std::vector<CellRecords::Change> CellRecords::in_pieces(const std::vector<Change>& changes) {
  std::vector<Change> steps;
  for (std::string& key : std::exchange(stray_pieces_, {})) steps.push_back({std::move(key)});
  for (const Change& change : changes) {
    const auto old = pieces_.extract(change.key);
    if (change.value && change.value->size() > kPieceBytes) {
      const std::string stem = kPieces + term_name_ + "/" + std::to_string(++values_cut_) + "/";
      std::string list = kListOfPieces;
      for (size_t offset = 0; offset < change.value->size(); offset += kPieceBytes) {
        const std::string& key = pieces_[change.key].emplace_back(stem + std::to_string(offset));
        steps.push_back({key, change.value->substr(offset, kPieceBytes)});
        list += key + "\n";
      }
      steps.push_back({change.key, std::move(list)});
    } else {
      steps.push_back(change);
    }
    if (!old) continue;
    for (const std::string& key : old.mapped()) steps.push_back({key});
  }
  return steps;
}

StoreResult<> CellRecords::apply(const std::vector<Change>& changes, const std::string& accepted) {
  Changes steps = in_pieces(changes);
  if (changes.size() < 2 || end_of_transaction(steps.begin(), steps.end()) == steps.end()) {
    return write(steps, accepted, changes.empty() ? "" : changes[0].key);
  }
  Changes guarded =
      in_pieces({{kUnfinished, as_transaction("", changes).request().SerializeAsString()}});
  std::ranges::move(steps, std::back_inserter(guarded));
  std::ranges::move(in_pieces({{kUnfinished}}), std::back_inserter(guarded));
  return write(guarded, accepted, kUnfinished);
}

StoreResult<> CellRecords::write(const std::vector<Change>& steps, std::string accepted,
                                 const std::string& deciding_key) {
  for (auto next = steps.begin(); next != steps.end() || !accepted.empty();) {
    const auto first = std::exchange(next, end_of_transaction(next, steps.end()));
    Transaction transaction = as_transaction(keys::records(cell_), {first, next});
    const bool decides =
        next == steps.end() || std::ranges::find(first, next, deciding_key, &Change::key) != next;
    if (decides && !accepted.empty()) {
      transaction.put(
          fmt::format("{}{}/{}/{:020}", keys::kAccepted, cell_.value, term_name_, transactions_),
          std::exchange(accepted, ""));
    }
    if (auto committed = commit(std::move(transaction)); !committed) return committed;
  }
  return {};
}

StoreResult<> CellRecords::commit(Transaction transaction) {
  const std::string fence = keys::fence(cell_);
  const std::string moved = fence_value(term_name_, transactions_ + 1);
  transaction.if_value(fence, fence_value(term_name_, transactions_))
      .put(fence, moved)
      .otherwise_read(fence);
  const auto committed = persist([&] { return client_.commit_in_group(transaction); });
  if (!committed) return committed.failure();
  const bool landed_earlier = !committed->entries.empty() && committed->entries[0].value == moved;
  if (!committed->succeeded && !landed_earlier) {
    return fail("the store has another leader, or has lost writes");
  }
  ++transactions_;
  return {};
}

}  // namespace ferry::store
