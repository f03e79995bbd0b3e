#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/store/client.h"

namespace ferry::store {

// One leader's access to its cell's records.
//
// The cell's fence key names the leader's term and counts its transactions. Each transaction
// compares that count and raises it. So no transaction can land after an election, twice, out of
// order, or on a store that has lost an earlier one.
//
// A value may have any size. One that is too large for etcd is written in pieces, under keys of
// their own, and replaces the old value only when its own key is made to name those pieces.
//
// A leader loads all of a write or none of it. One that needs several transactions is first stored
// as a single value, which goes when the write is over. If load() finds that, it finishes the
// write.
class CellRecords {
 public:
  struct Change {
    std::string key;
    std::optional<std::string> value;  // none: erase the key
  };

  // `term_name` is never used twice, even by an emptied store.
  CellRecords(Client& client, CellId cell, std::string term_name);

  // What the transaction that elects the leader must write to the fence.
  static std::string opening_fence(const std::string& term_name);

  // For a cell that will have no leader again: finishes a write that its last one left unfinished.
  static Result<> finish_for(Client& client, const CellId& cell);

  // Call one at a time. Both keep trying while the store is out of reach, and fail only if the term
  // has ended or been abandoned, or the store refuses a write for good.
  Result<std::vector<Entry>> load();
  // `accepted` is stored under keys::kAccepted, by the very transaction that decides the write.
  StoreResult<> apply(const std::vector<Change>& changes, const std::string& accepted = "");

  // Makes load() and the writes give up. Thread-safe.
  void abandon() { abandoned_ = true; }

 private:
  std::vector<Change> in_pieces(const std::vector<Change>& changes);
  Result<std::vector<Entry>> join_pieces(std::vector<Entry> entries);
  // `accepted` goes with the first step that has `deciding_key`, or else with the last.
  StoreResult<> write(const std::vector<Change>& steps, std::string accepted = "",
                      const std::string& deciding_key = "");
  StoreResult<> commit(Transaction transaction);
  template <typename Attempt>
  auto persist(Attempt attempt) -> decltype(attempt());

  Client& client_;
  const CellId cell_;
  const std::string term_name_;
  uint64_t transactions_ = 0;
  uint64_t values_cut_ = 0;
  std::map<std::string, std::vector<std::string>> pieces_;  // their keys, by that of their value
  std::vector<std::string> stray_pieces_;                   // of a write that was cut short
  std::atomic<bool> abandoned_ = false;
};

}  // namespace ferry::store
