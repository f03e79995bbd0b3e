#include "programs/controller/api/tokens.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <optional>
#include <sstream>

#include "base/clock.h"
#include "base/ids.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

constexpr size_t kShortestSecret = 16;
constexpr std::array<std::string_view, 3> kRoleNames{"viewer", "operator", "admin"};

std::optional<Role> parse_role(std::string_view name) {
  if (name == "read-only") return Role::kViewer;  // its name in the first release
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

// The end of a day, in UTC, that is written as 2027-01-31. No day means never.
std::optional<Duration> end_of_day(const std::string& day) {
  if (day.empty()) return Duration::max();
  tm date{};
  const char* end = ::strptime(day.c_str(), "%Y-%m-%d", &date);
  if (end == nullptr || *end != '\0') return std::nullopt;
  return std::clamp<time_t>(::timegm(&date) + 24h / 1s, 0, Duration::max() / 1s) * 1s;
}

}  // namespace

std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<> Tokens::load(const std::filesystem::path& file) {
  std::ifstream input(file);
  if (!input) return fail_with_errno("can't read " + file.string());
  std::map<std::string, User> users;
  std::string line;
  for (int number = 1; std::getline(input, line); ++number) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string role;
    std::string name;
    std::string secret;
    std::string last_day;
    std::string extra;
    if (!(words >> role)) continue;
    words >> name >> secret >> last_day >> extra;
    const auto known_role = parse_role(role);
    const auto expiry = end_of_day(last_day);
    if (!known_role || !is_valid_name(name) || secret.size() < kShortestSecret || !expiry ||
        !extra.empty()) {
      return fail(
          fmt::format("{}:{}: expected viewer, operator or admin, a name, {}+ characters, "
                      "and perhaps a last day such as 2027-01-31",
                      file.string(), number, kShortestSecret));
    }
    if (!users.emplace(sha256(secret), User{name, *known_role, *expiry}).second) {
      return fail(fmt::format("{}:{}: this secret is used twice", file.string(), number));
    }
  }
  const MutexLock lock(mutex_);
  users_ = std::move(users);
  return {};
}

Result<User> Tokens::find(std::string_view secret) const {
  const MutexLock lock(mutex_);
  const auto found = users_.find(sha256(secret));
  if (found == users_.end()) return fail("send a valid token as 'Authorization: Bearer SECRET'");
  if (unix_time() >= found->second.expires_at) return fail("this token has expired");
  return found->second;
}

}  // namespace ferry::controller
