#include "controller/api/tokens.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "base/ids.h"
#include "controller/crypto.h"

namespace ferry::controller {
namespace {

constexpr size_t kShortestSecret = 16;

}  // namespace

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
    std::string extra;
    if (!(words >> role)) continue;
    words >> name >> secret >> extra;
    if ((role != "admin" && role != "read-only") || !is_valid_name(name) ||
        secret.size() < kShortestSecret || !extra.empty()) {
      return fail(fmt::format("{}:{}: expected admin or read-only, a name, and {}+ characters",
                              file.string(), number, kShortestSecret));
    }
    if (!users.emplace(sha256(secret), User{name, role == "admin"}).second) {
      return fail(fmt::format("{}:{}: this secret is used twice", file.string(), number));
    }
  }
  const std::lock_guard lock(mutex_);
  users_ = std::move(users);
  return {};
}

std::optional<User> Tokens::find(std::string_view secret) const {
  const std::lock_guard lock(mutex_);
  const auto found = users_.find(sha256(secret));
  if (found == users_.end()) return std::nullopt;
  return found->second;
}

}  // namespace ferry::controller
