#include "programs/controller/services/withdrawals.h"

#include <fmt/format.h>

#include <algorithm>

#include "io/config/serial.h"
#include "io/config/text_file.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

std::string mark_of(const std::string& token, Role role) {
  return sha256(fmt::format("{} {}", name_of(role), token));
}

int64_t date_of(const std::filesystem::path& file) {
  std::error_code error;
  const auto date = std::filesystem::last_write_time(file, error);
  return error ? 0 : std::chrono::file_clock::to_sys(date).time_since_epoch() / 1ns;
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
  const uint64_t serial = config::serial_of(config::read_list(file).value_or(""));
  const MutexLock lock(mutex_);
  if (serial < own_.keys_serial() && !std::ranges::includes(*keys, own_.revoked_keys())) {
    return fail(file.string() +
                " is older than the list in force, and would let a revoked key in again. Install "
                "the latest list, or make one with 'ferry keys revoke --undo'");
  }
  own_.set_keys_serial(std::max(serial, own_.keys_serial()));
  own_.mutable_revoked_keys()->Assign(keys->begin(), keys->end());
  own_.set_keys_written_at(date);
  apply();
  return {};
}

void Withdrawals::hear(const Leadership& leadership, const std::string& own_name) {
  const MutexLock lock(mutex_);
  others_.clear();
  for (const auto* heartbeats : {&leadership.heartbeats, &leadership.last_heartbeats}) {
    for (const auto& [name, heartbeat] : *heartbeats) {
      if (name != own_name) others_.push_back(heartbeat.access());
    }
  }
  apply();
}

// A list of revoked keys may be long.
void Withdrawals::tell(const Leadership& leadership, Heartbeat& own) {
  const auto list_of = [](const Heartbeat& one) {
    return one.files().contains("revoked-keys") ? one.files().at("revoked-keys") : "";
  };
  const auto has_it = [&](const auto& other) { return list_of(other.second) == list_of(own); };
  const MutexLock lock(mutex_);
  *own.mutable_access() = own_;
  if (std::ranges::all_of(leadership.heartbeats, has_it) &&
      std::ranges::all_of(leadership.last_heartbeats, has_it)) {
    own.mutable_access()->clear_revoked_keys();
  }
}

void Withdrawals::apply() {
  Tokens tokens = own_tokens_;
  std::set<std::string> revoked(own_.revoked_keys().begin(), own_.revoked_keys().end());
  for (const Access& other : others_) {
    if (other.keys_written_at() > own_.keys_written_at() ||
        other.keys_serial() > own_.keys_serial()) {
      revoked.insert(other.revoked_keys().begin(), other.revoked_keys().end());
    }
    if (other.tokens_written_at() <= own_.tokens_written_at()) continue;
    std::erase_if(tokens, [&marks = other.tokens()](const auto& token) {
      return std::ranges::count(marks, mark_of(token.first, token.second.role)) == 0;
    });
  }
  tokens_.set(std::move(tokens));
  host_keys_.set_revoked(std::move(revoked));
}

}  // namespace ferry::controller
