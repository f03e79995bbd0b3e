#include "io/store/cell_records.h"

#include <set>
#include <sstream>
#include <thread>
#include <utility>

#include "io/store/keys.h"

namespace ferry::store {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr size_t kMaxChanges = Transaction::kMaxSteps - 1;  // one step moves the fence
constexpr size_t kFullTransactionBytes = 512 * kKiB;        // etcd takes 1.5 MiB
constexpr size_t kPieceBytes = 512 * kKiB;
const std::string kPieces = "pieces/";
// Begins a list of pieces' keys. No protobuf message begins with a zero byte.
const std::string kListOfPieces("\0pieces", 7);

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
    if (auto result = attempt(); result || result.error().starts_with(Client::kRefused)) {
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
  return entries ? join_pieces(std::move(*entries)) : entries;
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

Result<> CellRecords::apply(const std::vector<Change>& whole_changes) {
  const std::vector<Change> changes = in_pieces(whole_changes);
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
