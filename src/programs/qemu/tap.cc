#include "programs/qemu/tap.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <cstring>
#include <deque>

namespace ferry::qemu {
namespace {

constexpr size_t kPacketHeaderBytes = 10;  // struct virtio_net_hdr, which says what is offloaded
constexpr size_t kDestinationAt = kPacketHeaderBytes;
constexpr size_t kSourceAt = kPacketHeaderBytes + ETH_ALEN;
constexpr size_t kLargestFrame = 68 * kKiB;
constexpr size_t kMostKeptBytes = 4 * kMiB;
// A frame that came this shortly before the VM stopped may not have reached it, so it is relayed
// too.
constexpr Duration kDoubt = 1ms;
// Well inside the two minutes for which TCP allows a segment to be on its way.
constexpr Duration kOldestWorthSending = 60s;

ifreq request_for(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

Result<Fd> open_tap(ifreq& request) {
  request = request_for("ferry%d");
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  Fd tap(::open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  if (tap && ::ioctl(tap.get(), TUNSETIFF, &request) == 0) return tap;
  return fail(fmt::format(
      "real VMs need tap devices ({}): {}", std::strerror(errno),
      tap ? "give the agent CAP_NET_ADMIN" : "let the agent's user read and write /dev/net/tun"));
}

bool has_address(const std::string& frame, size_t at, const MacAddress& address) {
  // Safe: every frame has a whole Ethernet header, and `at` is one of its two addresses.
  return std::memcmp(&frame[at], address.data(), address.size()) == 0;
}

}  // namespace

Result<> Tap::check_rights() {
  ifreq request{};
  const Result<Fd> tap = open_tap(request);
  return tap ? Result<>() : fail(tap.error());
}

bool Tap::bridge_exists(const std::string& name) { return ::if_nametoindex(name.c_str()) != 0; }

std::string Tap::bridge_of(const std::string& device) {
  struct {
    nlmsghdr header;
    ifinfomsg link;
    std::array<char, 16 * kKiB> attributes;
  } message{{NLMSG_LENGTH(sizeof(ifinfomsg)), RTM_GETLINK, NLM_F_REQUEST},
            {.ifi_index = static_cast<int>(::if_nametoindex(device.c_str()))}};
  const Fd kernel(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (::send(kernel.get(), &message, message.header.nlmsg_len, 0) < 0 ||
      ::recv(kernel.get(), &message, sizeof message, 0) < 0 ||
      message.header.nlmsg_type != RTM_NEWLINK) {
    return "";
  }
  std::array<char, IFNAMSIZ> name{};
  auto left = static_cast<int>(std::min<size_t>(IFLA_PAYLOAD(&message.header), 16 * kKiB));
  for (rtattr* each = IFLA_RTA(&message.link); RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type != IFLA_MASTER) continue;
    ::if_indextoname(*static_cast<uint32_t*>(RTA_DATA(each)), name.data());
  }
  return name.data();
}

Result<Tap> Tap::create(const wire::Machine::Nic& nic) {
  ifreq port{};
  Result<Fd> fd = open_tap(port);
  if (!fd) return fail(fd.error());
  Tap tap;
  tap.fd_ = std::move(*fd);
  tap.name_ = port.ifr_name;
  tap.bridge_ = nic.bridge();
  tap.index_ = static_cast<int>(::if_nametoindex(port.ifr_name));
  for (size_t i = 0; i < tap.guest_address_.size(); ++i) {
    tap.guest_address_[i] = std::stoi(nic.mac().substr(3 * i, 2), nullptr, 16);
  }

  const Fd control(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto apply = [&](unsigned long command, ifreq& request) {
    return ::ioctl(control.get(), command, &request) == 0;
  };
  // A bridge takes the lowest address and the smallest MTU of its ports. Ours must change neither.
  port.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  // Safe: sa_data has 14 bytes, and an address 6.
  std::memcpy(port.ifr_hwaddr.sa_data, tap.guest_address_.data(), ETH_ALEN);
  port.ifr_hwaddr.sa_data[0] = static_cast<char>(tap.guest_address_[0] == 0xfe ? 0xfa : 0xfe);
  ifreq bridge = request_for(nic.bridge());
  bool joined = apply(SIOCSIFHWADDR, port) && apply(SIOCGIFMTU, bridge);
  port.ifr_mtu = bridge.ifr_mtu;
  apply(SIOCSIFMTU, port);  // fails only for an MTU that is larger than any frame of a tap's
  port.ifr_flags = IFF_UP | IFF_BROADCAST | IFF_MULTICAST;
  if (!joined || !apply(SIOCSIFFLAGS, port)) {
    return fail_with_errno(fmt::format("can't join the bridge '{}'", nic.bridge()));
  }
  if (const Result<> added = tap.join_bridge(); !added) return fail(added.error());
  return tap;
}

Result<> Tap::join_bridge() const {
  const Fd control(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq bridge = request_for(bridge_);
  const bool exists = ::ioctl(control.get(), SIOCGIFFLAGS, &bridge) == 0;
  if (exists && (bridge.ifr_flags & IFF_UP) == 0)
    return fail(fmt::format("the bridge '{}' is down", bridge_));
  bridge.ifr_ifindex = index_;
  if (exists && (bridge_of(name_) == bridge_ || ::ioctl(control.get(), SIOCBRADDIF, &bridge) == 0))
    return {};
  return fail_with_errno(fmt::format("can't join the bridge '{}'", bridge_));
}

FrameRelay::FrameRelay(const Tap& tap)
    : tap_(tap),
      socket_(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)),
      ending_(::eventfd(0, EFD_CLOEXEC)) {
  const int on = 1;
  const sockaddr_ll port{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = tap.index()};
  if (ending_ && ::setsockopt(socket_.get(), SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on) == 0 &&
      ::setsockopt(socket_.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) == 0 &&
      ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&port), sizeof port) == 0) {
    thread_ = std::thread([this] { run(); });
  }
}

FrameRelay::~FrameRelay() {
  if (!thread_.joinable()) return;
  ::eventfd_write(ending_.get(), 1);
  thread_.join();
}

void FrameRelay::run() {
  std::deque<Frame> kept;
  size_t kept_bytes = 0;
  bool moved = false;
  std::array<pollfd, 2> watched{{{socket_.get(), POLLIN}, {ending_.get(), POLLIN}}};
  while (::poll(watched.data(), watched.size(), -1) < 0 || watched[1].revents == 0) {
    Frame frame;
    if (!receive(frame)) continue;
    const Duration time = frame.unix_time;
    moved = moved || has_address(frame.bytes, kSourceAt, tap_.guest_address());
    if (has_address(frame.bytes, kDestinationAt, tap_.guest_address())) {
      kept_bytes += kept.emplace_back(std::move(frame)).bytes.size();
    }
    while (!kept.empty() && (moved || kept_bytes > kMostKeptBytes)) {
      Frame& oldest = kept.front();
      kept_bytes -= oldest.bytes.size();
      if (moved && oldest.unix_time + kDoubt >= stopped_at_.load() &&
          time - oldest.unix_time < kOldestWorthSending) {
        pass_on(std::move(oldest));
      }
      kept.pop_front();
    }
  }
}

// Reads one frame. False unless it was on its way from the bridge to the VM.
bool FrameRelay::receive(Frame& frame) const {
  std::array<char, kLargestFrame> buffer;  // NOLINT(*-member-init): recvmsg fills it
  iovec bytes{buffer.data(), buffer.size()};
  sockaddr_ll from{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{&from, sizeof from, &bytes, 1, control.data(), control.size()};
  const ssize_t count = ::recvmsg(socket_.get(), &message, MSG_DONTWAIT);
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (std::cmp_less(count, kPacketHeaderBytes + ETH_HLEN) || from.sll_pkttype != PACKET_OUTGOING ||
      header == nullptr || (message.msg_flags & MSG_TRUNC) != 0) {
    return false;
  }
  timespec time{};
  // Safe: the only control message that the socket asks for is a timespec.
  std::memcpy(&time, CMSG_DATA(header), sizeof time);
  frame = {time.tv_sec * 1s + time.tv_nsec * 1ns, std::string(buffer.data(), count)};
  return true;
}

void FrameRelay::pass_on(Frame frame) const {
  // With its sender's address, the frame would teach the switches that the sender is on this port.
  // Safe: a frame shorter than an Ethernet header is never kept.
  std::memcpy(&frame.bytes[kSourceAt], tap_.guest_address().data(), ETH_ALEN);
  frame.bytes[kSourceAt] = static_cast<char>(tap_.guest_address()[0] == 0xf6 ? 0xf2 : 0xf6);
  int header_bytes = 0;  // QEMU chooses it
  if (::ioctl(tap_.fd(), TUNGETVNETHDRSZ, &header_bytes) != 0 ||
      std::cmp_less(header_bytes, kPacketHeaderBytes)) {
    return;
  }
  frame.bytes.insert(kPacketHeaderBytes, header_bytes - kPacketHeaderBytes, '\0');
  std::ignore = ::write(tap_.fd(), frame.bytes.data(), frame.bytes.size());
}

}  // namespace ferry::qemu
