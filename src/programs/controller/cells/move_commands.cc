#include "programs/controller/cells/move_commands.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 50ms;

// Two cells may use one name.
std::string guest_of(const HostCommand::Target& target) {
  return target.cell.value + "/" + target.vm;
}

}  // namespace

MoveCommands::MoveCommands(const Services& services, net::EventLoop& loop,
                           std::function<bool()> may_act)
    : services_(services), loop_(loop), may_act_(std::move(may_act)) {}

void MoveCommands::run(HostCommand& command, HostCommand::Target target, Done done,
                       std::function<bool()> is_wanted) {
  const std::string guest = guest_of(target);
  std::deque<Run>& runs = runs_[guest];
  runs.push_back({&command, std::move(target), std::move(done), std::move(is_wanted)});
  if (runs.size() > 1) return;
  idle_.push_back(guest);
  timer_.after(0s, [this] { advance(); });
}

void MoveCommands::when_idle(const HostCommand::Target& target, std::function<void()> then) {
  if (!runs_.contains(guest_of(target))) return then();
  waiting_.emplace(guest_of(target), std::move(then));
}

// Other controllers honour a lock only for as long as a run may take, so a run that has its lock
// must not wait in the commands' queue.
void MoveCommands::advance() {
  size_t room = may_act_() ? services_.before_move_command.room() : 0;
  for (; room > 0 && !idle_.empty(); --room, idle_.pop_front()) {
    const std::string& guest = idle_.front();
    services_.move_locks.lock(
        HostId(guest), [weak = weak_from_this(), &loop = loop_, guest](PatchLocks::Lock lock) {
          loop.post([weak, guest, lock] {
            if (const auto self = weak.lock()) self->start(guest, lock);
          });
        });
  }
  if (!idle_.empty()) timer_.after(kInterval, [this] { advance(); });
}

void MoveCommands::start(const std::string& guest, const PatchLocks::Lock& lock) {
  const Run& run = runs_.at(guest).front();
  if (run.is_wanted && !run.is_wanted()) return finish(guest);
  if (!may_act_() || run.command->room() == 0) {
    idle_.push_front(guest);
    return timer_.after(kInterval, [this] { advance(); });
  }
  HostCommand::Target locked = run.target;
  locked.lock = lock;
  const auto next = [weak = weak_from_this(), guest] {
    if (const auto self = weak.lock()) self->finish(guest);
  };
  run.command->run(std::move(locked), [weak = weak_from_this(), &loop = loop_, done = run.done,
                                       next](const Result<std::string>& printed) {
    loop.post([weak, done, next, printed] {
      if (const auto self = weak.lock()) done(printed, next);
    });
  });
}

void MoveCommands::finish(const std::string& guest) {
  std::deque<Run>& runs = runs_.at(guest);
  runs.pop_front();
  runs.empty() ? void(runs_.erase(guest)) : idle_.push_back(guest);
  while (!runs_.contains(guest) && waiting_.contains(guest)) waiting_.extract(guest).mapped()();
  advance();
}

}  // namespace ferry::controller
