#include "programs/agent/qemu_query.h"

#include <sys/mman.h>

#include "programs/agent/preflight.h"
#include "programs/agent/process.h"

namespace ferry::agent {
namespace {

constexpr size_t kLongestAnswer = 256 * kKiB;

std::string read_answer(const Fd& output) {
  std::string text(kLongestAnswer, '\0');
  text.resize(std::max<ssize_t>(0, ::pread(output.get(), text.data(), text.size(), 0)));
  return text;
}

void run_query(Runtime& runtime, std::vector<std::string> arguments,
               const std::function<void(const Result<std::string>&)>& on_answer) {
  const auto output = std::make_shared<Fd>(::memfd_create("hypervisor", MFD_CLOEXEC));
  Result<Process> spawned = Process::spawn({std::move(arguments), output->get()});
  if (!spawned) return on_answer(fail(spawned.error()));

  const auto process = std::make_shared<Process>(std::move(*spawned));
  runtime.host.watch(process->fd(), EPOLLIN, [&runtime, process, output, on_answer] {
    runtime.host.forget(process->fd());
    process->reap();
    on_answer(read_answer(*output));
  });
}

}  // namespace

void query_qemu(Runtime& runtime, std::vector<std::string> arguments,
                const std::function<void(const Result<std::string>&)>& on_answer) {
  const std::string program = arguments.front();
  after_preflight(runtime, program,
                  [&runtime, arguments = std::move(arguments), on_answer](const Result<>& ready) {
                    ready ? run_query(runtime, arguments, on_answer)
                          : on_answer(fail(ready.error()));
                  });
}

}  // namespace ferry::agent
