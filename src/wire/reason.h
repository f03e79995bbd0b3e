#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "wire/control.pb.h"

namespace ferry::wire {

// A cause, and the sentence that tells people of it. Only the cause may decide anything.
struct Reason {
  Cause cause = NO_CAUSE;
  std::string text;

  bool empty() const { return cause == NO_CAUSE && text.empty(); }
  bool operator==(const Reason&) const = default;
};

// Makes the cause's sentence, around the detail if it has a place for one.
Reason because(Cause cause, std::string_view detail = {});

// A Result whose failure has a cause.
template <typename T = void>
using Attempt = tl::expected<T, Reason>;
using ferry::fail;
inline tl::unexpected<Reason> fail(Cause cause, std::string_view detail = {}) {
  return tl::unexpected<Reason>(because(cause, detail));
}

// The destination's reason, as the source and the leader tell it.
Reason as_refusal(const Reason& destinations);

// Whose doing a failed move may be.
enum class Blame {
  kNotTheDestination,
  kDestinationOrGuest,  // it could not take this guest, and may take another
  kEitherHost,
};
Blame blame_for(Cause cause);

// As in the API. NO_CAUSE is the empty name, and stands for any name that is not known.
std::string name_of(Cause cause);
Cause cause_named(std::string_view name);

// Release 0.3 stored sentences with no code. This alone reads their words.
Reason coded(Cause cause, std::string text);

// For any message that has a `cause` and a `reason`.
Reason reason_in(const auto& message) { return coded(message.cause(), message.reason()); }
void set_reason(auto& message, const Reason& reason) {
  message.set_cause(reason.cause);
  message.set_reason(reason.text);
}

Orders::Verdict abort_verdict(const Reason& reason);

}  // namespace ferry::wire
