#include "tests/sim/stage.h"

namespace ferry::sim {

Mix::Mix(Random& random, uint64_t intruder_percent, bool is_grey, bool may_have_policies)
    : hosts(random.between(2, 5)),
      guests(random.between(1, 4)),
      controllers(random.between(1, 3)),
      roomy(random.percent(80)),
      power_probe(random.percent(70)),
      fallback(random.percent(40)),
      bulk_lanes(random.one_of({1, 1, 1, 2, 2, 8})),
      hybrid_percent(random.one_of({0, 50, 100})),
      latency(random.scale(20us, 40ms)),
      page_time(random.scale(200us, 16ms)),
      install_time(random.scale(10us, 100ms)),
      store_latency(random.scale(200us, 200ms)),
      access_interval(random.scale(8ms, 300ms)),
      write_percent(random.one_of({0, 10, 50, 100})),
      zeroing_percent(random.one_of({0, 15, 15, 80})),
      storm(random.scale(2s, 16s)),
      intruder(random.percent(intruder_percent)),
      bad_firmware(random.percent(10)) {
  if (is_grey) {
    // Nothing but the links sets a move's speed.
    grey = roomy = true;
    intruder = bad_firmware = fallback = false;
    hosts = 7;
    controllers = bulk_lanes = 1;
    latency = random.scale(20us, 1ms);
    page_time = random.between(6, 10) * 1ms;
    install_time = 10us;
    store_latency = random.scale(200us, 10ms);
    write_percent = random.one_of({0, 10});
    storm = 0s;
  }
  if (!is_grey) {
    policies = random.percent(25) && may_have_policies;
    busy = random.percent(25) && may_have_policies;
  }
  if (!roomy && random.percent(60)) {
    guests = 6;  // so that some must step aside
    hosts = std::max<size_t>(hosts, 3);
  }
  if (bad_firmware) {
    hosts = std::max<size_t>(hosts, 4);
    storm += 20s;  // time for a roll to get past its canary
  }
  if (!intruder) return;
  insider = random.percent(30);
  hosts = std::max<size_t>(hosts, 3);
  storm += 10s;  // time for a silence, a declaration and a return
}

}  // namespace ferry::sim
