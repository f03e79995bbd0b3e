#include "core/fleet/model/decisions.h"

namespace ferry::fleet {
namespace {

constexpr std::nullopt_t kAny = std::nullopt;

// clang-format off
constexpr Rule kRules[] = {
  // it was         and all of these hold          so it becomes
  {Life::DELETING,  kNothingLeft | kAccountedFor,  Life::DELETED},
  {Life::FAILED,    kDeletionAsked,                Life::DELETED},
  {kAny,            kDeletionAsked,                Life::DELETING},
  {kAny,            kContested,                    Life::CONFLICT},
  {kAny,            kRuns,                         Life::ALIVE},
  {kAny,            kStartAsked,                   Life::CREATING},
  {Life::DELETING,  0,                             Life::DELETING},
  {kAny,            kHasBothHalves,                Life::ALIVE},
  {Life::CREATING,  kNothingLeft | kAccountedFor,  Life::FAILED},
  {Life::FAILED,    kNothingLeft,                  Life::FAILED},
  {kAny,            kCannotRun | kAccountedFor,    Life::LOST},
  {Life::CONFLICT,  0,                             Life::ALIVE},
};
// clang-format on

}  // namespace

std::span<const Rule> rules() { return kRules; }

Life::Life next_life(Life::Life was, Facts facts) {
  for (const Rule& rule : kRules) {
    if (rule.was.value_or(was) == was && (facts & rule.all_of) == rule.all_of) return rule.becomes;
  }
  return was;
}

}  // namespace ferry::fleet
