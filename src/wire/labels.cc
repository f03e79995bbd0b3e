#include "wire/labels.h"

#include <algorithm>
#include <map>
#include <set>

namespace ferry::wire {
namespace {

constexpr int kMostLabels = 16;
constexpr size_t kLongestWord = 63;
constexpr size_t kLongestSelector = 512;

bool is_status(std::string_view text) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.' || c == '/';
  };
  return !text.empty() && text.size() <= kLongestWord && std::ranges::all_of(text, allowed);
}

bool is_built_in(std::string_view key) { return key == "name" || key == "rack" || key == "cell"; }

struct Term {
  std::string_view key;
  std::optional<std::string_view> value;
  bool negated = false;
};

Term parse_term(std::string_view text) {
  const size_t equals = text.find('=');
  if (equals == std::string_view::npos) {
    return {.key = text.substr(text.starts_with('!')), .negated = text.starts_with('!')};
  }
  const bool negated = text.substr(0, equals).ends_with('!');
  return {text.substr(0, equals - negated), text.substr(equals + 1), negated};
}

bool all_terms(std::string_view selector, auto holds) {
  for (size_t at = 0; !selector.empty() && at <= selector.size();) {
    const size_t end = std::min(selector.find(',', at), selector.size());
    if (!holds(parse_term(selector.substr(at, end - at)))) return false;
    at = end + 1;
  }
  return true;
}

bool holds(const Term& term, const Labelled& subject) {
  const std::optional<std::string_view> value = subject.value_of(term.key);
  return (term.value ? value == term.value : value.has_value()) != term.negated;
}

}  // namespace

Result<> check_labels(const Labels& labels) {
  if (labels.size() > kMostLabels) return fail("there may be at most 16 labels");
  std::set<std::string_view> keys{"name", "rack", "cell"};
  for (const std::string& label : labels) {
    const Term term = parse_term(label);
    if (term.negated || !is_status(term.key) || !is_status(term.value.value_or(""))) {
      return fail("a label is KEY=VALUE, each of 1 to 63 letters, digits, '-', '_', '.' or '/'");
    }
    if (!keys.insert(term.key).second) {
      return fail("the label '" + std::string(term.key) + "' is given twice, or is Ferry's own");
    }
  }
  return {};
}

bool is_label_key(std::string_view text) { return is_status(text) && !is_built_in(text); }

Result<Labels> change_labels(const Labels& old, const Labels& set, const Labels& remove) {
  for (const std::string& key : remove) {
    if (key.empty() || key.find('=') != std::string::npos) {
      return fail("a label is removed by its key alone, and not by '" + key + "'");
    }
  }
  Labels labels = set;
  for (const std::string& label : old) {
    const std::string_view key = parse_term(label).key;
    if (!Labelled{set}.value_of(key) && std::ranges::count(remove, key) == 0) *labels.Add() = label;
  }
  std::ranges::sort(labels);
  if (auto checked = check_labels(labels); !checked) return fail(checked.error());
  return labels;
}

std::optional<std::string_view> Labelled::value_of(std::string_view key) const {
  if (key == "name") return name;
  if (key == "rack" && !rack.empty()) return rack;
  if (key == "cell" && !cell.empty()) return cell;
  for (const std::string_view label : labels) {
    if (label.size() > key.size() && label.starts_with(key) && label[key.size()] == '=') {
      return label.substr(key.size() + 1);
    }
  }
  return std::nullopt;
}

Result<> check_selector(std::string_view selector) {
  const auto is_sound = [](const Term& term) {
    return is_status(term.key) && (!term.value || is_status(*term.value));
  };
  if (selector.size() <= kLongestSelector && all_terms(selector, is_sound)) return {};
  if (selector.find(' ') != std::string_view::npos) {
    return fail("this selector has a space: write it without any, as in tier=db,!gpu");
  }
  return fail("a selector is KEY=VALUE, KEY!=VALUE, KEY or !KEY, or several with commas between");
}

Result<> check_guest_selector(std::string_view selector) {
  if (auto checked = check_selector(selector); !checked) return checked;
  const auto is_of_guests = [](const Term& term) {
    return term.key == "name" || !is_built_in(term.key);
  };
  if (!all_terms(selector, is_of_guests)) {
    return fail("this selector is for guests, and only hosts have a rack or a cell");
  }
  std::map<std::string_view, std::string_view> values;
  const auto can_hold = [&](const Term& term) {
    return term.negated || !term.value ||
           values.emplace(term.key, *term.value).first->second == *term.value;
  };
  if (all_terms(selector, can_hold)) return {};
  return fail(
      "this selector matches nothing, since a comma means 'and': write a rule for each value");
}

bool selects(std::string_view selector, const Labelled& subject) {
  return all_terms(selector, [&](const Term& term) { return holds(term, subject); });
}

std::optional<bool> selects_unlabelled(std::string_view selector, const Labelled& subject) {
  const auto is_known = [](const Term& term) { return is_built_in(term.key); };
  const auto may_hold = [&](const Term& term) { return !is_known(term) || holds(term, subject); };
  if (!all_terms(selector, may_hold)) return false;
  return all_terms(selector, is_known) ? std::optional(true) : std::nullopt;
}

}  // namespace ferry::wire
