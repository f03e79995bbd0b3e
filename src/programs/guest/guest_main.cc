// ferry-guest, the model VM: see docs/reference/guest.md.

#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <array>

#include "base/prompt_thread.h"
#include "programs/guest/machine.h"
#include "programs/guest/sandbox.h"
#include "programs/guest/server.h"

namespace ferry::guest {
namespace {

struct Options {
  Identity identity;
  std::string workload;
  std::string record_dir;
  uint64_t disk_blocks = 0;
};

void declare_options(CLI::App& app, Options& options) {
  Identity& identity = options.identity;
  const auto name = [](const std::string& text) { return is_valid_name(text) ? "" : "not a name"; };
  app.add_option("--vm", identity.vm.value, "The guest's name")->required()->check(name);
  app.add_option("--generation", identity.generation.value, "Of this copy")->required();
  app.add_option("--host", identity.host.value, "Where it runs")->required()->check(name);
  app.add_option("--pages", identity.shape.pages, "The image's size, in 4 KiB pages")->required();
  app.add_option("--vcpus", identity.shape.vcpus, "Threads that run the workload")->required();
  app.add_option("--record-dir", options.record_dir, "Where to write its own record");
  app.add_option("--disk-blocks", options.disk_blocks, "The size of its disk, in 4 KiB blocks");
  CLI::App* origin = app.add_option_group("Origin")->require_option(1);
  origin->add_option("--workload", options.workload, "Boot, and run this workload (JSON)");
  origin->add_flag("--incoming", identity.incoming, "Wait for a migration");
}

Result<> check_descriptors() {
  for (const int fd : {kListenerFd, kImageFd, kPageLogFd, kControlBlockFd}) {
    if (::fcntl(fd, F_GETFD) < 0) return fail(fmt::format("descriptor {} is not open", fd));
  }
  if (::fcntl(kListenerFd, F_SETFL, O_NONBLOCK) != 0) return fail_with_errno("the socket");
  return {};
}

// Returns only if the guest can't start.
Failure run(const Options& options) {
  const Identity& identity = options.identity;
  if (Result<> valid = check_shape(identity.shape); !valid) return fail(valid.error());
  const Result<Workload> workload =
      identity.incoming ? Workload() : parse_workload(options.workload);
  if (!workload) return fail(workload.error());
  if (Result<> open = check_descriptors(); !open) return fail(open.error());

  std::unique_ptr<Disk> disk;
  if (options.disk_blocks > 0) {
    if (::fcntl(kDiskFd, F_GETFD) < 0) return fail("its disk's descriptor is not open");
    disk = std::make_unique<Disk>(kDiskFd, options.disk_blocks);
    const Result<> filled = identity.incoming ? Result<>() : disk->fill(*workload);
    if (!filled) return fail(filled.error());
  }
  Result<Memory> memory = Memory::map(kImageFd, kPageLogFd, identity.shape.pages);
  if (!memory) return fail(memory.error());
  if (Result<> ready = identity.incoming ? memory->await_pages() : memory->fill(*workload);
      !ready) {
    return fail(ready.error());
  }
  Result<Record> record = Record::create(options.record_dir, identity);
  if (!record) return fail(record.error());
  const Result<Machine*> created =
      Machine::create(identity.shape, std::move(*memory), std::move(*record), std::move(disk));
  if (!created) return fail(created.error());
  Machine& machine = **created;
  make_thread_prompt();  // a blackout waits for this thread's answers

  const std::array writable = {STDERR_FILENO, machine.progress_fd(), machine.record().fd()};
  const Result<> confined = enter_sandbox(writable, machine.page_tables().descriptors(),
                                          options.disk_blocks > 0 ? kDiskFd : -1);
  if (!confined) return fail(confined.error());

  // Every guest encodes and decodes a state now, so that a blackout never waits for that code to be
  // paged in and linked.
  Result<State> state = decode_state(encode_state(boot_state(*workload, identity.shape)));
  if (!state) return fail(state.error());
  if (!identity.incoming) {
    state->disk_blocks = options.disk_blocks;
    if (Result<> loaded = machine.load(std::move(*state)); !loaded) return fail(loaded.error());
  }
  Server(machine).run();
}

}  // namespace
}  // namespace ferry::guest

int main(int argc, char** argv) {
  ferry::guest::Options options;
  CLI::App app("Ferry's model VM. An agent starts it.", "ferry-guest");
  app.set_version_flag("--version", "ferry-guest " FERRY_VERSION);
  ferry::guest::declare_options(app, options);
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("ferry-guest: {}\n", error.what());
  });
  CLI11_PARSE(app, argc, argv);
  fmt::print(stderr, "ferry-guest: {}\n", ferry::guest::run(options).value());
  return 1;
}
