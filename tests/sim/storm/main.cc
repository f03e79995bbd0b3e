// ferry-storm: how soon hundreds of huge guests resume when their uplink comes back all at once.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "tests/sim/storm/giant.h"

namespace ferry::sim {
namespace {

struct Options {
  size_t guests = 300;
  uint64_t gib = 512;
  uint64_t uplink_mbit = 10'000;
  bool restart_sources = false;
};

void run(const Options& options) {
  Scheduler scheduler;
  Random random(1);
  Uplink uplink{{scheduler, options.uplink_mbit}, {scheduler, options.uplink_mbit}};
  std::deque<Giant> giants;
  while (giants.size() < options.guests) {
    giants.emplace_back(scheduler, random, uplink, options.gib * kGiB / kPageBytes);
  }
  const auto run_for = [&](Duration length) {
    for (const Time end = scheduler.now() + length; scheduler.now() < end;) scheduler.run_next();
  };
  const auto run_until_all_flow = [&] {
    for (const Giant& giant : giants) {
      while (!giant.installed_at || !giant.agreed_at) scheduler.run_next();
    }
    run_for(1s);
  };
  const auto set_cut = [&](bool cut) {
    for (Link* link : {&uplink.to_source, &uplink.to_destination}) link->set_cut(cut);
  };

  run_until_all_flow();
  set_cut(true);
  run_for(15s);
  for (Giant& giant : giants) {
    if (options.restart_sources) giant.restart_source();
    giant.block_vcpus();
  }
  set_cut(false);
  const Time healed_at = scheduler.now();
  run_until_all_flow();

  const auto print = [&](std::string_view name, auto figure_of) {
    std::vector<double> figures;
    for (const Giant& giant : giants) figures.push_back(figure_of(giant));
    std::ranges::sort(figures);
    fmt::print("{:<16} p50 {:<12.3f} max {:.3f}\n", name, figures[figures.size() / 2],
               figures.back());
  };
  const auto seconds_to = [&](std::optional<Time> Giant::* moment) {
    return [=](const Giant& giant) { return to_seconds((giant.*moment).value() - healed_at); };
  };
  print("resume_s", seconds_to(&Giant::installed_at));
  print("unblock_s", seconds_to(&Giant::unblocked_at));
  print("agreed_s", seconds_to(&Giant::agreed_at));
  print("reconcile_bytes", [](const Giant& giant) { return giant.reconcile_bytes; });
}

}  // namespace
}  // namespace ferry::sim

int main(int argc, char** argv) {
  ferry::sim::Options options;
  CLI::App app("Cuts the uplink of many huge guests for 15 s, and times their recovery.");
  app.option_defaults()->always_capture_default();
  app.add_option("--guests", options.guests, "Each takes about 35 MiB at 512 GiB")
      ->check(CLI::PositiveNumber);
  app.add_option("--gib", options.gib, "The size of each")->check(CLI::PositiveNumber);
  app.add_option("--uplink-mbit", options.uplink_mbit)->check(CLI::PositiveNumber);
  app.add_flag("--restart-sources", options.restart_sources, "So that all need a full map");
  CLI11_PARSE(app, argc, argv);
  ferry::sim::run(options);
}
