// Labels on hosts and guests, and the selectors that pick by them, as in Kubernetes.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ferry::wire {

// Each is "KEY=VALUE". A list, unlike a map, has one encoding, so specs can be compared as bytes.
using Labels = google::protobuf::RepeatedPtrField<std::string>;

// At most 16, with different keys. `name`, `rack` and `cell` are taken: every host has all three,
// and every guest a name.
Result<> check_labels(const Labels& labels);

// The key of one label that guests can share: no value, no comma, and none of Ferry's own.
bool is_label_key(std::string_view text);

// Sorted, and checked. `remove` lists keys.
Result<Labels> change_labels(const Labels& old, const Labels& set, const Labels& remove);

// The full set of labels that a selector is matched against, including the built-in ones.
struct Labelled {
  const Labels& labels;
  std::string_view name;
  std::string_view rack;
  std::string_view cell;

  std::optional<std::string_view> value_of(std::string_view key) const;
};

// A selector is a comma-separated list of terms, which must all hold: KEY=VALUE, KEY!=VALUE, KEY
// (the label exists) or !KEY. The empty selector matches everything.
Result<> check_selector(std::string_view selector);
// Also refuses one that asks for a rack or a cell, which guests lack, or for two values of a label.
Result<> check_guest_selector(std::string_view selector);
bool selects(std::string_view selector, const Labelled& subject);
// For a subject of which only the built-in labels are known. Nothing, if they don't decide it.
std::optional<bool> selects_unlabelled(std::string_view selector, const Labelled& subject);

}  // namespace ferry::wire
