// The lab's stand-in for netem, which many kernels lack. It sends each IP packet that arrives on a
// device back out of that device after a delay, in order. Batches of TCP segments stay whole.
//
// usage: ferry-delay-line DELAY_US JITTER_US SEED SLOTS DEVICE...
#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <chrono>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::lab {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;  // the clock by which the kernel stamps packets
using std::chrono::nanoseconds;

constexpr unsigned kSlotBytes = 17 * 4096;  // room for the largest batch and the ring's headers
constexpr unsigned kBlockBytes = 1 << 20;
constexpr unsigned kSlotsInBlock = kBlockBytes / kSlotBytes;
// Before each packet is a virtio_net_hdr, which says how to split the batch and sum its checksums.
constexpr unsigned kOffloadHeaderBytes = 10;
// A sleep ends about this late, so the last part of each wait is spent spinning.
constexpr nanoseconds kWakeUpTime = 25us;

struct Settings {
  nanoseconds delay;
  nanoseconds jitter;
  unsigned seed;
  unsigned slots;  // how many packets may wait
};

// Asks for exact timers and, where the kernel can, to run at once on waking. Neither needs root.
void ask_to_be_prompt() {
  ::prctl(PR_SET_TIMERSLACK, 1);
  struct {  // sched_attr, which Debian 12's C library lacks
    uint32_t size = 48, policy = SCHED_OTHER;
    uint64_t flags = 0;
    uint32_t nice = 0, priority = 0;
    uint64_t slice_ns = 100'000, deadline = 0, period = 0;
  } attributes;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// Packets wait where the kernel put them, in a ring that it shares with this process.
class Line {
 public:
  static Result<Line> open(const std::string& device, const Settings& settings) {
    Fd socket(::socket(AF_PACKET, SOCK_RAW, 0));
    const auto set = [&](int option, const auto& value) {
      return ::setsockopt(socket.get(), SOL_PACKET, option, &value, sizeof value) == 0;
    };
    const unsigned blocks = (settings.slots + kSlotsInBlock - 1) / kSlotsInBlock;
    const tpacket_req shape{kBlockBytes, blocks, kSlotBytes, blocks * kSlotsInBlock};
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETH_P_IP),
                              .sll_ifindex = static_cast<int>(::if_nametoindex(device.c_str()))};
    if (!socket || address.sll_ifindex == 0 || !set(PACKET_VNET_HDR, 1) ||
        !set(PACKET_VERSION, int{TPACKET_V2}) || !set(PACKET_QDISC_BYPASS, 1) ||
        !set(PACKET_RX_RING, shape) ||
        ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      return fail_with_errno("can't listen on " + device);
    }
    void* ring = ::mmap(nullptr, size_t{blocks} * kBlockBytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                        socket.get(), 0);
    if (ring == MAP_FAILED) return fail_with_errno("can't map the ring");
    return Line(std::move(socket), static_cast<std::byte*>(ring), shape.tp_frame_nr, settings);
  }

  [[noreturn]] void run() {
    ask_to_be_prompt();
    for (unsigned index = 0;; index = (index + 1) % slots_) {
      // In bounds, as the ring has `slots_` slots. The status says whose turn it is to use one.
      std::byte* slot =
          ring_ + size_t{index / kSlotsInBlock} * kBlockBytes + index % kSlotsInBlock * kSlotBytes;
      auto& header = *reinterpret_cast<tpacket2_hdr*>(slot);
      const std::atomic_ref status(header.tp_status);
      while ((status.load() & TP_STATUS_USER) == 0) wait_for_packet();
      if ((status.load() & TP_STATUS_LOSING) != 0) report_drops();
      hold(Clock::time_point(std::chrono::seconds(header.tp_sec) + nanoseconds(header.tp_nsec)));
      ::send(socket_.get(), slot + header.tp_mac - kOffloadHeaderBytes,
             header.tp_snaplen + kOffloadHeaderBytes, 0);
      status.store(TP_STATUS_KERNEL);
    }
  }

 private:
  Line(Fd socket, std::byte* ring, unsigned slots, const Settings& settings)
      : socket_(std::move(socket)),
        ring_(ring),
        slots_(slots),
        delay_(settings.delay),
        jitter_ns_(0, settings.jitter.count()),
        random_(settings.seed) {}

  void wait_for_packet() const {
    pollfd wanted{.fd = socket_.get(), .events = POLLIN};
    ::poll(&wanted, 1, -1);
  }

  // The time of day may step, so it only says how long the packet has waited already.
  void hold(Clock::time_point arrived) {
    const nanoseconds waited = std::max(0ns, Clock::now() - arrived);
    const nanoseconds left = delay_ + nanoseconds(jitter_ns_(random_)) - waited;
    const auto due = std::chrono::steady_clock::now() + left;
    std::this_thread::sleep_for(left - kWakeUpTime);
    while (std::chrono::steady_clock::now() < due) continue;
  }

  void report_drops() const {
    tpacket_stats counts{};
    socklen_t size = sizeof counts;
    ::getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
    if (counts.tp_drops > 0) fmt::print(stderr, "a full delay line dropped {}\n", counts.tp_drops);
  }

  Fd socket_;
  std::byte* ring_;  // mapped until the process ends
  unsigned slots_;
  nanoseconds delay_;
  std::uniform_int_distribution<nanoseconds::rep> jitter_ns_;
  std::minstd_rand random_;
};

Result<std::vector<Line>> open_lines(std::span<char*> arguments) {
  if (arguments.size() < 5) return fail("usage: DELAY_US JITTER_US SEED SLOTS DEVICE...");
  const auto number = [&](size_t index) { return std::strtod(arguments[index], nullptr); };
  Settings settings{.delay = nanoseconds(std::llround(number(0) * 1000)),
                    .jitter = nanoseconds(std::llround(number(1) * 1000)),
                    .seed = static_cast<unsigned>(number(2)),
                    .slots = static_cast<unsigned>(number(3))};
  std::vector<Line> lines;
  for (const char* device : arguments.subspan(4)) {
    ++settings.seed;
    Result<Line> line = Line::open(device, settings);
    if (!line) return fail(line.error());
    lines.push_back(std::move(*line));
  }
  return lines;
}

}  // namespace
}  // namespace ferry::lab

int main(int count, char** arguments) {
  auto lines = ferry::lab::open_lines(std::span(arguments, count).subspan(1));
  fmt::print("{}\n", lines ? "ready" : lines.error());
  std::fflush(stdout);
  if (!lines) return 1;
  std::vector<std::jthread> threads;
  for (ferry::lab::Line& line : *lines) threads.emplace_back([&line] { line.run(); });
}
