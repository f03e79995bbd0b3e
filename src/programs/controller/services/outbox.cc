#include "programs/controller/services/outbox.h"

#include <algorithm>
#include <functional>

#include "base/clock.h"
#include "base/files.h"
#include "base/log.h"
#include "programs/controller/services/event_log.h"

namespace ferry::controller {
namespace {

constexpr Duration kPatienceForDisk = 2s;

}  // namespace

Outbox::Outbox(const std::filesystem::path& folder, std::string controller)
    : controller_(std::move(controller)),
      file_(folder.empty() ? "" : folder / ("outbox-of-" + controller_)) {
  if (folder.empty()) return;
  const Result<std::string> text = read_file(file_);
  if (const MutexLock lock(mutex_); text && !saved_.ParseFromString(*text)) {
    saved_.Clear();
    log_warning("outbox_damaged", {{"file", file_.string()}});
  }
  adopt_mark(folder / ("outage-posted-by-" + controller_));
  saver_ = std::jthread(std::bind_front(&Outbox::keep_saved, this));
}

// Version 0.3 leaves that file while it may owe the end of an outage that it has posted.
void Outbox::adopt_mark(const std::filesystem::path& mark) {
  std::error_code ignored;
  if (!std::filesystem::exists(mark, ignored)) return;
  const MutexLock lock(mutex_);
  saved_.Clear();
  api::Event& posted = *saved_.add_events();  // it has no id, so no webhook gets it
  posted.set_state("critical");
  api::Concern& outage = *posted.mutable_concern();
  outage.set_kind(api::Concern::store_unreachable);
  outage.set_began_at(unix_seconds());
  outage.add_subjects(controller_);
  outage.set_count(1);
  write(saved_.SerializeAsString());
  std::filesystem::remove(mark, ignored);
}

void Outbox::add(api::Event event) {
  event.set_controller(controller_);
  // Ids must rise, whatever the clock does. No batch is long enough to have one of these.
  event.set_time(std::max(unix_seconds(), latest().time() + 0.002));
  event.set_id(EventLog::cursor_at(event.time()) + "-99999");
  write_to_log(event);
  const MutexLock lock(mutex_);
  *saved_.add_events() = std::move(event);
  if (saved_.events_size() > kMostEvents) saved_.mutable_events()->DeleteSubrange(0, 1);
  if (!file_.empty()) held_until_ = now() + kPatienceForDisk;
  save_soon();
}

api::Event Outbox::latest() const {
  const MutexLock lock(mutex_);
  return saved_.events().empty() ? api::Event() : *saved_.events().rbegin();
}

void Outbox::set_webhooks(const std::set<std::string>& names) {
  const MutexLock lock(mutex_);
  std::string last_end;
  for (const api::Event& event : saved_.events()) {
    if (event.state() == "cleared") last_end = event.id();
  }
  const auto known = std::exchange(*saved_.mutable_taken(), {});
  for (const std::string& name : names) {
    (*saved_.mutable_taken())[name] = known.contains(name) ? known.at(name) : last_end;
  }
  if (!saved_.events().empty()) save_soon();
}

std::optional<api::Event> Outbox::next_for(const std::string& webhook) const {
  MutexLock lock(mutex_);
  while (now() < held_until_) changed_.wait_until(lock, Time(held_until_));
  const auto& events = saved_.events();
  const auto next =
      std::ranges::upper_bound(events, saved_.taken().at(webhook), {}, &api::Event::id);
  return next == events.end() ? std::nullopt : std::optional(*next);
}

void Outbox::note_taken(const std::string& webhook, const api::Event& event) {
  const MutexLock lock(mutex_);
  (*saved_.mutable_taken())[webhook] = event.id();
  save_soon();
}

void Outbox::save_soon() {
  is_unsaved_ = true;
  changed_.notify_all();
}

// When it is told to stop, it first saves what is left.
void Outbox::keep_saved(const std::stop_token& stop) {
  const auto has_work = [this] {
    mutex_.assert_held();
    return is_unsaved_;
  };
  MutexLock lock(mutex_);
  while (changed_.wait(lock, stop, has_work)) {
    is_unsaved_ = false;
    const std::string bytes = saved_.SerializeAsString();
    lock.unlock();
    write(bytes);
    lock.lock();
    if (!is_unsaved_) held_until_ = {};
    changed_.notify_all();
  }
}

// A disk that is full must not keep a page from going out.
void Outbox::write(const std::string& bytes) const {
  const Result<> written = write_file_durably(file_, bytes, Readers::kOwner);
  if (!written) log_warning("outbox_not_saved", {{"reason", written.error()}});
}

}  // namespace ferry::controller
