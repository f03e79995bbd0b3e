// A cell leader's real state machine, in the middle of a job, is given corrupted and forged
// reports, commands and stored records. It must not crash, and everything that it stores or shows
// must parse again.
#include "core/fleet/testing/rig.h"
#include "input.h"
#include "wire/link.pb.h"

namespace ferry::fuzz {
namespace {

using fleet::testing::Rig;

constexpr size_t kMaxSteps = 60;

const fleet::Settings kSettings{.power_probe = true, .settle_time = 0s};

// Made once, since reaching this state takes longer than running an input.
using Beginning = std::pair<fleet::testing::ModelHosts, fleet::testing::Store>;

Beginning begin(const std::string& job) {
  Rig rig(2, 2, 1024);
  rig.create("a", "r0h0", 256);
  rig.create("b", "r0h1", 256, "anti_affinity: 'r0'");
  rig.submit(job);
  return {rig.hosts, rig.store};
}

std::vector<std::string> names_in(const Rig& rig) {
  std::vector<std::string> names{"", "all", "r0", "r1", "stranger"};
  for (const auto& [key, record] : rig.store) names.push_back(key.substr(key.find('/') + 1));
  return names;
}

void mutate(Input& input, google::protobuf::Message& message, const Rig& rig) {
  const std::vector<std::string> names = names_in(rig);
  for (size_t changes = 1 + input.below(4); changes > 0; --changes) input.mutate(message, names);
}

void lie(Input& input, Rig& rig, const fleet::testing::ModelHosts::Host& host) {
  wire::Report report = rig.hosts.report(host);
  if (wire::ToController raw; input.below(8) == 7 && raw.ParseFromString(input.some())) {
    report.MergeFrom(raw.report());
  }
  mutate(input, report, rig);
  report.set_host(host.self.host());  // in production the host's certificate fixes its name
  rig.cell->handle_report(report, rig.now);
}

void command(Input& input, Rig& rig) {
  api::Command command;
  if (input.ConsumeBool()) {
    command.mutable_submit_job()->set_id("second");
    command.mutable_submit_job()->mutable_request()->set_vm("a");
  } else {
    command.mutable_create_vm()->set_id("c");
    command.mutable_create_vm()->set_memory_mib(64);
  }
  mutate(input, command, rig);
  rig.cell->handle_command(fleet::CommandId(2), command, rig.now);
}

void spoil_the_store(Input& input, Rig& rig) {
  for (size_t count = input.below(4); count > 0 && !rig.store.empty(); --count) {
    const auto entry = std::next(rig.store.begin(), input.below(rig.store.size()));
    const size_t way = input.below(4);
    if (way == 0) rig.store.erase(entry);
    if (way == 1 && !entry->second.ParseFromString(input.some())) entry->second.Clear();
    if (way > 1) mutate(input, entry->second, rig);
  }
  rig.elect();
}

template <typename Message>
void check_parses(const Message& message) {
  FERRY_CHECK(Message().ParseFromString(message.SerializeAsString()));
}

void look_at_everything(const Rig& rig) {
  const fleet::Cell& cell = *rig.cell;
  check_parses(cell.status());
  for (const api::Host& host : cell.hosts()) check_parses(host);
  for (const api::Vm& vm : cell.vms()) check_parses(vm);
  for (const auto& each : cell.migrations()) cell.migration(MigrationId(each.id()));
  for (const auto& each : cell.jobs()) cell.job(JobId(each.id()));
  for (const auto& [key, record] : rig.store) check_parses(record);
}

}  // namespace

void fuzz(Input& input) {
  static const std::array<Beginning, 2> beginnings{begin("kind: rolling hosts: 'all'"),
                                                   begin("kind: evacuate hosts: 'r0'")};
  Rig rig(0, 0, 0, kSettings);
  std::tie(rig.hosts, rig.store) = beginnings[input.below(2)];
  for (const auto& [name, host] : rig.hosts.hosts)
    rig.hosts_file.push_back({name, host.self.rack()});
  rig.hosts_may_lie = true;
  rig.reboots_safe_hosts = false;
  rig.elect();
  rig.run(150ms);

  for (size_t step = 0; step < kMaxSteps && !input.done(); ++step) {
    const size_t choice = input.below(10);
    auto& host = std::next(rig.hosts.hosts.begin(), input.below(4))->second;
    if (choice < 3) lie(input, rig, host);
    if (choice == 3) command(input, rig);
    if (choice == 4) spoil_the_store(input, rig);
    if (choice == 5) host.powered ? rig.hosts.power_off(host) : rig.hosts.power_on(host);
    if (choice == 6) host.cut = !host.cut;
    if (choice == 7) look_at_everything(rig);
    if (choice == 8) rig.now += 900ms;
    if (input.below(4) < 3) rig.step();
  }
  rig.run(300ms);
  look_at_everything(rig);
}

}  // namespace ferry::fuzz
