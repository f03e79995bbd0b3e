#include "programs/controller/services/withdrawals.h"

#include <fmt/format.h>

#include <algorithm>

#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

std::string mark_of(const std::string& token, Role role) {
  return sha256(fmt::format("{} {}", name_of(role), token));
}

bool have_same_lists(const Heartbeat& one, const Heartbeat& other) {
  const auto is_same = [&](const char* flag) {
    return one.files().contains(flag) && other.files().contains(flag) &&
           one.files().at(flag) == other.files().at(flag);
  };
  return is_same("tokens") && is_same("revoked-keys");
}

}  // namespace

Result<> Withdrawals::load_tokens(const std::filesystem::path& file) {
  std::error_code error;
  const auto written_at = std::filesystem::last_write_time(file, error);
  Result<Tokens> tokens = read_tokens(file);
  if (!tokens) return fail(tokens.error());
  const MutexLock lock(mutex_);
  own_tokens_ = std::move(*tokens);
  own_.set_tokens_written_at(
      error ? 0 : std::chrono::file_clock::to_sys(written_at).time_since_epoch() / 1ns);
  own_.clear_tokens();
  for (const auto& [token, user] : own_tokens_) {
    for (const Role role : {Role::kViewer, Role::kOperator, Role::kAdmin}) {
      if (role <= user.role) own_.add_tokens(mark_of(token, role));
    }
  }
  forget_the_dead();
  return {};
}

Result<> Withdrawals::load_revoked(const std::filesystem::path& file) {
  const auto keys = read_revoked(file);
  if (!keys) return fail(keys.error());
  const MutexLock lock(mutex_);
  own_.mutable_revoked_keys()->Assign(keys->begin(), keys->end());
  forget_the_dead();
  return {};
}

void Withdrawals::exchange(const Leadership& leadership, const std::string& own_name,
                           Heartbeat& own) {
  const MutexLock lock(mutex_);
  bool has_changed = false;
  alive_.clear();
  for (const auto& [name, heartbeat] : leadership.heartbeats) {
    if (name == own_name || leadership.unheard.contains(name)) continue;
    alive_.insert(name);
    const bool is_same = have_same_lists(own, heartbeat);
    if (!is_same) *own.mutable_access() = own_;
    if (!is_same && !heartbeat.has_access()) continue;  // it has yet to see that they differ
    const Access before = std::exchange(others_[name], heartbeat.access());
    has_changed |= before.SerializeAsString() != heartbeat.access().SerializeAsString();
  }
  if (has_changed) apply();
}

void Withdrawals::forget_the_dead() {
  for (auto other = others_.begin(); other != others_.end();) {
    other = alive_.contains(other->first) ? std::next(other) : others_.erase(other);
  }
  apply();
}

void Withdrawals::apply() {
  Tokens tokens = own_tokens_;
  std::set<std::string> revoked(own_.revoked_keys().begin(), own_.revoked_keys().end());
  for (const auto& [name, other] : others_) {
    revoked.insert(other.revoked_keys().begin(), other.revoked_keys().end());
    if (other.tokens_written_at() <= own_.tokens_written_at()) continue;
    std::erase_if(tokens, [&marks = other.tokens()](const auto& token) {
      return std::ranges::count(marks, mark_of(token.first, token.second.role)) == 0;
    });
  }
  tokens_.set(std::move(tokens));
  host_keys_.set_revoked(std::move(revoked));
}

}  // namespace ferry::controller
