#include "programs/guest/vcpu.h"

#include <sys/resource.h>

#include <thread>
#include <utility>

#include "base/clock.h"
#include "programs/guest/program.h"
#include "programs/guest/tempo.h"

namespace ferry::guest {
namespace {

constexpr Contents kBadContents{.version = UINT64_MAX};
constexpr uint64_t kMaxBadPageEvents = 1000;  // a busy bad page must not fill the disk
constexpr uint64_t kShortestFaultNs = 500;
constexpr uint64_t kLostWorkInAnEventNs = 200'000;

// Distinguishes waiting for a page from being preempted, by the kernel's counters for this thread.
// Only a wait counts as both a page fault and a voluntary context switch.
class FaultMeter {
 public:
  struct Reading {
    bool faulted = false;
    bool slept = false;
  };

  // Since the last call.
  Reading read() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    const int64_t faults = usage.ru_minflt + usage.ru_majflt;
    const bool faulted = std::exchange(faults_, faults) != faults;
    const bool slept = std::exchange(sleeps_, usage.ru_nvcsw) != usage.ru_nvcsw;
    return {faulted, slept};
  }

 private:
  int64_t faults_ = 0;
  int64_t sleeps_ = 0;
};

class Vcpu {
 public:
  Vcpu(uint32_t index, State& state, const Memory& memory, const PageTables& page_tables,
       const Record& record)
      : index_(index),
        texture_(texture_of(state.workload)),
        clears_pages_(state.workload.zeroing_percent() > 0),
        accessed_bits_(state.workload.accessed_bits()),
        state_(state.vcpus[index]),
        program_(state.workload, state.shape(), index),
        layout_(state.workload, state.pages),
        tempo_(state.workload.accesses_per_s(), now()),
        memory_(memory),
        page_tables_(page_tables),
        record_(record),
        slot_(record.slot(index)) {}

  // Called inside the gate.
  [[noreturn]] void run(RunGate& gate) {
    while (true) {
      if (page_tables_.may_fault()) meter_.read();  // forgets the sleep between accesses
      while (gate.is_open() && tempo_.is_due(now())) step();
      gate.leave(index_);
      if (const Time time = now(); !tempo_.is_due(time)) {
        std::this_thread::sleep_until(tempo_.wake_time(time));
      }
      if (gate.enter(index_)) tempo_.handle_stall_end(now());
    }
  }

 private:
  void step() {
    const Access access = program_.next(state_);
    const bool waited = touch(access);
    const Contents found = read(access.page);
    if (found != kBadContents) write(access, found);
    memory_.log_access(access.page, accessed_bits_);
    if (access.write != Write::kNone && !page_tables_.kernel_can_track())
      memory_.log_write(access.page);
    state_.saw(access.page, found.fingerprint());
    slot_.steps.store(state_.steps, std::memory_order_release);

    const Time time = now();
    tempo_.handle_access(time);
    if (waited) tempo_.handle_stall_end(time);
  }

  // Faults the page in, and says whether that was a wait.
  bool touch(Access access) {
    const PageIndex page = access.page;
    const bool may_wait = page_tables_.may_await_pages();
    const uint64_t began_ns = unix_time_ns();
    slot_.access_page.store(page.value, std::memory_order_release);
    slot_.access_began_ns = began_ns;
    const Duration earlier_stops = may_wait ? record_.stalls().finished_stops() : 0ns;
    if (may_wait) record_.stalls().on_blocked(index_, stalled_, Duration(began_ns));
    const std::atomic_ref word(memory_.page(page).number);
    const uint64_t number = word.load();
    // Store to the page here, so that a write-tracking fault is included in the timing.
    if (access.write != Write::kNone) word.store(number, std::memory_order_relaxed);
    const uint64_t ended_ns = std::max(began_ns, unix_time_ns());

    const uint64_t took_ns = ended_ns - began_ns;
    const bool is_slow = took_ns >= kShortestFaultNs && page_tables_.may_fault();
    const auto [faulted, slept] = is_slow ? meter_.read() : FaultMeter::Reading();
    const bool waited = may_wait && faulted && slept;
    if (faulted && !waited) count_lost_work(took_ns, ended_ns);
    if (waited) {
      record_.append({Event::Kind::kWait, index_, began_ns, state_.steps, took_ns, page.value});
      slot_.waits += 1;
      slot_.waited_ns += took_ns;
      const Duration halted = record_.stalls().finished_stops() - earlier_stops;
      stalled_ += std::max(Duration(took_ns) - halted, 0ns);
    }
    if (may_wait) record_.stalls().on_unblocked(index_, stalled_);
    if (slot_.first_access_ns == 0) slot_.first_access_ns = ended_ns;
    slot_.last_access_ns.store(ended_ns, std::memory_order_release);
    slot_.access_began_ns.store(0, std::memory_order_release);
    return waited;
  }

  // Adds up faults that need no page from another host. They are too frequent to record one by one.
  void count_lost_work(uint64_t took_ns, uint64_t now_ns) {
    lost_ns_ += took_ns;
    if (lost_ns_ < kLostWorkInAnEventNs) return;
    record_.append(
        {Event::Kind::kLostWork, index_, now_ns, state_.steps, std::exchange(lost_ns_, 0), 0});
  }

  // Reads the whole page. Where the workload clears pages, only the digest can tell wrong zeros.
  Contents read(PageIndex index) {
    const Page& page = memory_.page(index);
    if (page.is_intact(index)) return page.contents(texture_);
    if (page.is_zero() && (clears_pages_ || layout_.version(index) == 0)) return {};
    if (++slot_.bad_pages <= kMaxBadPageEvents) {
      record_.append(
          {Event::Kind::kBadPage, index_, unix_time_ns(), state_.steps, page.number, index.value});
    }
    return kBadContents;
  }

  void write(Access access, Contents found) {
    const Contents contents = found.after(access.write, state_.steps);
    Page& page = memory_.page(access.page);
    if (access.write == Write::kFewBytes) {
      page.write_mark(access.page, contents.mark);
    } else if (access.write == Write::kWhole && found.version != 0) {
      page.advance(texture_, access.page, contents.version);
    } else if (access.write != Write::kNone) {
      page.write(texture_, access.page, contents);
    }
  }

  uint32_t index_;
  Texture texture_;
  bool clears_pages_;
  Workload::AccessedBits accessed_bits_;
  VcpuState& state_;
  Program program_;
  BootLayout layout_;
  Tempo tempo_;
  FaultMeter meter_;
  Duration stalled_{};  // its waits, less the guest's halts during them
  uint64_t lost_ns_ = 0;
  const Memory& memory_;
  const PageTables& page_tables_;
  const Record& record_;
  VcpuSlot& slot_;
};

}  // namespace

void run_vcpu(uint32_t vcpu, State& state, RunGate& gate, const Memory& memory,
              const PageTables& page_tables, const Record& record) {
  gate.enter(vcpu);
  if (state.workload.pattern() != Workload::idle)
    Vcpu(vcpu, state, memory, page_tables, record).run(gate);
  gate.leave(vcpu);
}

}  // namespace ferry::guest
