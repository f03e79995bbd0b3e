#include "programs/controller/services/withdrawals.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/clock.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

std::string mark_of(const std::string& token, Role role) {
  return sha256(fmt::format("{} {}", name_of(role), token));
}

// When it was put there. A file that is moved back, or copied with its date, keeps an old mtime.
int64_t date_of(const std::filesystem::path& file) {
  struct stat target{}, link{};
  if (::stat(file.c_str(), &target) != 0 || ::lstat(file.c_str(), &link) != 0) return 0;
  const auto ns = [](const timespec& time) { return time.tv_sec * (1s / 1ns) + time.tv_nsec; };
  return std::max(ns(target.st_ctim), ns(link.st_ctim));
}

}  // namespace

Result<> Withdrawals::load_tokens(const std::filesystem::path& file) {
  const int64_t date = date_of(file);
  Result<Tokens> tokens = read_tokens(file);
  if (!tokens) return fail(tokens.error());
  const MutexLock lock(mutex_);
  own_tokens_ = std::move(*tokens);
  own_.set_tokens_written_at(date);
  own_.clear_tokens();
  for (const auto& [token, user] : own_tokens_) {
    for (const Role role : {Role::kViewer, Role::kOperator, Role::kAdmin}) {
      if (role <= user.role) own_.add_tokens(mark_of(token, role));
    }
  }
  apply();
  return {};
}

Result<> Withdrawals::load_revoked(const std::filesystem::path& file) {
  const int64_t date = date_of(file);
  const auto keys = read_revoked(file);
  if (!keys) return fail(keys.error());
  const MutexLock lock(mutex_);
  own_.mutable_revoked_keys()->Assign(keys->begin(), keys->end());
  own_.set_keys_digest(keys->empty() ? "" : sha256(fmt::format("{}", fmt::join(*keys, " "))));
  own_.set_keys_written_at(date);
  apply();
  return {};
}

void Withdrawals::hear(const Leadership& leadership) {
  const MutexLock lock(mutex_);
  has_store_ = leadership.store_reachable(now());
  const std::vector<Other> before = std::exchange(others_, {});
  for (const auto* heartbeats : {&leadership.heartbeats, &leadership.last_heartbeats}) {
    for (const auto& [name, heartbeat] : *heartbeats) {
      if (name == name_ || !heartbeat.has_access()) continue;
      const bool may_live = has_store_ && heartbeats == &leadership.heartbeats;
      others_.push_back(
          {name, heartbeat.access(), may_live, may_live && !leadership.unheard.contains(name)});
    }
  }
  for (const Other& was : before) {
    const auto other = std::ranges::find(others_, was.name, &Other::name);
    if (other == others_.end() || other->lists.tokens_written_at() == was.lists.tokens_written_at())
      continue;
    for (const std::string& mark : was.lists.tokens()) {
      if (std::ranges::count(other->lists.tokens(), mark) == 0) in_use_.erase(mark);
    }
  }
  apply();
}

// A list of revoked keys may be long.
Access Withdrawals::news() const {
  const MutexLock lock(mutex_);
  Access own = own_;
  const auto has_it = [&](const Other& one) {
    return one.lists.keys_digest() == own.keys_digest();
  };
  if (std::ranges::all_of(others_, has_it)) own.clear_revoked_keys();
  return own;
}

void Withdrawals::apply() {
  Tokens tokens = own_tokens_;
  std::set<std::string> revoked(own_.revoked_keys().begin(), own_.revoked_keys().end());
  std::string concern;
  for (const Other& other : others_) {
    const size_t before = revoked.size();
    add_revoked(other, revoked);
    if ((withhold_tokens(other, tokens) || revoked.size() > before) && has_store_ &&
        !other.may_live) {
      concern = other.name +
                " is down, and its newer list of tokens or revoked keys is in force until the "
                "others' are installed again";
    }
  }
  own_concerns_.note(api::Concern::files_differ, name_, concern);

  std::set<std::string> in_use;
  for (const auto& [token, user] : tokens) {
    const std::string mark = mark_of(token, user.role);
    if (user.missing_at.empty() && !user.is_in_doubt && (has_store_ || in_use_.contains(mark))) {
      in_use.insert(mark);
    }
  }
  in_use_ = std::move(in_use);
  tokens_.set(std::move(tokens));
  revoked_ = revoked;
  host_keys_.set_revoked(std::move(revoked));
}

void Withdrawals::add_revoked(const Other& other, std::set<std::string>& revoked) const {
  const Access& its = other.lists;
  if (its.keys_digest().empty() || its.keys_digest() == own_.keys_digest()) return;
  if (!other.is_heard && its.keys_written_at() <= own_.keys_written_at()) return;
  revoked.insert(its.revoked_keys().begin(), its.revoked_keys().end());
  // It sends its list once it sees that ours has changed.
  if (its.revoked_keys().empty()) revoked.insert(revoked_.begin(), revoked_.end());
}

bool Withdrawals::withhold_tokens(const Other& other, Tokens& tokens) const {
  const bool is_newer = other.lists.tokens_written_at() > own_.tokens_written_at();
  bool withholds_any = false;
  for (auto& [token, user] : tokens) {
    const std::string mark = mark_of(token, user.role);
    if (!user.missing_at.empty() || std::ranges::count(other.lists.tokens(), mark) > 0) continue;
    if (!is_newer && in_use_.contains(mark)) continue;
    if (is_newer || other.is_heard) {
      user.missing_at = other.name;
      withholds_any = true;
    } else {
      user.is_in_doubt |= other.may_live;
    }
  }
  return withholds_any;
}

}  // namespace ferry::controller
