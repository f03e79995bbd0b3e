#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

namespace ferry {

// A value that can't be mixed up with another kind of the same representation.
template <typename Tag, typename Value>
struct Id {
  Value value{};

  Id() = default;
  constexpr explicit Id(Value initial) : value(std::move(initial)) {}
  auto operator<=>(const Id&) const = default;
};

using HostId = Id<struct HostTag, std::string>;
using RackId = Id<struct RackTag, std::string>;
using CellId = Id<struct CellTag, std::string>;
using VmId = Id<struct VmTag, std::string>;
using JobId = Id<struct JobTag, std::string>;
using MigrationId = Id<struct MigrationTag, std::string>;

using Term = Id<struct TermTag, uint64_t>;                // one leader's time in office
using Incarnation = Id<struct IncarnationTag, uint64_t>;  // one boot of a host; random
using Generation = Id<struct GenerationTag, uint64_t>;    // rises by one at each handover
using Epoch = Id<struct EpochTag, uint64_t>;              // one channel of a migration
using PageIndex = Id<struct PageTag, uint64_t>;

constexpr size_t kMaxNameBytes = 63;

// Names become file names, store keys and commands' arguments: letters, digits, '-', '_' and '.'
// only, and neither '-' nor '.' first.
bool is_valid_name(std::string_view name);

}  // namespace ferry

template <typename Tag, typename Value>
struct std::hash<ferry::Id<Tag, Value>> {
  size_t operator()(const ferry::Id<Tag, Value>& id) const { return std::hash<Value>{}(id.value); }
};
