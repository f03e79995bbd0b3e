// One cell of hollow hosts (hollow_host.h). Ten times a second it prints what really goes on in it,
// as a line of JSON. Each line of its standard input is one of these:
//
//     HOST                 patch it
//     cut HOST SECONDS     cut it off
//     slow HOST TIMES      slow its link down
//     spoil HOST           its patch will kill guests
//     flap SHARE SECONDS   pause that share of the moves that are sending
//     kill                 kill a guest that no move has touched, on a host without the patch
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <iostream>
#include <list>
#include <ranges>

#include "hollow_domains.h"
#include "hollow_guest.h"

namespace ferry::bench {
namespace {

constexpr uint64_t kHostsInRack = 20;
constexpr std::array<uint64_t, 4> kGuestGib{64, 128, 256, 512};

struct Options {
  std::filesystem::path certificates;
  std::string cell;
  std::vector<std::string> controllers;
  uint64_t hosts = 500;
  uint64_t guests = 3333;
  double transfer_s = 2;
  double patch_s = 1;
  uint64_t host_gib = 3072;
  uint32_t link_mbit = 0;
  uint32_t rack_uplink_mbit = 0;
  uint64_t kinds_of_hardware = 1;
  double share_of_pairs_cut = 0;
  uint64_t domains = 0;
};

wire::Report describe(const Options& options, uint64_t index) {
  wire::Report report;
  report.set_host(fmt::format("{}h{}", options.cell, index));
  report.set_rack(fmt::format("{}r{}", options.cell, index / kHostsInRack));
  report.set_cell(options.cell);
  report.set_address("192.0.2.1:7401");  // reserved for documentation; nobody dials it
  report.set_memory_pages(options.host_gib * kGiB / kPageBytes);
  report.set_patch_level("1");
  report.set_link_mbit(options.link_mbit);
  report.set_rack_uplink_mbit(options.rack_uplink_mbit);
  if (options.kinds_of_hardware > 1) {
    report.add_labels(
        fmt::format("hardware=gen{}", index / kHostsInRack % options.kinds_of_hardware));
  }
  for (uint64_t number = index; number < options.guests; number += options.hosts) {
    wire::GuestReport& guest = *report.add_guests();
    guest.set_generation(1);
    wire::VmSpec& spec = *guest.mutable_spec();
    spec.set_vm(fmt::format("{}vm{}", options.cell, number));
    const uint64_t size = (index + number / options.hosts) % kGuestGib.size();
    spec.set_pages(kGuestGib[size] * kGiB / kPageBytes);
    spec.set_vcpus(16);
  }
  if (options.domains > 0) give_libvirt(report);
  for (uint64_t number = index; number < options.domains; number += options.hosts) {
    add_domain(report, number);
  }
  return report;
}

void flap(HollowCell& cell, double share, Duration time) {
  for (HollowMigration* stream : cell.streams) {
    if (!std::bernoulli_distribution(share)(cell.random)) continue;
    stream->pause_until(std::chrono::steady_clock::now() + time);
    ++cell.streams_flapped;
  }
}

void kill_a_guest(HollowCell& cell) {
  const auto all = cell.hosts | std::views::values;
  std::vector<HollowHost*> hosts(all.begin(), all.end());
  std::ranges::shuffle(hosts, cell.random);
  std::ranges::find_if(hosts, &HollowHost::kill_untouched_guest);
}

void obey(HollowCell& cell, const std::string& line) {
  std::string word;
  std::string subject;
  double amount = 0;
  std::istringstream(line) >> word >> subject >> amount;
  if (word == "cut") return cell.hosts.at(subject)->cut_off(from_seconds(amount));
  if (word == "slow") return cell.hosts.at(subject)->slow_down(amount);
  if (word == "spoil") return cell.hosts.at(subject)->spoil_firmware();
  if (word == "flap") return flap(cell, std::stod(subject), from_seconds(amount));
  if (word == "kill") return kill_a_guest(cell);
  cell.hosts.at(word)->patch();
}

[[noreturn]] void run(const Options& options) {
  net::EventLoop loop;
  HollowCell cell{loop, options.controllers, from_seconds(options.transfer_s),
                  from_seconds(options.patch_s), options.share_of_pairs_cut};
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
      std::cout << fmt::format(R"({{"finished": {}, "in_flight": {}, "aborted": {}, )"
                               R"("flapped": {}, "patches": {}, "bad_patches": {}, "killed": {}}})",
                               cell.migrations_finished, cell.streams.size(),
                               cell.migrations_aborted, cell.streams_flapped, cell.patches,
                               cell.bad_patches, cell.guests_killed)
                << std::endl;
    });
  });
  for (std::string line; std::getline(std::cin, line);) {
    loop.post([&cell, line] { obey(cell, line); });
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
  app.add_option("--domains", options.domains, "That run outside Ferry, and can't be enrolled");
  app.add_option("--transfer-s", options.transfer_s, "How long a migration takes, on average");
  app.add_option("--patch-s", options.patch_s, "How long a reboot takes");
  app.add_option("--host-gib", options.host_gib);
  app.add_option("--link-mbit", options.link_mbit, "If given, this sets each migration's time");
  app.add_option("--rack-uplink-mbit", options.rack_uplink_mbit, "It is only reported");
  app.add_option("--kinds-of-hardware", options.kinds_of_hardware, "The racks have each in turn");
  app.add_option("--share-of-pairs-cut", options.share_of_pairs_cut);
  CLI11_PARSE(app, argc, argv);
  ferry::bench::run(options);
}
