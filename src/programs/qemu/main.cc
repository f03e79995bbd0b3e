// ferry-qemu, which stands between an agent and a stock QEMU: see docs/guides/hypervisor.md.

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <CLI/CLI.hpp>
#include <boost/json/parse.hpp>

#include "programs/guest/server.h"
#include "programs/qemu/adoption.h"
#include "programs/qemu/files.h"
#include "programs/qemu/host.h"
#include "programs/qemu/server.h"
#include "wire/machine.h"

namespace ferry::qemu {
namespace {

// An adoption copies all of the VM's memory a few times over, at a GiB a second or so.
constexpr Duration kAdoptionPatience = 60s;
constexpr Duration kAdoptionPatiencePerGib = 10s;

struct Options {
  HostSettings host;
  guest::Identity identity;
  std::string machine;
  std::string workload;
  Vm::Files files;
  std::string described_socket;
};

// Output is one line, because the agent reports that line as the cause of the VM's end.
[[noreturn]] void end_with(std::string reason) {
  std::ranges::replace(reason, '\n', ' ');
  fmt::print(stderr, "{}\n", reason);
  std::_Exit(1);
}

template <typename T>
T need(Result<T> result) {
  if (!result) end_with(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

void print_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  std::ignore = google::protobuf::util::MessageToJsonString(message, &json, options);
  fmt::print("{}\n", json);
}

wire::VmSpec parse_spec(const Options& options) {
  wire::VmSpec spec;
  spec.set_pages(options.identity.shape.pages);
  spec.set_vcpus(options.identity.shape.vcpus);
  if (!google::protobuf::util::JsonStringToMessage(options.machine, spec.mutable_machine()).ok()) {
    end_with("the machine's description is malformed");
  }
  return spec;
}

void adopt(Vm& vm, const Options& options, const wire::VmSpec& spec, const std::string& path) {
  const Fd socket = need(open_allowed(describe_settings(options.host), path, O_PATH));
  Original original = need(Original::connect(fmt::format("/proc/self/fd/{}", socket.get())));
  const Duration patience =
      kAdoptionPatience + kAdoptionPatiencePerGib * (spec.pages() * kPageBytes / kGiB);
  std::string complaint;
  const Result<> adopted = vm.adopt([&](Qmp& ours) {
    return original.hand_over(ours, spec, patience, [&] { complaint = vm.child().end(); });
  });
  if (adopted) return;
  end_with("the VM was not adopted, and stays where it was: " +
           (complaint.empty() ? adopted.error() : complaint));
}

[[noreturn]] void run(const Options& options) {
  for (const int fd :
       {guest::kListenerFd, guest::kImageFd, guest::kPageLogFd, guest::kControlBlockFd}) {
    if (::fcntl(fd, F_GETFD) < 0) end_with(fmt::format("descriptor {} is not open", fd));
  }
  ::fcntl(guest::kListenerFd, F_SETFL, O_NONBLOCK);
  const wire::VmSpec spec = parse_spec(options);
  boost::json::error_code ignored;
  const std::string original = text_at(boost::json::parse(options.workload, ignored), "/adopt");
  Origin origin = original.empty() ? Origin::kBoot : Origin::kAdoption;
  if (options.identity.incoming) origin = Origin::kIncoming;

  Launched launched = need(launch(options.host, spec, options.identity, guest::kImageFd, origin));
  Vm vm(std::move(launched), options.identity,
        need(guest::Record::create(options.files.record_dir, options.identity)), options.files);
  need(vm.connect(origin));
  if (origin == Origin::kBoot) need(vm.run());
  if (origin == Origin::kAdoption) adopt(vm, options, spec, original);
  Server server(vm);
  server.run();
  end_with(vm.child().end_and_explain());
}

void declare_vm_options(CLI::App& app, Options& options) {
  guest::Identity& identity = options.identity;
  const auto name = [](const std::string& text) { return is_valid_name(text) ? "" : "not a name"; };
  app.add_option("--vm", identity.vm.value, "The VM's name")->required()->check(name);
  app.add_option("--generation", identity.generation.value, "Of this copy")->required();
  app.add_option("--host", identity.host.value, "Where it runs")->required()->check(name);
  app.add_option("--pages", identity.shape.pages, "Its memory, in 4 KiB pages")->required();
  app.add_option("--vcpus", identity.shape.vcpus, "How many it has")->required();
  app.add_option("--machine", options.machine, "Its hardware, as JSON")->required();
  app.add_option("--console", options.files.console, "The file for its serial output")->required();
  app.add_option("--record-dir", options.files.record_dir, "Where to write its own record");
  CLI::App* origin = app.add_option_group("Origin")->require_option(1);
  origin->add_option("--workload", options.workload, R"(Boot; or {"adopt": QMP_SOCKET})");
  origin->add_flag("--incoming", identity.incoming, "Wait for a migration");
  app.callback([&options] { run(options); });
}

}  // namespace
}  // namespace ferry::qemu

int main(int argc, char** argv) {
  using namespace ferry::qemu;
  Options options;
  CLI::App app("Runs a real VM under a stock QEMU, for an agent.", "ferry-qemu");
  app.set_version_flag("--version", "ferry-qemu " FERRY_VERSION);
  app.require_subcommand(1);
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("ferry-qemu: {}\n", error.what());
  });

  CLI::App& vm =
      *app.add_subcommand("run", "Run one VM, with the descriptors of docs/reference/guest.md");
  options.host.declare_options(vm);
  declare_vm_options(vm, options);

  CLI::App& host = *app.add_subcommand("describe-host", "Print what this host offers to real VMs");
  options.host.declare_options(host);
  host.callback([&] { print_json(describe_host(options.host)); });

  CLI::App& original = *app.add_subcommand("describe-vm", "Print the hardware of a running QEMU");
  original.add_option("socket", options.described_socket, "Its QMP socket")->required();
  original.callback([&] {
    const ferry::wire::VmSpec spec =
        need(need(Original::connect(options.described_socket)).describe());
    need(ferry::wire::check_machine(spec));
    print_json(spec);
  });

  CLI11_PARSE(app, argc, argv);
  return 0;
}
