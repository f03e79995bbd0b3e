#include "tests/sim/patch_command.h"

#include "tests/sim/world.h"

namespace ferry::sim {

PatchCommand::PatchCommand(World& world) : world_(world), exists_(world.random.percent(30)) {}

void PatchCommand::run(Machine& host, Done done) {
  running_.insert(host.node);
  reboot(host, world_.random.between(1, 3), done);
}

std::string PatchCommand::draw_failure() {
  return world_.storming() && world_.random.percent(10) ? "it exited with 1" : "";
}

void PatchCommand::reboot(Machine& host, uint64_t times, const Done& done) {
  world_.scheduler.after(world_.random.scale(10ms, 3s), [=, this, &host] {
    if (times == 0 || !host.powered) {
      running_.erase(host.node);
      return done(times == 0 ? draw_failure() : "the host has no power");
    }
    world_.conduct.on_reboot_for_patch(host);
    world_.reach("rebooted by the patch command");
    host.flash();
    world_.scheduler.after(world_.random.scale(100ms, 2s), [=, this, &host] {
      host.power_on();
      reboot(host, times - 1, done);
    });
  });
}

}  // namespace ferry::sim
