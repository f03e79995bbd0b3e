#include "programs/controller/services/withdrawals.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/clock.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {
namespace {

constexpr size_t kWithdrawalsKept = 1024;  // every heartbeat has them

std::string mark_of(const std::string& token, Role role) {
  return sha256(fmt::format("{} {}", name_of(role), token));
}

uint64_t start_of(const std::string& mark) {
  return std::strtoull(mark.substr(0, 2 * sizeof(uint64_t)).c_str(), nullptr, 16);
}

bool withdraws(const Access& other, bool is_newer, const std::string& mark) {
  if (std::ranges::count(other.withdrawn_tokens(), start_of(mark)) > 0) return true;
  return is_newer && std::ranges::count(other.tokens(), mark) == 0;
}

}  // namespace

Withdrawals::Stamp Withdrawals::stamp_of(const std::filesystem::path& file) {
  struct stat about{};
  if (::stat(file.c_str(), &about) != 0) return {};
  return {about.st_ino, about.st_mtim.tv_sec * (1s / 1ns) + about.st_mtim.tv_nsec};
}

// Returns the list's date. A file that is moved back keeps its old one, and clocks may differ.
int64_t Withdrawals::note_install(std::optional<Stamp>& last, Stamp stamp,
                                  Date installed_at) const {
  const std::optional<Stamp> before = std::exchange(last, stamp);
  if (!before) return stamp.written_at;
  if (before == stamp) return (own_.*installed_at)();
  int64_t latest = std::max({unix_time() / 1ns, stamp.written_at, (own_.*installed_at)()});
  for (const auto& [name, other] : others_)
    latest = std::max(latest, (other.lists.*installed_at)());
  return latest + 1;
}

void Withdrawals::note_withdrawn_since(const Access& former) {
  std::set<uint64_t> seen;
  for (const std::string& mark : own_.tokens()) seen.insert(start_of(mark));
  std::vector<uint64_t> gone(former.withdrawn_tokens().begin(), former.withdrawn_tokens().end());
  // An older file, as from an old disk, lacks the later tokens without withdrawing them.
  if (own_.tokens_written_at() >= former.tokens_written_at()) {
    std::ranges::transform(former.tokens(), std::back_inserter(gone), start_of);
  }
  gone.insert(gone.end(), own_.withdrawn_tokens().begin(), own_.withdrawn_tokens().end());
  std::erase_if(gone, [&](uint64_t mark) { return !seen.insert(mark).second; });
  own_.mutable_withdrawn_tokens()->Assign(gone.end() - std::min(gone.size(), kWithdrawalsKept),
                                          gone.end());
}

Result<> Withdrawals::load_tokens(const std::filesystem::path& file) {
  const Stamp stamp = stamp_of(file);
  Result<Tokens> tokens = read_tokens(file);
  if (!tokens) return fail(tokens.error());
  const MutexLock lock(mutex_);
  const Access former = own_;
  own_tokens_ = std::move(*tokens);
  own_.set_tokens_written_at(stamp.written_at);
  own_.set_tokens_installed_at(note_install(tokens_stamp_, stamp, &Access::tokens_installed_at));
  own_.clear_tokens();
  for (const auto& [token, user] : own_tokens_) {
    for (const Role role : {Role::kViewer, Role::kOperator, Role::kAdmin}) {
      if (role <= user.role) own_.add_tokens(mark_of(token, role));
    }
  }
  note_withdrawn_since(former);
  apply();
  return {};
}

Result<> Withdrawals::load_revoked(const std::filesystem::path& file) {
  const Stamp stamp = stamp_of(file);
  const auto keys = read_revoked(file);
  if (!keys) return fail(keys.error());
  const MutexLock lock(mutex_);
  own_.mutable_revoked_keys()->Assign(keys->begin(), keys->end());
  own_.set_keys_digest(sha256(fmt::format("{}", fmt::join(*keys, " "))));
  own_.set_keys_installed_at(note_install(keys_stamp_, stamp, &Access::keys_installed_at));
  apply();
  return {};
}

void Withdrawals::recall(const Access& of_earlier_run) {
  const MutexLock lock(mutex_);
  note_withdrawn_since(of_earlier_run);
  own_.set_tokens_installed_at(
      std::max(own_.tokens_installed_at(), of_earlier_run.tokens_installed_at()));
  own_.set_keys_installed_at(
      std::max(own_.keys_installed_at(), of_earlier_run.keys_installed_at()));
}

void Withdrawals::hear(const Leadership& leadership) {
  const MutexLock lock(mutex_);
  has_heard_ = true;
  auto before = std::exchange(others_, {});
  for (const auto* heartbeats : {&leadership.heartbeats, &leadership.last_heartbeats}) {
    for (const auto& [name, heartbeat] : *heartbeats) {
      if (name == name_ || !heartbeat.has_access()) continue;
      const bool may_live = heartbeats == &leadership.heartbeats;
      others_[name] = {heartbeat.access(), may_live,
                       may_live && !leadership.unheard.contains(name)};
      // It leaves its keys out until it has seen that our list has changed.
      Access& lists = others_[name].lists;
      for (const Access* known : {&own_, &before[name].lists}) {
        if (!lists.revoked_keys().empty() || known->keys_digest() != lists.keys_digest()) continue;
        *lists.mutable_revoked_keys() = known->revoked_keys();
      }
    }
  }
  apply();
}

// A list of revoked keys may be long.
Access Withdrawals::news() const {
  const MutexLock lock(mutex_);
  Access own = own_;
  const auto has_it = [&](const auto& other) {
    return other.second.lists.keys_digest() == own.keys_digest();
  };
  if (has_heard_ && std::ranges::all_of(others_, has_it)) own.clear_revoked_keys();
  return own;
}

bool Withdrawals::is_later_than_a_living_ones(const Other& other, Date installed_at) const {
  const int64_t date = (other.lists.*installed_at)();
  const auto is_earlier = [&](const auto& any) {
    return any.second.lives && (any.second.lists.*installed_at)() < date;
  };
  return (own_.*installed_at)() < date || std::ranges::any_of(others_, is_earlier);
}

void Withdrawals::apply() {
  Tokens tokens = own_tokens_;
  std::set<std::string> revoked(own_.revoked_keys().begin(), own_.revoked_keys().end());
  std::string concern;
  for (const auto& [name, other] : others_) {
    const auto sizes = std::pair(tokens.size(), revoked.size());
    const Access& lists = other.lists;
    if (other.lives || is_later_than_a_living_ones(other, &Access::keys_installed_at)) {
      revoked.insert(lists.revoked_keys().begin(), lists.revoked_keys().end());
    }
    const bool is_newer = lists.tokens_written_at() > own_.tokens_written_at();
    const auto is_withdrawn = [&](const auto& token) {
      return withdraws(lists, is_newer, mark_of(token.first, token.second.role));
    };
    if (other.lives || is_later_than_a_living_ones(other, &Access::tokens_installed_at)) {
      std::erase_if(tokens, is_withdrawn);
    } else if (other.may_live) {
      for (auto& token : tokens) token.second.is_in_doubt |= is_withdrawn(token);
    }
    if (other.may_live || sizes == std::pair(tokens.size(), revoked.size())) continue;
    concern = name +
              " is down, and its list of tokens or revoked keys is in force until that of every "
              "other controller is installed again";
  }
  own_concerns_.note(api::Concern::files_differ, name_, concern);
  tokens_.set(std::move(tokens));
  host_keys_.set_revoked(std::move(revoked));
}

}  // namespace ferry::controller
