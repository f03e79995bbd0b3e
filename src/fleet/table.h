#pragma once

#include <map>
#include <string_view>
#include <unordered_map>

#include "base/check.h"

namespace ferry::fleet {

// Items by name: walked in order, as lists and repeatable runs need, but found by hash, since
// a cell looks up hundreds of thousands a second. Items never move.
template <typename Id, typename Item>
class Table {
  using Items = std::map<Id, Item>;

 public:
  using key_type = Id;
  using iterator = typename Items::iterator;
  using const_iterator = typename Items::const_iterator;

  Table() = default;
  Table(Table&&) = default;

  iterator begin() { return items_.begin(); }
  iterator end() { return items_.end(); }
  const_iterator begin() const { return items_.begin(); }
  const_iterator end() const { return items_.end(); }
  const_iterator upper_bound(const Id& id) const { return items_.upper_bound(id); }
  size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }

  iterator find(const Id& id) {
    const auto found = index_.find(id.value);
    return found == index_.end() ? end() : found->second;
  }
  const_iterator find(const Id& id) const { return const_cast<Table&>(*this).find(id); }
  bool contains(const Id& id) const { return index_.contains(id.value); }

  Item& at(const Id& id) {
    const iterator found = find(id);
    FERRY_CHECK(found != end());
    return found->second;
  }
  const Item& at(const Id& id) const { return const_cast<Table&>(*this).at(id); }

  std::pair<iterator, bool> try_emplace(const Id& id) {
    if (const iterator found = find(id); found != end()) return {found, false};
    const iterator added = items_.try_emplace(id).first;
    index_.emplace(added->first.value, added);
    return {added, true};
  }
  Item& operator[](const Id& id) { return try_emplace(id).first->second; }

  void erase(const Id& id) {
    if (const auto entry = index_.extract(id.value)) items_.erase(entry.mapped());
  }

 private:
  Items items_;
  std::unordered_map<std::string_view, iterator> index_;
};

}  // namespace ferry::fleet
