#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace ferry {

// A value, or a sentence that says why there is none.
template <typename T = void>
class [[nodiscard]] Result : public tl::expected<T, std::string> {
 public:
  using tl::expected<T, std::string>::expected;
};

using Failure = tl::unexpected<std::string>;

inline Failure fail(std::string why) { return Failure(std::move(why)); }

// A failure that reads "what: the text of errno".
Failure fail_with_errno(std::string_view what);

}  // namespace ferry
