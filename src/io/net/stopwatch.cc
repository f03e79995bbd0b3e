#include "io/net/stopwatch.h"

#include <sys/socket.h>
#include <time.h>  // NOLINT(modernize-deprecated-headers): the kernel's headers need its timespec
// clang-format off
#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
// clang-format on

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>

namespace ferry::net {
namespace {

constexpr size_t kStampsInBatch = 8;
constexpr size_t kMostUnacknowledged = 256;

struct alignas(cmsghdr) Control {
  std::array<char, 192> bytes;
};

template <typename Value>
Value content_of(const cmsghdr* part) {
  Value value{};
  // Safe: never more than the kernel says that it wrote, nor than the value holds.
  std::memcpy(&value, CMSG_DATA(part), std::min(sizeof value, part->cmsg_len - CMSG_LEN(0)));
  return value;
}

}  // namespace

void Stopwatch::run(bool on) {
  if (std::exchange(running_, on) == on) return;
  const int reports =
      SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY;
  const int wanted = reports | (on ? SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_TX_ACK : 0);
  ::setsockopt(socket_, SOL_SOCKET, SO_TIMESTAMPING, &wanted, sizeof wanted);
}

void Stopwatch::collect() {
  std::array<Control, kStampsInBatch> controls{};
  std::array<mmsghdr, kStampsInBatch> messages{};
  for (size_t i = 0; i < kStampsInBatch; ++i) {
    messages[i].msg_hdr = {.msg_control = &controls[i], .msg_controllen = sizeof(Control)};
  }
  const int count = ::recvmmsg(socket_, messages.data(), kStampsInBatch, MSG_ERRQUEUE, nullptr);
  for (mmsghdr& message : std::span(messages).first(std::max(count, 0))) {
    timespec at{};
    sock_extended_err event{};
    msghdr* header = &message.msg_hdr;
    for (cmsghdr* part = CMSG_FIRSTHDR(header); part != nullptr; part = CMSG_NXTHDR(header, part)) {
      if (part->cmsg_level == SOL_SOCKET) {
        at = content_of<timespec>(part);
      } else {
        event = content_of<sock_extended_err>(part);
      }
    }
    if (event.ee_origin != SO_EE_ORIGIN_TIMESTAMPING) continue;
    const Stamp stamp{event.ee_data, at.tv_sec * 1s + at.tv_nsec * 1ns};
    if (event.ee_info == SCM_TSTAMP_ACK) {
      on_acknowledged(stamp);
    } else if (unacknowledged_.size() < kMostUnacknowledged) {
      unacknowledged_.push_back(stamp);
    }
  }
}

// A packet that was sent twice is timed from both, and the later counts as the quicker.
void Stopwatch::on_acknowledged(const Stamp& stamp) {
  std::erase_if(unacknowledged_, [&](const Stamp& sent) {
    if (sent.byte == stamp.byte && sent.at <= stamp.at) {  // or else the clock was set back
      ++samples_.count;
      samples_.quickest = std::min(samples_.quickest, stamp.at - sent.at);
    }
    return static_cast<int32_t>(stamp.byte - sent.byte) >= 0;  // the numbers wrap
  });
}

Stopwatch::Samples Stopwatch::take_samples() { return std::exchange(samples_, {}); }

}  // namespace ferry::net
