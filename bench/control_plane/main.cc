// One cell of hollow hosts (hollow_host.h). Ten times a second it prints what really goes on in it,
// as a line of JSON. It patches each host that is named on its standard input.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <iostream>
#include <list>

#include "hollow_host.h"

namespace ferry::bench {
namespace {

constexpr uint64_t kHostsInRack = 20;
constexpr uint64_t kHostGib = 3072;
constexpr std::array<uint64_t, 4> kGuestGib{64, 128, 256, 512};

struct Options {
  std::filesystem::path certificates;
  std::string cell;
  std::vector<std::string> controllers;
  uint64_t hosts = 500;
  uint64_t guests = 3333;
  double transfer_s = 2;
  double patch_s = 1;
};

wire::Report describe(const Options& options, uint64_t index) {
  wire::Report report;
  report.set_host(fmt::format("{}h{}", options.cell, index));
  report.set_rack(fmt::format("{}r{}", options.cell, index / kHostsInRack));
  report.set_cell(options.cell);
  report.set_address("192.0.2.1:7401");  // reserved for documentation; nobody dials it
  report.set_memory_pages(kHostGib * kGiB / kPageBytes);
  report.set_patch_level("1");
  for (uint64_t number = index; number < options.guests; number += options.hosts) {
    wire::GuestReport& guest = *report.add_guests();
    guest.set_generation(1);
    wire::VmSpec& spec = *guest.mutable_spec();
    spec.set_vm(fmt::format("{}vm{}", options.cell, number));
    const uint64_t size = (index + number / options.hosts) % kGuestGib.size();
    spec.set_pages(kGuestGib[size] * kGiB / kPageBytes);
    spec.set_vcpus(16);
  }
  return report;
}

[[noreturn]] void run(const Options& options) {
  net::EventLoop loop;
  HollowCell cell{loop, options.controllers, from_seconds(options.transfer_s),
                  from_seconds(options.patch_s)};
  std::list<HollowHost> hosts;
  for (uint64_t index = 0; index < options.hosts; ++index) {
    const wire::Report report = describe(options, index);
    auto credentials = net::Credentials::load(options.certificates / report.host());
    if (!credentials) {
      std::cerr << credentials.error() << '\n';
      std::_Exit(1);
    }
    loop.run_and_wait([&] { hosts.emplace_back(cell, std::move(*credentials), report); });
  }
  std::cin.tie(nullptr);
  net::Timer printer(loop);
  loop.post([&] {
    printer.every(100ms, [&] {
      std::cout << fmt::format(R"({{"finished": {}, "in_flight": {}}})", cell.migrations_finished,
                               cell.migrations_in_flight)
                << std::endl;
    });
  });
  for (std::string name; std::cin >> name;) {
    loop.post([&cell, name] { cell.hosts.at(name)->patch(); });
  }
  std::_Exit(0);
}

}  // namespace
}  // namespace ferry::bench

int main(int argc, char** argv) {
  ferry::bench::Options options;
  CLI::App app("One cell of hosts that have no guest memory, for loading the controllers.");
  app.add_option("--certificates", options.certificates, "A folder for each of CELLh0, CELLh1, ...")
      ->required();
  app.add_option("--cell", options.cell)->required();
  app.add_option("--controllers", options.controllers)->required()->delimiter(',');
  app.add_option("--hosts", options.hosts);
  app.add_option("--guests", options.guests);
  app.add_option("--transfer-s", options.transfer_s, "How long a migration takes, on average");
  app.add_option("--patch-s", options.patch_s, "How long a reboot takes");
  CLI11_PARSE(app, argc, argv);
  ferry::bench::run(options);
}
