// Names are dear to look up in a large cell, so whatever is visited often is held by address.
#pragma once

#include <algorithm>
#include <map>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace ferry::fleet {

struct ByName {
  using is_transparent = void;

  static std::string_view text(std::string_view name) { return name; }
  template <typename Tag>
  static std::string_view text(const Id<Tag, std::string>& id) {
    return id.value;
  }
  bool operator()(const auto& a, const auto& b) const { return text(a) < text(b); }
};

// Owns its items, and can be searched without making an id.
template <typename Id, typename Item>
using Table = std::map<Id, Item, ByName>;

template <typename Map>
auto* find(Map& map, const auto& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

// Some of a table's items, in order of name. An item must leave here before it leaves the table.
template <typename Item>
class Members {
 public:
  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }
  size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }

  Item* find(std::string_view name) const {
    const auto place = place_of(name);
    return place != end() && (*place)->name == name ? *place : nullptr;
  }

  void insert(Item& item) {
    const auto place = place_of(item.name);
    if (place == end() || *place != &item) items_.insert(place, &item);
  }

  void erase(const Item& item) { std::erase(items_, &item); }

 private:
  auto place_of(std::string_view name) const {
    return std::ranges::lower_bound(items_, name, {}, &Item::name);
  }

  std::vector<Item*> items_;
};

}  // namespace ferry::fleet
