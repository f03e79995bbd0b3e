#include "agent/guest.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/files.h"
#include "migration/orders.h"
#include "wire/packet.h"

namespace ferry::agent {
namespace {

Result<Process> launch(Runtime& runtime, const Guest& guest, const std::string& workload) {
  const Options& options = runtime.options;
  const Result<Fd> socket = wire::listen_on_path(guest.folder / "socket");
  if (!socket) return fail(socket.error());
  const Result<Fd> block = guest.memory->control_block().open_read_only();
  if (!block) return fail(block.error());
  const Fd output = guest.create_file("output");
  const Fd pid_file = guest.create_file("pid");
  if (!output || !pid_file) return fail_with_errno("can't write the guest's folder");

  std::vector<std::string> arguments = {options.guest_program,
                                        "--vm",
                                        guest.spec.vm(),
                                        "--generation",
                                        std::to_string(guest.generation.value),
                                        "--host",
                                        runtime.name.value,
                                        "--pages",
                                        std::to_string(guest.spec.pages()),
                                        "--vcpus",
                                        std::to_string(guest.spec.vcpus())};
  if (workload.empty()) {
    arguments.emplace_back("--incoming");
  } else {
    arguments.insert(arguments.end(), {"--workload", workload});
  }
  if (!options.record_dir.empty()) {
    arguments.insert(arguments.end(), {"--record-dir", options.record_dir});
  }
  const memory::GuestMemory& memory = *guest.memory;
  return Process::spawn(
      {.arguments = std::move(arguments),
       .output = output.get(),
       .inherited = {socket->get(), memory.image().fd(), memory.page_log().fd(), block->get()},
       .pid_file = pid_file.get()});
}

}  // namespace

Result<std::shared_ptr<Guest>> Guest::spawn(Runtime& runtime, const wire::VmSpec& spec,
                                            Generation generation, const std::string& workload,
                                            std::shared_ptr<memory::GuestMemory> memory) {
  const auto folder =
      runtime.options.run_dir / "guests" / fmt::format("{}.{}", spec.vm(), generation.value);
  auto guest = std::make_shared<Guest>(
      Guest{.spec = spec, .generation = generation, .folder = folder, .memory = std::move(memory)});
  wire::GuestReport identity;
  *identity.mutable_spec() = spec;
  identity.set_generation(generation.value);
  Result<Process> process = fail("can't write the guest's folder");
  if (runtime.save(folder / "identity", identity)) process = launch(runtime, *guest, workload);
  if (!process) {
    guest->remove_folder();
    return fail(process.error());
  }
  guest->process = std::move(*process);
  return guest;
}

Result<std::shared_ptr<Guest>> Guest::find(const std::filesystem::path& folder) {
  auto guest = std::make_shared<Guest>(Guest{.folder = folder});
  guest->epitaph.ParseFromString(read_file(folder / "epitaph").value_or(""));
  // Only a socket that nobody listens on proves death: the process id may be another's by now.
  if (!guest->connect()) {
    if (errno == ECONNREFUSED || errno == ENOENT) return guest;
    if (errno != EAGAIN) return fail_with_errno("can't reach the guest in " + folder.string());
  }

  wire::GuestReport identity;
  const int pid = std::atoi(read_file(folder / "pid").value_or("").c_str());
  if (!identity.ParseFromString(read_file(folder / "identity").value_or("")) ||
      !migration::check_spec(identity.spec()) || pid <= 0) {
    return fail("can't make out the guest in " + folder.string());
  }
  guest->spec = identity.spec();
  guest->generation = Generation(identity.generation());
  Result<std::optional<Process>> process = Process::find(pid);
  if (!process) return fail(process.error());
  guest->process = std::move(*process);
  return guest;
}

Result<Fd> Guest::connect() const {
  return wire::connect_to_path(folder / "socket", SOCK_SEQPACKET | SOCK_NONBLOCK);
}

wire::GuestReport::State Guest::state() const {
  using migration::DestinationPhase;
  using migration::SourcePhase;
  if (!memory) return wire::GuestReport::BOOTING;
  const DestinationPhase in = memory->control_block().inbound().phase;
  const SourcePhase out = memory->control_block().outbound().phase;
  if (in == DestinationPhase::kStarted || in == DestinationPhase::kLost) {
    return wire::GuestReport::SPLIT;
  }
  if (in == DestinationPhase::kPrepared || in == DestinationPhase::kRefused ||
      in == DestinationPhase::kAborted) {
    return wire::GuestReport::INCOMING;
  }
  if (out == SourcePhase::kCommitted || out == SourcePhase::kCompleted) {
    return wire::GuestReport::FROZEN;
  }
  if (out == SourcePhase::kKept) return wire::GuestReport::KEPT;
  return attached ? wire::GuestReport::RUNNING : wire::GuestReport::BOOTING;
}

std::string Guest::cause_of_death() const {
  if (vandal) return "the guest truncated its image";
  const std::string output = read_file(folder / "output").value_or("");
  const std::string line = output.substr(0, output.find('\n'));
  return line.empty() ? "the guest's process ended" : migration::printable(line);
}

void Guest::set_epitaph(Runtime& runtime, const Migration* migration) {
  epitaph.Clear();
  epitaph.set_id(fmt::format("died-{:x}", random_name()));
  epitaph.set_result(wire::Outcome::DIED);
  epitaph.set_vm(spec.vm());
  epitaph.set_generation(generation.value);
  epitaph.set_reason("the guest's process ended");
  if (migration != nullptr) {
    epitaph.set_id(migration->spec().id());
    *epitaph.mutable_migration() = migration->spec();
    epitaph.set_role(migration->role());
  }
  runtime.save(folder / "epitaph", epitaph);
}

Fd Guest::create_file(const char* name) const {
  return Fd(::open((folder / name).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
}

void Guest::remove_folder() const {
  std::error_code ignored;
  std::filesystem::remove_all(folder, ignored);
}

}  // namespace ferry::agent
