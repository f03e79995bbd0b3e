#include "programs/qemu/state/run_record.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace ferry::qemu {
namespace {

using guest::Event;

// Each sample that finds a vCPU blocked stands for this long, so short waits are right on average.
constexpr Duration kSampleInterval = 1ms;

// One of QEMU's threads, as /proc shows it.
class Thread {
 public:
  Thread(pid_t process, pid_t thread)
      : sleeping_in_(open(process, thread, "wchan")), turns_(open(process, thread, "schedstat")) {}

  std::string sleeping_in() const { return read(sleeping_in_); }
  // Changes whenever the thread gets a turn on a CPU.
  std::string turns() const { return read(turns_); }

 private:
  static Fd open(pid_t process, pid_t thread, const char* file) {
    const std::string path = fmt::format("/proc/{}/task/{}/{}", process, thread, file);
    return Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }

  static std::string read(const Fd& file) {
    std::array<char, 96> text{};
    std::ignore = ::pread(file.get(), text.data(), text.size() - 1, 0);
    return text.data();
  }

  Fd sleeping_in_;
  Fd turns_;
};

// The faults that wait at a userfaultfd, whichever threads have made them.
class Faults {
 public:
  explicit Faults(int userfaultfd)
      : facts_(::open(fmt::format("/proc/self/fdinfo/{}", userfaultfd).c_str(),
                      O_RDONLY | O_CLOEXEC)) {}

  int64_t waiting() const {
    constexpr const char* kLabel = "\ntotal:";
    std::array<char, 256> text{};
    std::ignore = ::pread(facts_.get(), text.data(), text.size() - 1, 0);
    const char* line = std::strstr(text.data(), kLabel);
    return line == nullptr ? 0 : std::strtol(line + std::strlen(kLabel), nullptr, 10);
  }

 private:
  Fd facts_;
};

constexpr std::string_view kOnAPage = "handle_userfault";
constexpr std::string_view kAwake = "0";
// In place of its turns, for a vCPU that may run on while another thread waits for its page.
constexpr const char* kByProxy = "by proxy";

}  // namespace

void RunRecord::on_run(Duration unix_time) {
  if (running_) return;
  append_for_each_vcpu(Event::Kind::kRunStarts, unix_time.count(), 0);
  for (uint32_t vcpu = 0; vcpu < vcpus_; ++vcpu) {
    guest::VcpuSlot& slot = record_.slot(vcpu);
    if (slot.first_access_ns == 0) slot.first_access_ns = unix_time.count();
  }
  record_.stalls().on_run(unix_time);
  running_ = true;
  on_alive(unix_time);
}

void RunRecord::on_stop(Duration unix_time) {
  on_alive(unix_time);
  if (!running_.exchange(false)) return;
  record_.stalls().on_stop(unix_time);
  append_for_each_vcpu(Event::Kind::kRunStops, unix_time.count(), unix_time.count());
}

void RunRecord::on_alive(Duration unix_time) const {
  for (uint32_t vcpu = 0; running_ && vcpu < vcpus_; ++vcpu) {
    guest::VcpuSlot& slot = record_.slot(vcpu);
    if (slot.access_began_ns == 0) slot.last_access_ns = unix_time.count();
  }
}

void RunRecord::append_for_each_vcpu(Event::Kind kind, uint64_t time_ns, uint64_t a) const {
  std::vector<Event> events;
  events.reserve(vcpus_);
  for (uint32_t vcpu = 0; vcpu < vcpus_; ++vcpu) events.push_back({kind, vcpu, time_ns, 0, a, 0});
  record_.append(events);
}

void RunRecord::start_sampling(pid_t qemu, const std::vector<pid_t>& vcpu_threads,
                               int userfaultfd) {
  if (vcpu_threads.empty() || vcpu_threads.size() > vcpus_) return;
  for (uint32_t spare = vcpu_threads.size(); spare < vcpus_; ++spare)
    record_.stalls().leave_out(spare);
  sampler_ = std::jthread([this, qemu, vcpu_threads, userfaultfd](const std::stop_token& token) {
    sample(token, qemu, vcpu_threads, userfaultfd);
  });
}

void RunRecord::sample(const std::stop_token& token, pid_t qemu,
                       const std::vector<pid_t>& vcpu_threads, int userfaultfd) {
  const Faults faults(userfaultfd);
  const Thread main_loop(qemu, qemu);
  const uint32_t count = vcpu_threads.size();
  std::vector<Thread> vcpus;
  vcpus.reserve(count);
  for (const pid_t thread : vcpu_threads) vcpus.emplace_back(qemu, thread);
  std::vector<std::string> turns(count);  // of each blocked vCPU, when its wait began
  std::vector<std::string> places(count);

  for (; !token.stop_requested(); std::this_thread::sleep_for(kSampleInterval)) {
    const uint64_t time_ns = guest::unix_time_ns();
    const int64_t waiting = running_ ? faults.waiting() : 0;
    // A blocked main loop holds QEMU's big lock, so no sleeping vCPU can be woken.
    const bool all_held = running_ && main_loop.sleeping_in() == kOnAPage;
    for (uint32_t vcpu = 0; vcpu < count; ++vcpu) {
      places[vcpu] = running_ ? vcpus[vcpu].sleeping_in() : std::string(kAwake);
    }
    // In an asynchronous page fault a thread of the kernel waits, while the vCPU idles or runs
    // another task. So each fault of some other thread counts as one blocked vCPU. The second count
    // leaves out a vCPU's own fault that has ended meanwhile.
    const int64_t own = std::ranges::count(places, kOnAPage) + (all_held ? 1 : 0);
    int64_t others = waiting > own ? std::min(waiting, faults.waiting()) - own : 0;
    for (uint32_t vcpu = 0; vcpu < count; ++vcpu) {
      const bool sleeps = places[vcpu] == kOnAPage || (all_held && places[vcpu] != kAwake);
      const bool blocked = sleeps || others-- > 0;
      const std::string before = std::exchange(turns[vcpu], "");
      if (blocked) turns[vcpu] = sleeps ? vcpus[vcpu].turns() : kByProxy;
      if (!blocked || turns[vcpu] != before) end_wait(vcpu, time_ns);
      guest::VcpuSlot& slot = record_.slot(vcpu);
      if (!blocked || slot.access_began_ns != 0) continue;
      slot.access_began_ns = time_ns;
      record_.stalls().on_blocked(vcpu, Duration(slot.waited_ns), Duration(time_ns));
    }
  }
  for (uint32_t vcpu = 0; vcpu < count; ++vcpu) end_wait(vcpu, guest::unix_time_ns());
}

void RunRecord::end_wait(uint32_t vcpu, uint64_t time_ns) const {
  guest::VcpuSlot& slot = record_.slot(vcpu);
  const uint64_t began_ns = slot.access_began_ns;
  if (began_ns == 0) return;
  const uint64_t took_ns = std::max(time_ns, began_ns) - began_ns;
  record_.append({Event::Kind::kWait, vcpu, began_ns, 0, took_ns, 0});
  slot.waits += 1;
  slot.waited_ns += took_ns;
  slot.access_began_ns = 0;
  record_.stalls().on_unblocked(vcpu, Duration(slot.waited_ns));
}

}  // namespace ferry::qemu
