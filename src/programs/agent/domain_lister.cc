#include "programs/agent/domain_lister.h"

#include <fcntl.h>

#include <array>

#include "programs/agent/preflight.h"
#include "programs/agent/vm_processes.h"
#include "wire/packet.h"

namespace ferry::agent {

bool DomainLister::finds_libvirt() const {
  // The system's libvirt makes this before its first domain of a boot, and leaves it when it ends.
  constexpr const char* kStateFolder = "/run/libvirt/qemu";
  const qemu::HostSettings& settings = runtime_.options.real_vms;
  return !settings.folders.empty() || settings.libvirt != qemu::HostSettings().libvirt ||
         ::access(kStateFolder, F_OK) == 0 || errno != ENOENT;
}

void DomainLister::list(std::set<std::string> guests, OnAnswer on_answer) {
  if (!counts_processes()) return ask_libvirt(std::move(on_answer));
  scanner_.post([this, guests = std::move(guests), on_answer = std::move(on_answer)] {
    const auto found = VmProcesses::find("/", runtime_.options.count_vms == "network");
    const auto add_them = [this, found, guests, on_answer](wire::Census census) {
      if (census.doubt().empty() || !census.domains().empty()) known_domains_ = census;
      untouched_foreign_pages_ = found.count_untouched_pages(known_domains_);
      found.add_to(census, guests);
      on_answer(census);
    };
    runtime_.host.post([this, add_them] {
      has_found_libvirt_ = has_found_libvirt_ || finds_libvirt();
      has_found_libvirt_ ? ask_libvirt(add_them) : add_them({});
    });
  });
}

void DomainLister::ask_libvirt(OnAnswer on_answer) {
  on_answer_ = std::move(on_answer);
  if (process_) return ask();
  const std::string program = runtime_.options.qemu_command("list-domains").front();
  after_preflight(runtime_, program, [this](const Result<>& ready) {
    const Result<> started = ready ? start() : ready;
    started ? ask() : runtime_.host.post([this, reason = started.error()] { give_up(reason); });
  });
}

void DomainLister::ask() {
  ::send(socket_.get(), "?", 1, MSG_NOSIGNAL);  // it fails only if read_answer() will find the end
}

Result<> DomainLister::start() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't ask libvirt");
  }
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  const Fd nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  // It is no option, since an older ferry-qemu would refuse that.
  const Fd run_dir(::open(runtime_.options.run_dir.c_str(), O_PATH | O_CLOEXEC));
  if (!run_dir) return fail_with_errno("can't ask libvirt");
  Result<Process> spawned = Process::spawn({runtime_.options.qemu_command("list-domains"),
                                            nowhere.get(),
                                            {theirs.get(), run_dir.get()}});
  if (!spawned) return fail(spawned.error());
  process_ = std::move(*spawned);
  socket_ = std::move(ours);
  ::fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
  runtime_.host.watch(socket_.get(), EPOLLIN, [this] { read_answer(); });
  return {};
}

void DomainLister::read_answer() {
  wire::CensusAnswer answer;
  const Result<wire::Transfer> received = wire::receive_packet(socket_.get(), answer);
  if (received == wire::Transfer::kWouldBlock) return;
  if (received == wire::Transfer::kDone && on_answer_) {
    return std::exchange(on_answer_, nullptr)(answer.census());
  }
  runtime_.host.forget(socket_.get());
  socket_ = Fd();
  const auto ended = std::make_shared<Process>(std::exchange(process_, std::nullopt).value());
  ended->kill();
  runtime_.host.watch(ended->fd(), EPOLLIN, [this, ended] {
    runtime_.host.forget(ended->fd());
    ended->reap();
  });
  give_up("'ferry-qemu list-domains' has ended");
}

void DomainLister::give_up(const std::string& reason) {
  wire::Census census;
  census.set_doubt(reason);
  if (on_answer_) std::exchange(on_answer_, nullptr)(census);
}

}  // namespace ferry::agent
