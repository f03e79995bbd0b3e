#include "sim/guest.h"

#include <numeric>

#include "sim/referee.h"

namespace ferry::sim {

using migration::PageRange;

uint64_t Bitmap::count() const {
  return std::transform_reduce(words.begin(), words.end(), uint64_t{0}, std::plus(),
                               std::popcount<uint64_t>);
}

Guest::Guest(Stage& stage, Referee& referee, Node node, wire::VmSpec vm, uint64_t generation)
    : node(node),
      spec(std::move(vm)),
      generation(generation),
      process(stage.scheduler),
      block(spec.pages()),
      pages(spec.pages(), kGarbage),
      stage_(stage),
      referee_(referee),
      reaction_time_(stage.random.scale(10us, 50ms)),
      mapped_(spec.pages()),
      dirty_(spec.pages()),
      vcpus_(spec.vcpus()) {
  process.start();
}

void Guest::boot() {
  Random& random = stage_.random;
  const uint64_t zero_percent = random.one_of({0, 30, 30, 90, 100});
  const uint64_t longest_run = random.one_of({1, 20, 150});
  for (uint64_t page = 0; page < pages.size();) {
    const bool zeros = random.percent(zero_percent);
    const uint64_t end = std::min(page + random.between(1, longest_run), pages.size());
    while (page < end) pages[page++] = zeros ? kZeros : referee_.new_contents();
  }
  registered_ = false;
  run_ = Run::kRunning;
  referee_.on_boot(*this);
}

void Guest::start(const std::string& state) {
  command([this, state] {
    if (run_ != Run::kEmpty) return;
    steps_ = std::strtoull(state.c_str(), nullptr, 10);
    run_ = Run::kRunning;
    referee_.on_run(*this, steps_);
    wake();
  });
}

void Guest::stop() {
  command([this] {
    if (run_ == Run::kRunning) run_ = Run::kStopped;
  });
}

void Guest::resume() {
  command([this] {
    if (run_ != Run::kStopped) return;
    run_ = Run::kRunning;
    referee_.on_run(*this, steps_);
    wake();
  });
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
  referee_.on_read(*this, vcpu.page);
  if (stage_.random.percent(stage_.mix.write_percent)) write(vcpu.page);
}

void Guest::write(uint64_t page) {
  pages[page] =
      stage_.random.percent(stage_.mix.zeroing_percent) ? kZeros : referee_.new_contents();
  dirty_.set().insert({page, page + 1});
  referee_.on_write(*this, page);
}

void Guest::map(PageRange range) {
  if (!registered_) return;
  referee_.on_map(*this, range);
  mapped_.set().insert(range);
  for (Vcpu& vcpu : vcpus_) {
    if (!vcpu.blocked || !mapped_.has(vcpu.page) || !running()) continue;
    access(vcpu);
    wake();
  }
}

void Guest::repeat_faults() {
  for (Vcpu& vcpu : vcpus_) {
    if (vcpu.blocked && running()) access(vcpu);
  }
  wake();
}

void Guest::release() {
  if (!registered_) return;
  referee_.on_map(*this, {0, pages.size()});
  registered_ = false;
  repeat_faults();
}

// Only a sparse image has holes, and a hole may be broken by a zero page that was once touched.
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
  stage_.reach("write raced with the warm pass");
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
