#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <set>

#include "base/check.h"
#include "core/forecast/forecast.h"
#include "io/config/json_file.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/text/live_view.h"

namespace ferry::cli {
namespace {

forecast::Inventory read_inventory(const std::string& path) {
  forecast::Inventory inventory;
  must(config::read_json(path, inventory), Exit::kUsage);
  if (!inventory.has_default_mode()) inventory.set_default_mode(api::hybrid);
  return inventory;
}

Json forecast_json(const forecast::Forecast& forecast) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = options.preserve_proto_field_names = true;
  std::string json;
  FERRY_CHECK(google::protobuf::util::MessageToJsonString(forecast, &json, options).ok());
  return parse_json(json).value();
}

std::string forecast_verdict(const forecast::Forecast& forecast,
                             const forecast::Inventory& inventory) {
  const double window_hours = inventory.window_hours();
  if (forecast.fits()) {
    return (window_hours > 0 ? fmt::format("It fits in {:g} hours.", window_hours) : "It fits.") +
           (forecast.caveat().empty() ? "" : " " + forecast.caveat());
  }
  const std::string spares = counted(forecast.spare_hosts_needed(), "spare host") + " in each cell";
  if (!forecast.obstacle().empty()) {
    return forecast.obstacle() +
           (forecast.spare_hosts_needed() > 0 ? " It also needs " + spares + "." : "");
  }
  const std::string trouble = forecast.hosts_unpatched() > 0
                                  ? fmt::format("The guests of {} fit nowhere else.",
                                                counted(forecast.hosts_unpatched(), "host"))
                                  : fmt::format("It does not fit in {:g} hours.", window_hours);
  if (forecast.spare_hosts_needed() == 0) {
    std::string advice = ": let more hosts be down at once";
    if (!inventory.rules().budgets().empty()) advice += ", or raise the budgets";
    return fmt::format("{} Spare hosts alone would not be enough{}.", trouble,
                       forecast.hosts_unpatched() > 0 ? "" : advice);
  }
  return fmt::format("{} It would fit with {}.", trouble, spares);
}

std::string forecast_text(const forecast::Forecast& forecast) {
  const auto& stall = forecast.stall_s();
  return details({
      {"Fleet", counted(forecast.hosts(), "host") + ", " + counted(forecast.guests(), "guest")},
      {"Time", fmt::format("{} (at worst {})", duration_text(forecast.hours().mean() * 3600),
                           duration_text(forecast.hours().max() * 3600))},
      {"Moves", fmt::format("{:.2f} a guest, {:.0f}% between racks, {} in all",
                            forecast.moves_per_guest().mean(), forecast.cross_rack_percent(),
                            bytes_text(forecast.bytes_moved()))},
      {"Stall", fmt::format("{} a guest, p99 {}, at worst {}", duration_text(stall.mean()),
                            duration_text(stall.p99()), duration_text(stall.max()))},
      {"Split", fmt::format("{:.2f} guest-hours; {:.0f}% of the moves are handed over whole",
                            forecast.split_guest_hours(), forecast.whole_percent())},
      {"Peaks", fmt::format("{} in flight, {} down", forecast.peak_in_flight(),
                            counted(forecast.peak_hosts_down(), "host"))},
      {"Faults", fmt::format("{:.1f} switch reboots froze {:.1f} guests, at most {} at once; "
                             "{:.1f} flaps; {:.1f} pauses",
                             forecast.switch_reboots(), forecast.frozen_by_reboots(),
                             forecast.most_frozen_by_one(), forecast.flaps(), forecast.pauses())},
  });
}

// A forecast that takes under a second shows no progress.
Result<forecast::Forecast> predict_in_view(const forecast::Inventory& inventory) {
  LiveView view;
  auto show_at = std::chrono::steady_clock::now() + 1s;
  return forecast::predict(inventory, [&](forecast::Progress progress) {
    if (std::chrono::steady_clock::now() < show_at) return;
    show_at = std::chrono::steady_clock::now() + 100ms;
    const std::string task =
        progress.spare_hosts == inventory.spare_hosts()
            ? "Simulating"
            : "Trying " + counted(progress.spare_hosts, "spare host") + " in each cell";
    view.show(
        {fmt::format("{}: {:.0f}% of the guests have moved", task, 100 * progress.share_done)},
        task);
  });
}

Exit print_forecast(Client& client, const Json& given) {
  const forecast::Inventory inventory = read_inventory(text(given, "inventory"));
  const forecast::Forecast forecast = must(predict_in_view(inventory), Exit::kUsage);
  const std::string verdict = forecast_verdict(forecast, inventory);
  client.print(forecast_json(forecast), forecast_text(forecast) + "\n" + verdict + "\n");
  return forecast.fits() ? Exit::kOk : Exit::kFailed;
}

// What each kind of hypervisor offers, from one host of that kind.
boost::json::object hypervisors_of(Api& api, const boost::json::array& hosts) {
  boost::json::object kinds;
  for (const Json& host : hosts) {
    const std::string kind = text(host, "hypervisor_kind");
    if (kind.empty() || kinds.contains(kind)) continue;
    const Json shown = api.get(path_of("hosts", text(host, "id")));
    if (text(shown, "hypervisor_kind") == kind) kinds[kind] = field(shown, "hypervisor_details");
  }
  return kinds;
}

Exit print_inventory(Client& client, const Json& given) {
  const std::set<std::string> gone{"lost", "failed", "shut_down", "deleting", "dead"};
  std::set<std::string> dead;  // the hosts are listed first
  const auto list = [&](const char* path, std::vector<const char*> keys) {
    boost::json::array kept;
    for (const Json& item : client.api().list(path, {})) {
      // A job would neither move such a guest, nor use or patch such a host.
      const std::string state = text(item, "state");
      if (state == "dead") dead.insert(text(item, "id"));
      if (gone.contains(state) || dead.contains(text(item, "host"))) continue;
      auto& entry = kept.emplace_back(boost::json::object()).get_object();
      for (const char* key : keys) {
        if (!field(item, key).is_null()) entry[key] = field(item, key);
      }
    }
    return kept;
  };
  boost::json::object inventory = given.as_object();
  inventory["hosts"] =
      list("/v1/hosts", {"id", "rack", "cell", "state", "memory_mib", "labels", "unknown_domains",
                         "blocker", "hypervisor_kind", "namesakes", "pools"});
  if (auto kinds = hypervisors_of(client.api(), inventory["hosts"].get_array()); !kinds.empty()) {
    inventory["hypervisors"] = std::move(kinds);
  }
  inventory["vms"] = list("/v1/vms", {"id", "host", "state", "memory_mib", "priority",
                                      "anti_affinity", "labels", "host_selector", "unmovable",
                                      "machine", "foreign_qemu", "no_hybrid", "disk_mib", "pool"});
  const Json status = client.api().get("/v1/status");
  if (const auto* settings = field(status, "settings").if_object()) {
    inventory.insert(settings->begin(), settings->end());
  }
  if (const auto rules = client.api().find("/v1/rules"); rules && !rules->as_object().empty()) {
    inventory["rules"] = *rules;
  }
  fmt::print("{}\n", indented(inventory));
  return end_list(client);
}

}  // namespace

void add_plan_commands(Command& program) {
  Command inventory = program.add_command(
      "inventory", "Print the running fleet as a file for 'ferry plan'", print_inventory);
  inventory.add<uint32_t>("--host-link-mbit N", "The speed of a host's link")
      ->required()
      ->check(at_least(1));
  inventory.add_count("--rack-uplink-mbit", "The speed of a rack's uplink; by default no limit", 0);
  inventory.add<double>("--patch-s N", "How long a patch takes")->check(at_least(0));
  inventory.add<uint32_t>("--patch-deadline-s N", "As you will give it to 'ferry roll'");
  inventory.add<double>("--window-hours N", "The length of the maintenance window")
      ->check(at_least(0));
  program
      .add_command("plan", "Simulate patching a whole fleet, without touching one", print_forecast)
      .add("INVENTORY", "A JSON file of hosts, guests and links")
      ->required();
}

}  // namespace ferry::cli
