#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <malloc.h>

#include "base/check.h"
#include "base/files.h"
#include "core/forecast/forecast.h"
#include "programs/cli/commands/commands.h"

namespace ferry::cli {
namespace {

forecast::Inventory read_inventory(const std::string& path) {
  const Result<std::string> text = read_file(path);
  if (!text) throw CommandError{Exit::kUsage, text.error()};
  forecast::Inventory inventory;
  const auto parsed = google::protobuf::util::JsonStringToMessage(*text, &inventory);
  if (!parsed.ok()) throw CommandError{Exit::kUsage, path + ": " + std::string(parsed.message())};
  return inventory;
}

Json forecast_json(const forecast::Forecast& forecast) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = options.preserve_proto_field_names = true;
  std::string json;
  FERRY_CHECK(google::protobuf::util::MessageToJsonString(forecast, &json, options).ok());
  return parse_json(json).value();
}

std::string forecast_verdict(const forecast::Forecast& forecast, double window_hours) {
  if (forecast.fits()) {
    return window_hours > 0 ? fmt::format("It fits in {:g} hours.", window_hours) : "It fits.";
  }
  const std::string trouble = forecast.hosts_unpatched() > 0
                                  ? fmt::format("The guests of {} fit nowhere else.",
                                                counted(forecast.hosts_unpatched(), "host"))
                                  : fmt::format("It does not fit in {:g} hours.", window_hours);
  if (forecast.spare_hosts_needed() == 0) {
    return trouble + " Spare hosts alone would not be enough.";
  }
  return fmt::format("{} It would fit with {} in each cell.", trouble,
                     counted(forecast.spare_hosts_needed(), "spare host"));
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
      {"Split", fmt::format("{:.2f} guest-hours", forecast.split_guest_hours())},
      {"Peaks", fmt::format("{} in flight, {} down", forecast.peak_in_flight(),
                            counted(forecast.peak_hosts_down(), "host"))},
      {"Faults",
       fmt::format("{:.1f} switch reboots froze {:.1f} guests, at most {} at once; {:.1f} flaps",
                   forecast.switch_reboots(), forecast.frozen_by_reboots(),
                   forecast.most_frozen_by_one(), forecast.flaps())},
      {"Pauses", fmt::format("{:.1f}, resumed at worst in {} and for {}", forecast.pauses(),
                             duration_text(forecast.resume_s().max()),
                             bytes_text(forecast.reconcile_bytes().max()))},
  });
}

struct InventoryOptions {
  uint32_t host_link_mbit = 0;
  uint32_t rack_uplink_mbit = 0;
  double patch_s = 0;
  double window_hours = 0;
  uint32_t canary_hosts = 1;  // the defaults of a roll
  uint32_t soak_s = 600;
};

Exit print_inventory(Client& client, const InventoryOptions& options) {
  const auto list = [&](const char* path, std::vector<const char*> keys) {
    boost::json::array kept;
    for (const Json& item : client.api().list(path, {})) {
      // A job would not move such a guest, so leave it out.
      if (text(item, "state") == "lost" || text(item, "state") == "failed") continue;
      auto& entry = kept.emplace_back(boost::json::object()).get_object();
      for (const char* key : keys) {
        if (!field(item, key).is_null()) entry[key] = field(item, key);
      }
    }
    return kept;
  };
  const Json inventory{{"host_link_mbit", options.host_link_mbit},
                       {"rack_uplink_mbit", options.rack_uplink_mbit},
                       {"patch_s", options.patch_s},
                       {"window_hours", options.window_hours},
                       {"canary_hosts", options.canary_hosts},
                       {"soak_s", options.soak_s},
                       {"hosts", list("/v1/hosts", {"id", "rack", "cell", "memory_mib", "labels"})},
                       {"vms", list("/v1/vms", {"id", "host", "memory_mib", "priority",
                                                "anti_affinity", "labels", "host_selector"})}};
  fmt::print("{}\n", indented(inventory));
  return Exit::kOk;
}

}  // namespace

void add_inventory_command(CLI::App& program, Client& client) {
  CLI::App& command =
      *program.add_subcommand("inventory", "Print the running fleet as a file for 'ferry plan'");
  const auto options = std::make_shared<InventoryOptions>();
  command.add_option("--host-link-mbit", options->host_link_mbit, "The speed of a host's link")
      ->required()
      ->check(at_least(1));
  command.add_option("--rack-uplink-mbit", options->rack_uplink_mbit,
                     "The speed of a rack's uplink; by default no limit");
  command.add_option("--patch-s", options->patch_s, "How long a patch takes")->check(at_least(0));
  command
      .add_option("--window-hours", options->window_hours, "The length of the maintenance window")
      ->check(at_least(0));
  command.add_option("--canary-hosts", options->canary_hosts, "As for 'ferry roll'")
      ->capture_default_str();
  command.add_option("--soak-s", options->soak_s, "As for 'ferry roll'")->capture_default_str();
  on_run(command, [&client, options] { return print_inventory(client, *options); });
}

void add_plan_command(CLI::App& program, Client& client) {
  CLI::App& command =
      *program.add_subcommand("plan", "Simulate patching a whole fleet, without touching one");
  const auto path = std::make_shared<std::string>();
  command.add_option("INVENTORY", *path, "A JSON file of hosts, guests and links")->required();
  on_run(command, [&client, path] {
    const forecast::Inventory inventory = read_inventory(*path);
    // Page maps are large and mostly untouched. From mmap they cost nothing until used, whereas
    // memory reused from the heap would have to be cleared.
    if (inventory.exact()) ::mallopt(M_MMAP_THRESHOLD, 1 << 20);
    const Result<forecast::Forecast> forecast = forecast::predict(inventory);
    if (!forecast) throw CommandError{Exit::kUsage, *path + ": " + forecast.error()};
    client.print(forecast_json(*forecast),
                 forecast_text(*forecast) + "\n" +
                     forecast_verdict(*forecast, inventory.window_hours()) + "\n");
    return forecast->fits() ? Exit::kOk : Exit::kFailed;
  });
}

}  // namespace ferry::cli
