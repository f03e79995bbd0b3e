#include "agent/switchboard.h"

namespace ferry::agent {

Switchboard::Switchboard(Runtime& runtime)
    : runtime_(runtime),
      listener_(runtime.handshakes, runtime.credentials,
                {.on_first_frame = std::bind_front(&Switchboard::on_first_frame, this),
                 .on_refused = std::bind_front(&Runtime::refuse_connection, &runtime)}) {}

Result<> Switchboard::listen(net::EventLoop& accept_loop) {
  return listener_.listen(accept_loop, runtime_.options.listen);
}

void Switchboard::add(const std::shared_ptr<Outbound>& migration) {
  const std::lock_guard lock(mutex_);
  migrations_[MigrationId(migration->spec().id())] = migration;
}

void Switchboard::remove(const MigrationId& id) {
  const std::lock_guard lock(mutex_);
  migrations_.erase(id);
}

void Switchboard::withhold_farewell(const VmId& vm) {
  const std::lock_guard lock(mutex_);
  withheld_.insert(vm);
}

void Switchboard::allow_farewell(const VmId& vm) {
  const std::lock_guard lock(mutex_);
  withheld_.extract(vm);
}

void Switchboard::keep_image_for(uint64_t receiver, std::function<void()> on_hello) {
  const std::lock_guard lock(mutex_);
  kept_for_[receiver] = std::move(on_hello);
}

void Switchboard::drop_image_for(uint64_t receiver) {
  const std::lock_guard lock(mutex_);
  kept_for_.erase(receiver);
}

void Switchboard::on_first_frame(const std::shared_ptr<net::Lane>& lane, const wire::Frame& frame) {
  const auto refuse = [&](const std::string& reason) {
    runtime_.refuse_connection(reason);
    lane->close();
  };
  if (lane->peer().kind != "host") return refuse("not a host's certificate");
  if (!frame.message.has_hello()) return refuse("the first frame is not a hello");
  const wire::Hello& hello = frame.message.hello();

  std::unique_lock lock(mutex_);
  const auto found = migrations_.find(MigrationId(hello.migration()));
  const std::shared_ptr<Outbound> migration = found == migrations_.end() ? nullptr : found->second;
  const auto kept = kept_for_.find(hello.receiver());
  if (kept != kept_for_.end()) kept->second();
  const bool withheld = withheld_.contains(VmId(hello.vm())) || kept != kept_for_.end();
  lock.unlock();

  if (migration) return migration->take_lane(lane, frame.epoch, hello);
  if (withheld) return lane->close();
  runtime_.refuse_connection("a hello for no migration of ours");
  say_farewell(runtime_, runtime_.handshakes, lane, frame.epoch);
}

}  // namespace ferry::agent
