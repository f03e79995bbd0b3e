#include "tests/sim/guest.h"

#include <numeric>

#include "tests/sim/checker.h"

namespace ferry::sim {

using migration::PageRange;

uint64_t Bitmap::count() const {
  return std::transform_reduce(words.begin(), words.end(), uint64_t{0}, std::plus(),
                               std::popcount<uint64_t>);
}

Guest::Guest(Stage& stage, Checker& checker, Node node, wire::VmSpec vm, uint64_t generation)
    : node(node),
      spec(std::move(vm)),
      generation(generation),
      process(stage.scheduler),
      block(spec.pages()),
      pages(spec.pages(), kGarbage),
      stage_(stage),
      checker_(checker),
      reaction_time_(stage.random.scale(10us, 50ms)),
      mapped_(spec.pages()),
      dirty_(spec.pages()),
      sweeps_(stage.random.percent(70)),
      writable_(spec.pages()),
      earlier_(spec.pages(), kZeros),
      vcpus_(spec.vcpus()) {
  process.start();
}

void Guest::boot() {
  Random& random = stage_.random;
  const uint64_t zero_percent = stage_.mix.grey ? 0 : random.one_of({0, 30, 30, 90, 100});
  const uint64_t longest_run = random.one_of({1, 20, 150});
  for (uint64_t page = 0; page < pages.size();) {
    const bool zeros = random.percent(zero_percent);
    const uint64_t end = std::min(page + random.between(1, longest_run), pages.size());
    while (page < end) pages[page++] = zeros ? kZeros : checker_.new_contents();
  }
  registered_ = false;
  run_ = Status::RUNNING;
  checker_.on_boot(*this);
}

void Guest::receive(uint64_t connection, const wire::GuestCommand& command, OnStatus answer) {
  // Connections are read in no order, so a dead agent's command may come after its successor's.
  const Duration delay = reaction_time_ * (stage_.random.percent(5) ? 20 : 1);
  process.after(delay, [=, this] {
    std::string refusal;
    if (!command.has_attach() && !command.has_query()) {
      if (connection < agent_) stage_.reach("dead agent's command refused");
      refusal = connection < agent_ ? "a newer connection has taken over" : obey(command);
      agent_ = std::max(agent_, connection);
    }
    const auto send_status = [=, this] {
      Status status;
      status.set_run(run_);
      status.set_refusal(refusal);
      status.set_tracking(tracking_);
      status.set_sweeps(sweeps_);
      status.set_not_yet(is_behind_);
      if (command.has_stop() && run_ == Status::STOPPED) {
        if (tracking_) find_writes({0, pages.size()});
        status.set_state(state());
      }
      if (process.alive()) answer(std::move(status));
    };
    command.has_load() && run_ == Status::LOADING ? after_loading_.push_back(send_status)
                                                  : send_status();
  });
}

// Gives the reason if it refuses.
std::string Guest::obey(const wire::GuestCommand& command) {
  Random& random = stage_.random;
  const bool disobeys = stage_.disobedience > 0 && random.percent(50);
  if (command.has_load()) {
    if (run_ != Status::EMPTY) return "";
    if (!disobeys) {
      load(command.load().state());
      return "";
    }
    stage_.reach("state would not load");
    run_ = Status::UNLOADABLE;
    return "a device is missing";
  }
  if (disobeys) {
    if (command.has_stop()) stage_.reach("stop refused");
    if (command.has_run()) stage_.reach("run refused");
    // A hypervisor that fails to save may be left stopped, and may not say why.
    if (command.has_stop() && running() && random.percent(30)) {
      run_ = Status::STOPPED;
    } else if (random.percent(30)) {
      return "";
    }
    return "it would rather not";
  }
  if ((command.has_stop() || command.has_halt()) && running()) run_ = Status::STOPPED;
  if (command.has_run() && run_ == Status::STOPPED) run_mark_ = true;
  if (command.has_run() && (run_ == Status::STOPPED || run_ == Status::LOADED)) run();
  if (command.has_track()) track(command.track());
  return "";
}

void Guest::track(const wire::GuestCommand::Track& command) {
  const PageRange all{0, pages.size()};
  if (!tracking_) dirty_.set().insert(all);
  if (!tracking_ && sweeps_) writable_.set().insert(all);
  tracking_ = command.on();
  is_behind_ = sweeps_ && command.may_be_repeated() && stage_.random.percent(3);
  if (is_behind_) return stage_.reach("track repeated");
  const PageRange swept{command.sweep_from(), std::min(command.below(), all.end)};
  find_writes(command.has_sweep_from() ? swept : all);
  if (!command.only_prepares()) writable_.set().erase(swept);
  if (command.has_sweep_from()) stage_.reach("sweep");
}

void Guest::find_writes(PageRange range) {
  for (const PageRange& run : writable_.set().present(range)) dirty_.set().insert(run);
}

// Long enough to travel in several parts.
std::string Guest::state() const { return fmt::format("{:<{}}.", steps_, steps_ % 100); }

void Guest::load(const std::string& saved) {
  steps_ = std::strtoull(saved.c_str(), nullptr, 10);
  demand(saved == state(), "promise 2: right memory", "{} was given a damaged state", name());
  run_ = Status::LOADING;
  for (uint64_t count = stage_.random.one_of({0, 0, 1, 4}); count > 0; --count) {
    pages_to_load_.push_back(stage_.random.below(pages.size()));
  }
  continue_loading();
}

void Guest::continue_loading() {
  if (run_ != Status::LOADING) return;
  for (; !pages_to_load_.empty(); pages_to_load_.pop_back()) {
    if (!registered_ || mapped_.has(pages_to_load_.back())) continue;
    stage_.reach("load waited for a page");
    if (on_fault) on_fault(PageIndex(pages_to_load_.back()));
    return;
  }
  run_ = Status::LOADED;
  for (Task& task : std::exchange(after_loading_, {})) process.after(0ns, std::move(task));
}

void Guest::run() {
  if (block.outbound.phase == migration::SourcePhase::kOffered) {
    stage_.reach("guest stopped, then resumed uncommitted");
  }
  run_ = Status::RUNNING;
  checker_.on_run(*this, steps_);
  if (on_run) on_run();
  repeat_faults();
}

bool Guest::is_handed_over() const {
  using enum migration::SourcePhase;
  const migration::SourcePhase phase = block.outbound.phase;
  return phase == kCommitted || phase == kCompleted || phase == kKept;
}

void Guest::shut_down() {
  if (!running()) return;
  run_ = Status::SHUT_DOWN;
  checker_.on_shut_down(*this);
}

void Guest::stop_by_itself() {
  if (running()) run_ = Status::STOPPED;
}

void Guest::run_by_itself() {
  if (run_ != Status::STOPPED || block.outbound.phase != migration::SourcePhase::kOffered) return;
  stage_.reach("resumed behind its agent's back");
  run_mark_ = true;
  run();
}

void Guest::wake() {
  if (!std::exchange(awake_, true)) process.after(0ns, [this] { tick(); });
}

void Guest::tick() {
  awake_ = running() && (registered_ || block.outbound.phase != migration::SourcePhase::kNone);
  if (!running()) return;
  Random& random = stage_.random;
  for (Vcpu& vcpu : vcpus_) {
    for (uint64_t burst = random.between(1, 4); burst > 0 && !vcpu.blocked; --burst) {
      // A scan, a few hot pages that vCPUs share, or anywhere.
      const uint64_t reach = random.percent(50) ? 8 : pages.size();
      vcpu.page = (random.percent(40) ? vcpu.page + 1 : random.below(reach)) % pages.size();
      access(vcpu);
    }
  }
  if (std::ranges::all_of(vcpus_, &Vcpu::blocked)) awake_ = false;
  if (awake_) process.after(random.up_to(2 * stage_.mix.access_interval), [this] { tick(); });
}

void Guest::access(Vcpu& vcpu) {
  vcpu.blocked = registered_ && !mapped_.has(vcpu.page);
  if (vcpu.blocked) {
    if (on_fault) on_fault(PageIndex(vcpu.page));
    return;
  }
  ++steps_;
  checker_.on_read(*this, vcpu.page);
  if (on_step) on_step();
  if (stage_.random.percent(stage_.mix.write_percent)) write(vcpu.page);
}

std::vector<uint64_t> Guest::blocked_on() const {
  std::vector<uint64_t> awaited;
  for (const Vcpu& vcpu : vcpus_) {
    if (vcpu.blocked && running()) awaited.push_back(vcpu.page);
  }
  return awaited;
}

void Guest::write(uint64_t page) {
  Random& random = stage_.random;
  // A write that is undone misleads a digest that is not of the copy which the destination has.
  if (!random.percent(30)) {
    earlier_[page] = random.percent(stage_.mix.zeroing_percent) ? kZeros : checker_.new_contents();
  }
  std::swap(pages[page], earlier_[page]);
  if (tracking_) (sweeps_ ? writable_ : dirty_).set().insert({page, page + 1});
  checker_.on_write(*this, page);
}

void Guest::map(PageRange range) {
  if (!registered_) return;
  checker_.on_map(*this, range);
  mapped_.set().insert(range);
  if (!pages_to_load_.empty() && mapped_.has(pages_to_load_.back())) continue_loading();
  for (Vcpu& vcpu : vcpus_) {
    if (!vcpu.blocked || !mapped_.has(vcpu.page) || !running()) continue;
    access(vcpu);
    wake();
  }
}

void Guest::repeat_faults() {
  continue_loading();
  for (Vcpu& vcpu : vcpus_) {
    if (vcpu.blocked && running()) access(vcpu);
  }
  wake();
}

void Guest::release() {
  if (!registered_) return;
  checker_.on_map(*this, {0, pages.size()});
  registered_ = false;
  repeat_faults();
}

// Only a sparse image has holes, and a zero page that was once touched may split a hole in two.
uint64_t Guest::zeros_end(PageIndex page) const {
  uint64_t end = page.value;
  const uint64_t reach = spec.huge_pages() || stage_.random.percent(10) ? 1 : pages.size();
  while (end < pages.size() && end - page.value < reach && pages[end] == kZeros) ++end;
  return end;
}

void Guest::clear_dirty(PageRange range) {
  race_with_agent(range);
  dirty_.set().erase(range);
  race_with_agent(range);
}

// A real guest runs on while its agent is in the middle of a step.
void Guest::race_with_agent(PageRange range) {
  if (!running() || registered_ || !stage_.random.percent(stage_.mix.write_percent / 3)) return;
  stage_.reach("write raced with the pre-copy phase");
  write(range.begin + stage_.random.below(range.size()));
}

uint64_t Guest::data_pages() const { return pages.size() - std::ranges::count(pages, kZeros); }

// Hints need not be right, only in bounds and apart from each other.
migration::PageRanges Guest::busy_pages(size_t most_ranges) const {
  migration::PageRanges busy = migration::find_runs(
      {0, pages.size()}, [this](uint64_t i) { return dirty_word(i); },
      std::min<size_t>(most_ranges, stage_.random.below(20)));
  std::ranges::reverse(busy);
  return busy;
}

}  // namespace ferry::sim
