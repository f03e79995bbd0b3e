#include "programs/agent/hypervisor_probe.h"

#include <google/protobuf/util/json_util.h>
#include <sys/mman.h>

#include "core/migration/orders.h"
#include "programs/agent/process.h"

namespace ferry::agent {
namespace {

constexpr Duration kIntervalWhenFit = 60s;
constexpr Duration kIntervalWhenUnfit = 5s;
constexpr size_t kLongestAnswer = 64 * kKiB;

wire::Hypervisor unavailable(const std::string& reason) {
  wire::Hypervisor hypervisor;
  hypervisor.set_unavailable(migration::printable(reason));
  return hypervisor;
}

wire::Hypervisor read_answer(const Fd& output) {
  std::string text(kLongestAnswer, '\0');
  text.resize(std::max<ssize_t>(0, ::pread(output.get(), text.data(), text.size(), 0)));
  wire::Hypervisor hypervisor;
  if (google::protobuf::util::JsonStringToMessage(text, &hypervisor).ok()) return hypervisor;
  return unavailable("ferry-qemu failed: " + text.substr(0, text.find('\n')));
}

}  // namespace

void probe_hypervisor(Runtime& runtime, const std::function<void(wire::Hypervisor)>& on_answer) {
  const auto finish = [&runtime, on_answer](wire::Hypervisor hypervisor) {
    runtime.host.after(hypervisor.unavailable().empty() ? kIntervalWhenFit : kIntervalWhenUnfit,
                       [&runtime, on_answer] { probe_hypervisor(runtime, on_answer); });
    on_answer(std::move(hypervisor));
  };
  const auto output = std::make_shared<Fd>(::memfd_create("hypervisor", MFD_CLOEXEC));
  Result<Process> spawned =
      Process::spawn({runtime.options.qemu_command("describe-host"), output->get()});
  if (!spawned) return finish(unavailable(spawned.error()));

  const auto process = std::make_shared<Process>(std::move(*spawned));
  runtime.host.watch(process->fd(), EPOLLIN, [&runtime, process, output, finish] {
    runtime.host.forget(process->fd());
    process->reap();
    finish(read_answer(*output));
  });
}

}  // namespace ferry::agent
