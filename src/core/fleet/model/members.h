// Looking up an id is slow in a large cell, so whatever is visited often is held by address.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace ferry::fleet {

// Owns its items, by id.
template <typename Item>
using Table = std::map<std::string, Item, std::less<>>;

template <typename Item>
const Item* find(const Table<Item>& table, std::string_view id) {
  const auto entry = table.find(id);
  return entry == table.end() ? nullptr : &entry->second;
}

// Some of a table's items, in order of id. An item must leave here before it leaves the table.
template <typename Item>
class Members {
 public:
  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }

  const Item* find(std::string_view id) const {
    const auto place = place_of(id);
    return place != end() && (*place)->id == id ? *place : nullptr;
  }

  void set(const Item& item, bool is_member) {
    const auto place = place_of(item.id);
    const bool was_member = place != end() && *place == &item;
    if (is_member && !was_member) items_.insert(place, &item);
    if (was_member && !is_member) items_.erase(place);
  }

 private:
  auto place_of(std::string_view id) const {
    return std::ranges::lower_bound(items_, id, {}, &Item::id);
  }

  std::vector<const Item*> items_;
};

}  // namespace ferry::fleet
