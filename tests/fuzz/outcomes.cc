// The files in an agent's data folder. What it reads back must reach a leader in a report that
// parses, and go from the disk once it is acknowledged.
#include "base/files.h"
#include "core/fleet/cell.h"
#include "input.h"
#include "programs/agent/outcome_files.h"
#include "wire/receipt.h"

namespace ferry::fuzz {
namespace {

std::string make_file(Input& input, const std::string& id) {
  static const std::vector<std::string> names{"a", "b", "vm", "h", "other"};
  if (input.ConsumeBool()) return input.some();
  wire::Outcome outcome;
  outcome.set_id(id);
  outcome.set_vm("vm");
  wire::MigrationSpec& spec = *outcome.mutable_migration();
  spec.set_id(id);
  spec.set_source("h");
  spec.set_destination("other");
  spec.mutable_vm()->set_vm("vm");
  for (size_t changes = input.below(16); changes > 0; --changes) input.mutate(outcome, names);
  return outcome.SerializeAsString();
}

// Reports again and again, as an agent does, and obeys the acknowledgements.
void report_to_a_leader(const std::filesystem::path& folder) {
  Time now{1000s};
  fleet::Cell cell({CellId("cell"), Term(1), now, 0, [] { return 4; }}, {}, {});
  cell.handle_connected(HostId("h"), now);
  wire::Report report;
  report.set_host("h");
  report.set_rack("r");
  report.set_incarnation(1);
  for (int round = 0; round < 8; ++round, now += 500ms) {
    report.clear_outcomes();
    for (const auto& outcome : agent::read_outcomes(folder)) *report.add_outcomes() = outcome;
    FERRY_CHECK(report.ParseFromString(report.SerializeAsString()));
    cell.handle_report(report, now);
    const fleet::Effects effects = cell.poll(now);
    if (!effects.writes.empty()) cell.handle_written();
    for (const auto& [host, orders] : effects.orders) {
      if (host.value != "h") continue;
      report.set_highest_term(orders.term());
      report.set_orders_sequence(orders.sequence());
      for (const std::string& receipt : orders.acknowledged_outcomes())
        std::filesystem::remove(folder / wire::id_in_receipt(receipt));
    }
  }
  cell.migrations();
}

}  // namespace

void fuzz(Input& input) {
  const std::filesystem::path folder = fresh_folder();
  for (const std::string id : {"a", "b"}) {
    FERRY_CHECK(write_file(folder / id, make_file(input, id), Readers::kOwner));
  }
  report_to_a_leader(folder);
  FERRY_CHECK(std::filesystem::is_empty(folder));
}

}  // namespace ferry::fuzz
