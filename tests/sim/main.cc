// ferry-sim: runs seeds, each in a worker process so that a failed check costs only that seed.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "base/clock.h"
#include "tests/sim/world.h"

namespace ferry::sim {
namespace {

constexpr size_t kMostWorkers = 256;
constexpr unsigned kSeedLimitS = 300;
constexpr uint64_t kRerunEvery = 200;
constexpr uint64_t kGreyEvery = 100;  // such a seed also gets a run with grey hosts
// So many seeds reach every rare path, with a wide margin.
constexpr uint64_t kSeedsForEveryPath = 20'000;

struct Options {
  uint64_t first = 1;
  uint64_t seeds = kSeedsForEveryPath;
  std::vector<uint64_t> only;
  Setup setup;
  size_t workers = std::thread::hardware_concurrency();
  uint64_t most_failures = 5;

  uint64_t count() const { return only.empty() ? seeds : only.size(); }
  uint64_t seed(uint64_t index) const { return only.empty() ? first + index : only[index]; }
};

// In memory that the workers share.
struct Totals {
  std::atomic<uint64_t> taken, done, failures, steps, simulated_ms;
  std::array<std::atomic<uint64_t>, kPathNames.size()> paths;
  std::array<std::atomic<uint64_t>, kMostWorkers> current_seed;
};

void report_failure(Totals& totals, uint64_t seed, Setup setup, const Violation& violation) {
  ++totals.failures;
  fmt::print("FAILED [{}] {}\n  replay: ./dev sim --trace --seed {} --intruders {}{}{}{}{}\n",
             violation.check, violation.details, seed, setup.intruder_percent,
             setup.restores ? " --restores" : "", setup.grey ? " --grey" : "",
             setup.policies ? " --policies" : "", setup.disks ? " --disks" : "");
  std::fflush(stdout);
}

void run_seed(uint64_t seed, Setup setup, Totals& totals) {
  ::alarm(kSeedLimitS);
  World world(seed, setup);
  try {
    world.run();
    if (seed % kRerunEvery == 0) {
      Setup quiet = setup;
      quiet.tracing = false;
      World again(seed, quiet);
      again.run();
      demand(again.scheduler.digest() == world.scheduler.digest(), "one seed, one trace",
             "a second run went otherwise");
    }
  } catch (const Violation& violation) {
    report_failure(totals, seed, setup, violation);
  }
  totals.steps += world.scheduler.steps();
  totals.simulated_ms += world.scheduler.elapsed() / 1ms;
  for (size_t path = 0; path < kPathNames.size(); ++path) totals.paths[path] += world.paths[path];
}

pid_t start_worker(const Options& options, Totals& totals, size_t slot) {
  if (const pid_t child = ::fork(); child != 0) return child;
  if (options.setup.tracing) std::setvbuf(stdout, nullptr, _IOLBF, 0);
  while (totals.failures < options.most_failures) {
    const uint64_t index = totals.taken++;
    if (index >= options.count()) break;
    const uint64_t seed = totals.current_seed[slot] = options.seed(index);
    Setup setup = options.setup;
    run_seed(seed, setup, totals);
    if (seed % kGreyEvery == 0 && options.only.empty() && !std::exchange(setup.grey, true)) {
      run_seed(seed, setup, totals);
    }
    ++totals.done;
  }
  std::exit(0);
}

void run_workers(const Options& options, Totals& totals) {
  std::map<pid_t, size_t> slots;
  const size_t workers = options.setup.tracing ? 1 : std::min(options.workers, options.count());
  for (size_t slot = 0; slot < workers; ++slot) slots[start_worker(options, totals, slot)] = slot;
  while (!slots.empty()) {
    int status = 0;
    const auto worker = slots.extract(::wait(&status));
    if (status == 0 || worker.empty()) continue;
    const size_t slot = worker.mapped();
    report_failure(totals, totals.current_seed[slot], options.setup,
                   {"no crash", WIFSIGNALED(status) ? ::strsignal(WTERMSIG(status)) : "it exited"});
    slots[start_worker(options, totals, slot)] = slot;
  }
}

int run(const Options& options) {
  void* shared =
      ::mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FERRY_CHECK(shared != MAP_FAILED);
  Totals& totals = *new (shared) Totals{};
  const Time began = now();
  run_workers(options, totals);

  bool every_path = true;
  for (size_t path = 0; path < kPathNames.size() && options.only.empty(); ++path) {
    const uint64_t count = totals.paths[path];
    fmt::print("{:>12}  {}\n", count, kPathNames[path]);
    every_path &= count > 0 || totals.done < kSeedsForEveryPath || options.setup.grey;
  }
  fmt::print("{} seeds, {} failed; {} steps and {:.1f} simulated hours in {:.1f} s\n",
             totals.done.load(), totals.failures.load(), totals.steps.load(),
             static_cast<double>(totals.simulated_ms) / 3.6e6, to_seconds(now() - began));
  if (!every_path) fmt::print("FAILED: a rare path was never reached\n");
  return totals.failures == 0 && every_path ? 0 : 1;
}

}  // namespace
}  // namespace ferry::sim

int main(int argc, char** argv) {
  ferry::sim::Options options;
  CLI::App app(
      "Runs Ferry's protocol and controller under simulated faults (tests/sim/README.md).");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--first", options.first, "The first of them");
  app.add_option("--seed", options.only, "Run just these");
  app.add_flag("--trace", options.setup.tracing, "Print all that happens");
  app.add_option("--intruders", options.setup.intruder_percent,
                 "The percentage of runs in which one host lies throughout");
  app.add_flag("--restores", options.setup.restores,
               "A store that goes back is a restored backup, which the leader can tell");
  app.add_flag("--grey", options.setup.grey, "Every run has a grey host, and no storm");
  app.add_flag("--policies", options.setup.policies,
               "Some runs have policies and selectors, and each roll's width is checked");
  app.add_flag("--disks", options.setup.disks, "The first guests have local disks");
  app.add_option("--workers", options.workers, "How many run at once")
      ->check(CLI::Range(size_t{1}, ferry::sim::kMostWorkers));
  app.add_option("--most-failures", options.most_failures, "Stop after this many");
  CLI11_PARSE(app, argc, argv);
  return ferry::sim::run(options);
}
