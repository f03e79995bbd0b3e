#include "programs/qemu/enrolled/monitor.h"

#include <fmt/format.h>
#include <libvirt/libvirt-qemu.h>
#include <sys/socket.h>

#include <array>

#include "programs/guest/server.h"
#include "programs/qemu/enrolled/libvirts_end.h"
#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/links/pending_reboot.h"

namespace ferry::qemu::enrolled {
namespace {

// While its dirty log hurries, QEMU tells of thousands of passes a second. libvirtd takes ever
// longer to queue each for a client, and serves nobody meanwhile.
constexpr const char* kWantedEvents = "^(?!MIGRATION_PASS$)";

// It lasts as long as the process, since libvirt's thread may call it at any time.
class Relay {
 public:
  Relay(HostSettings host, std::string name, Fd events)
      : host_(std::move(host)), name_(std::move(name)), events_(std::move(events)) {}

  Result<std::string> pass(const std::string& request, int fd) {
    if (!is_connected()) {
      if (const Result<> connected = connect(); !connected) return fail(connected.error());
    }
    keep_libvirts_end();
    char* answer = nullptr;
    ::virDomainQemuMonitorCommandWithFiles(domain_.get(), request.c_str(), fd >= 0 ? 1 : 0, &fd,
                                           nullptr, nullptr, &answer, 0);
    Result<std::string> text = libvirt::take(answer);
    has_reached_qemu_ = text.has_value();
    return text;
  }

 private:
  bool is_connected() const {
    return domain_ && ::virConnectIsAlive(::virDomainGetConnect(domain_.get())) == 1;
  }

  // Not before the enrolment. The search takes a while, so it is given up once it has failed
  // although this libvirtd was connected.
  void keep_libvirts_end() {
    looks_for_end_ |= end_.has_lost_a_keeper();
    if (!looks_for_end_) return;
    if (const Result<memory::ForeignRam> qemu = memory::ForeignRam::open(guest::kImageFd)) {
      looks_for_end_ = !end_.keep(*qemu, host_, events_) && !has_reached_qemu_;
    }
  }

  Result<> connect() {
    Result<libvirt::Handle> found = libvirt::find(host_.libvirt, name_);
    if (!found) return fail(found.error());
    virConnect* connection = ::virDomainGetConnect(found->get());
    // libvirt's header asks for this cast.
    const auto on_change = reinterpret_cast<virConnectDomainEventGenericCallback>(
        reinterpret_cast<void (*)()>(on_lifecycle));
    if (::virConnectDomainQemuMonitorEventRegister(
            connection, found->get(), kWantedEvents, on_event, this, nullptr,
            VIR_CONNECT_DOMAIN_QEMU_MONITOR_EVENT_REGISTER_REGEX) < 0 ||
        ::virConnectDomainEventRegisterAny(connection, found->get(), VIR_DOMAIN_EVENT_ID_LIFECYCLE,
                                           on_change, this, nullptr) < 0) {
      return libvirt::check(-1);
    }
    domain_ = std::move(*found);
    looks_for_end_ = true;
    has_reached_qemu_ = false;
    // Before our first command, since libvirt writes its status when it taints the domain.
    if (const std::optional<Duration> age =
            least_age_of_pending_reboot(status_file_of(host_.libvirt, name_))) {
      tell(kMissedRebootEvent, fmt::format(R"({{"ago_ms":{}}})", *age / 1ms));
    }
    return {};
  }

  static void on_event(virConnect* /*connection*/, virDomain* /*domain*/, const char* name,
                       long long /*seconds*/, unsigned /*microseconds*/, const char* data,
                       void* relay) {
    static_cast<const Relay*>(relay)->tell(name, data != nullptr ? data : "{}");
  }

  static int on_lifecycle(virConnect* /*connection*/, virDomain* /*domain*/, int event, int detail,
                          void* relay) {
    if (event != VIR_DOMAIN_EVENT_STOPPED) return 0;
    static_cast<const Relay*>(relay)->tell(kEndedEvent, fmt::format(R"({{"detail":{}}})", detail));
    return 0;
  }

  void tell(std::string_view name, std::string_view data) const {
    const std::string line =
        fmt::format(R"({{"event":"{}","data":{},"timestamp":{{"seconds":{}}}}})"
                    "\n",
                    name, data, unix_time() / 1s);
    ::send(events_.get(), line.data(), line.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  const HostSettings host_;
  const std::string name_;
  const Fd events_;
  libvirt::Handle domain_;
  LibvirtsEnd end_;
  bool looks_for_end_ = true;
  bool has_reached_qemu_ = false;  // by the last command
};

}  // namespace

Result<Qmp> monitor_through_libvirt(const HostSettings& host, const std::string& domain) {
  std::array ends{-1, -1};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  const auto relay = std::make_shared<Relay>(host, domain, Fd(ends[1]));
  Qmp monitor(Fd(ends[0]), std::bind_front(&Relay::pass, relay));
  if (const Result<> made = libvirt::check(::virEventRegisterDefaultImpl()); !made) {
    return fail(made.error());
  }
  std::thread([relay] {
    while (true) ::virEventRunDefaultImpl();
  }).detach();
  return monitor;
}

}  // namespace ferry::qemu::enrolled
