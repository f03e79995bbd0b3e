#include "programs/controller/services/own_concerns.h"

#include <algorithm>

#include "base/clock.h"
#include "base/files.h"
#include "core/fleet/status/concerns.h"
#include "programs/controller/crypto.h"

namespace ferry::controller {

void OwnConcerns::note(api::Concern::Kind kind, const std::string& subject,
                       const std::string& detail, Time until) {
  const MutexLock lock(mutex_);
  if (detail.empty()) return void(notes_.erase({kind, subject}));
  notes_[{kind, subject}] = {detail, until};
}

void OwnConcerns::note_file(const std::string& flag, const std::filesystem::path& file) {
  const std::string digest = sha256(read_file(file).value_or(""));
  const MutexLock lock(mutex_);
  digests_[flag] = digest;
}

void OwnConcerns::note_command(const std::string& flag, const std::string& command) {
  const MutexLock lock(mutex_);
  digests_[flag] = command.empty() ? "none" : "some";  // a path may well differ between machines
}

void OwnConcerns::note_webhooks(std::map<std::string, Heartbeat::Filter> filters) {
  const MutexLock lock(mutex_);
  for (const auto& [name, filter] : webhooks_) {
    if (!filters.contains(name)) notes_.erase({api::Concern::webhook_failing, name});
  }
  webhooks_ = std::move(filters);
}

void OwnConcerns::note_refused_write(const std::string& cell, const std::string& why) {
  const Time until = now() + 60s;
  note(api::Concern::store_alarm, cell, "a write of cell " + cell + " failed: " + why, until);
  const MutexLock lock(mutex_);
  refused_until_ = until;
}

bool OwnConcerns::has_refused_write() const {
  const MutexLock lock(mutex_);
  return now() < refused_until_;
}

void OwnConcerns::check_store(store::Client& store) {
  const auto members = store.alarms();
  // If none answers, the whole store is out of reach, which is another concern.
  const bool any_answers =
      std::ranges::any_of(members, [](const auto& one) { return one.second.has_value(); });
  for (const auto& [member, alarms] : members) {
    note(api::Concern::store_member_down, member, alarms || !any_answers ? "" : alarms.error());
    note(api::Concern::store_alarm, member, alarms.value_or(""));
  }
  if (any_answers || members.empty()) has_checked_store_ = true;
}

Heartbeat OwnConcerns::news() const {
  Heartbeat news;
  const MutexLock lock(mutex_);
  news.mutable_files()->insert(digests_.begin(), digests_.end());
  news.mutable_webhooks()->insert(webhooks_.begin(), webhooks_.end());
  for (const auto& [about, note] : notes_) {
    if (now() < note.until)
      fleet::add_concern(*news.mutable_own(), about.first, about.second, note.detail);
  }
  return news;
}

}  // namespace ferry::controller
