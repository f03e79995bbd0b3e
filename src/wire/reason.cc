#include "wire/reason.h"

#include <fmt/format.h>

#include "base/text.h"

namespace ferry::wire {
namespace {

std::string_view form_of(Cause cause) {
  switch (cause) {
    case GUEST_ABSENT:
      return "the guest is not on this host";
    case GUEST_BUSY:
      return "the guest is not at rest";
    case GUEST_UNMOVABLE:
      return "the guest can't be moved: {}";
    case GUEST_DID_NOT_STOP:
      return "the guest did not stop: {}";
    case WRITES_UNTRACKED:
      return "the guest can't track its writes: {}";
    case STATE_TOO_LARGE:
      return "the guest's state is too large";
    case OVER_LIMIT:
      return "the guest can't move within its policy's limit: {}";
    case RAN_AFTER_COMMIT:
      return "the guest ran on its source after it had been handed over, so its pages there have "
             "changed";
    case GUEST_RECALLED:
      return "the guest ran on its source after it had been handed over";
    case LOAD_FAILED:
      return "the guest's state did not load: {}";
    case SOURCE_SLOW:
    case DESTINATION_SLOW:
      return "{} did not get ready in time";
    case START_SLOW:
      return "{} did not start the incoming guest in time";
    case RESERVATION_SLOW:
      return "{} did not reserve the guest's memory in time";
    case HOST_SILENT:
      return "{} went silent";
    case REFUSAL_UNHEARD:
      return "its destination has refused the guest, and its source can't be heard";
    case KEY_REVOKED:
      return "the other host's key has been revoked";
    case APPROVAL_REFUSED:
      return "the command before the move failed: {}";
    default:
      return "{}";
  }
}

// How 0.3's sentences begin, for those on which something depends. The first that fits counts.
// These never change, however today's sentences are reworded.
constexpr std::pair<std::string_view, Cause> kOldOpenings[] = {
    {"the guest ran on its source after it had been handed over, so its", RAN_AFTER_COMMIT},
    {"the guest is not on this host", GUEST_ABSENT},
    {"the guest is not at rest", GUEST_BUSY},
    {"the guest can't be moved", GUEST_UNMOVABLE},
    {"the guest did not stop", GUEST_DID_NOT_STOP},
    {"the guest can't track its writes", WRITES_UNTRACKED},
    {"the guest's state is too large", STATE_TOO_LARGE},
    {"the guest shut itself down", GUEST_SHUT_DOWN},
    {"no room: the host is out of memory", NO_MEMORY},
    {"the destination refused: no room: the host is out of memory", NO_MEMORY},
    {"the destination refused: the guest ran on its source after", GUEST_RECALLED},
    {"the destination refused", REFUSED},
    {"the image can't be read", SOURCE_FAILED},
    {"the image's run mark can't be cleared", SOURCE_FAILED},
    {"no room for the guest's state", SOURCE_FAILED},
    {"the command before the move failed", APPROVAL_REFUSED},
    {"neither host can be heard", SOURCE_UNHEARD},
    {"its source can't be heard", SOURCE_UNHEARD},
    {"its destination has refused the guest, and its source can't be heard", REFUSAL_UNHEARD},
};

}  // namespace

Reason because(Cause cause, std::string_view detail) {
  return {cause, fmt::format(fmt::runtime(form_of(cause)), detail)};
}

Reason as_refusal(const Reason& destinations) {
  // A refused guest never ran on its destination, so it has not run twice, whatever that host says.
  const Cause cause = destinations.cause;
  return {cause == NO_CAUSE || cause == RAN_AFTER_COMMIT ? REFUSED : cause,
          "the destination refused: " + destinations.text};
}

Blame blame_for(Cause cause) {
  switch (cause) {
    case REFUSED:
    case NO_MEMORY:
    case START_FAILED:
    case LOAD_FAILED:
      return Blame::kDestinationOrGuest;
    case GUEST_ABSENT:
    case GUEST_BUSY:
    case GUEST_UNMOVABLE:
    case GUEST_SHUT_DOWN:
    case GUEST_DID_NOT_STOP:
    case WRITES_UNTRACKED:
    case STATE_TOO_LARGE:
    case RAN_AFTER_COMMIT:
    case DIED_BEFORE_COMMIT:
    case GUEST_RECALLED:
    case OVER_LIMIT:
    case SOURCE_FAILED:
    case SOURCE_SLOW:
    case WITHDRAWN:
    case APPROVAL_REFUSED:
    case ORDER_OUTDATED:
      return Blame::kNotTheDestination;
    default:
      return Blame::kEitherHost;
  }
}

std::string name_of(Cause cause) { return cause == NO_CAUSE ? "" : lower_case(Cause_Name(cause)); }

Cause cause_named(std::string_view name) {
  for (int number = Cause_MIN; number <= Cause_MAX; ++number) {
    if (name_of(static_cast<Cause>(number)) == name) return static_cast<Cause>(number);
  }
  return NO_CAUSE;
}

Reason coded(Cause cause, std::string text) {
  for (const auto& [opening, meant] : kOldOpenings) {
    if (cause == NO_CAUSE && text.starts_with(opening)) cause = meant;
  }
  return {cause, std::move(text)};
}

Orders::Verdict abort_verdict(const Reason& reason) {
  Orders::Verdict verdict;
  verdict.set_kind(Orders::Verdict::ABORT);
  set_reason(verdict, reason);
  return verdict;
}

}  // namespace ferry::wire
