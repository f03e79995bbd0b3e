#include "programs/qemu/domain/arrival_job.h"

#include <fmt/format.h>
#include <libvirt/virterror.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "programs/qemu/links/rendezvous.h"

namespace ferry::qemu {
namespace {

constexpr int kMostAttended = 8;  // libvirtd has 20 workers by default
constexpr Duration kTimeToAttend = 10s;
constexpr Duration kLongestPause = 200ms;

// Each place is the name of a socket, so it is free again however its holder ends.
Fd take_place() {
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (int place = 0; place < kMostAttended; ++place) {
    const sockaddr_un address = rendezvous_for(fmt::format("worker/{}", place));
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      return socket;
    }
  }
  return {};
}

}  // namespace

Result<libvirt::Handle> ArrivalJob::begin(const std::string& uuid, const std::string& xml) {
  Result<libvirt::Connection> connection = libvirt::connect(uri_);
  if (!connection) return fail(connection.error());
  connection_ = std::move(*connection);
  migration_ = {name_, uuid, xml};
  if (const Result<> prepared = migration_.prepare(connection_.get()); !prepared) {
    return fail(prepared.error());
  }
  Result<libvirt::Handle> domain = libvirt::needed(libvirt::look_up(connection_.get(), name_));
  if (domain) id_ = ::virDomainGetID(domain->get());
  return domain;
}

void ArrivalJob::attend(const std::function<bool()>& has_begun) {
  place_ = take_place();
  if (!place_) return;
  finish_ = finish_in_background(Leases::kNeeded);
  const Time give_up_at = now() + kTimeToAttend;
  while (!has_begun() && !was_interrupted() && now() < give_up_at) std::this_thread::sleep_for(1ms);
}

bool ArrivalJob::was_interrupted() const {
  return finish_.valid() && finish_.wait_for(0s) == std::future_status::ready;
}

Result<> ArrivalJob::resume(Leases leases, Time give_up_at) {
  if (!finish_.valid()) finish_ = finish_in_background(leases);
  while (finish_.wait_for(kLongestPause) != std::future_status::ready) {
    if (now() > give_up_at) return fail(libvirt::kDoesNotAnswer);
  }
  return finish_.get();
}

// The call fails in any case, since the post-copy breaks. It has done its work if the job is left.
std::future<Result<>> ArrivalJob::finish_in_background(Leases leases) const {
  return libvirt::in_background([this, leases]() -> Result<> {
    const Result<> finished = leases == Leases::kNeeded
                                  ? migration_.finish(connection_.get())
                                  : migration_.finish_despite_errors(connection_.get());
    if (finished) return fail("libvirt has ended its job for the waiting copy");
    if (::virGetLastErrorCode() != VIR_ERR_OPERATION_FAILED) return finished;
    const auto domain = libvirt::needed(libvirt::look_up(connection_.get(), name_));
    return domain && libvirt::is_migrating_in(*domain) ? Result<>() : finished;
  });
}

void ArrivalJob::end() {
  if (std::exchange(is_ending_, true)) return;
  place_ = Fd();
  libvirt::in_background([this] {
    for (Duration pause = 1ms; !try_to_end(); pause = std::min(2 * pause, kLongestPause)) {
      std::this_thread::sleep_for(pause);
    }
    has_ended_ = true;
    connection_.reset();
  });
}

// An event from QEMU would end the job too. But libvirt 9.0 then keeps a callback that discards the
// domain's next migration job as QEMU ends, and that job is ChangeGuard's lock.
Result<> ArrivalJob::try_to_end() const {
  const Result<libvirt::Handle> domain = libvirt::find(uri_, name_);
  if (!domain) return fail(domain.error());
  if (::virDomainGetID(domain->get()) != id_) return {};  // this copy has ended
  // A new libvirtd has the job back only once it has finished asking QEMU.
  virDomainControlInfo monitor{};
  if (::virDomainGetControlInfo(domain->get(), &monitor, 0) != 0 ||
      monitor.state != VIR_DOMAIN_CONTROL_OK) {
    return fail("libvirt is busy with the domain");
  }
  if (virDomainJobInfo job{}; ::virDomainGetJobInfo(domain->get(), &job) == 0) return {};
  return migration_.recover(::virDomainGetConnect(domain->get()));
}

}  // namespace ferry::qemu
