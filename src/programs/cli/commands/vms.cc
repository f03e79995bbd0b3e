#include <fmt/format.h>

#include <cstdio>
#include <thread>

#include "base/files.h"
#include "base/text.h"
#include "base/units.h"
#include "programs/cli/commands/commands.h"
#include "programs/cli/setup/ferry_qemu.h"
#include "programs/cli/text/console.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

struct CreateOptions {
  uint64_t memory_mib = 0;
  int vcpus = 1;
  int priority = 0;
  std::string host;
  std::string cell;
  std::string anti_affinity;
  std::vector<std::string> labels;
  std::string host_selector;
  std::vector<std::string> workload;
  std::string machine_file;
  std::string qmp_socket;  // of a QEMU to adopt
  bool small_pages = false;
  bool detach = false;
};

Row vm_row(const Json& vm) {
  return {text(vm, "id"),    text(vm, "host"),     text(vm, "state"),     memory_text(vm),
          text(vm, "vcpus"), text(vm, "priority"), text(vm, "migration"), text(vm, "uid")};
}

std::string verdict(const Json& vm) { return text(field(vm, "verification"), "result"); }

std::string verdict_in_words(const Json& vm) {
  return verdict(vm) == "verified" ? "verified"
                                   : with_reason(verdict(vm), field(vm, "verification"));
}

std::string machine_text(const Json& machine) {
  if (machine.is_null()) return "";
  return fmt::format("{}, {} under {}", text(machine, "type"), text(machine, "cpu"),
                     text(machine, "accelerator"));
}

std::string vm_details(const Json& vm) {
  return details({
      {"Guest", text(vm, "id")},
      {"UID", text(vm, "uid") + (flag(vm, "name_conflict") ? "; another guest has its name" : "")},
      {"State", with_reason(text(vm, "state"), vm)},
      {"Host", text(vm, "host")},
      {"Cell", text(vm, "cell")},
      {"Memory", memory_text(vm)},
      {"vCPUs", text(vm, "vcpus")},
      {"Priority", text(vm, "priority")},
      {"Labels", list_text(vm, "labels")},
      {"Only on hosts", text(vm, "host_selector")},
      {"Policy", text(vm, "policy")},
      {"Budgets", list_text(vm, "budgets")},
      {"Anti-affinity", text(vm, "anti_affinity")},
      {"Machine", machine_text(field(vm, "machine"))},
      {"Reboots", number(vm, "reboots") > 0 ? text(vm, "reboots") : ""},
      {"Generation", text(vm, "generation")},
      {"Migration", text(vm, "migration")},
      {"Last check", verdict_in_words(vm)},
  });
}

boost::json::object workload_from(const std::vector<std::string>& settings) {
  boost::json::object workload;
  for (const auto& setting : settings) {
    const size_t equals = setting.find('=');
    if (equals == std::string::npos) {
      throw CommandError{Exit::kUsage, "--workload: '" + setting + "' is not KEY=VALUE"};
    }
    const std::string value = setting.substr(equals + 1);
    workload[setting.substr(0, equals)] = parse_json(value).value_or(Json(value));
  }
  return workload;
}

Json read_machine(const std::string& path) {
  const Result<Json> machine = parse_json(read_file(path).value_or(""));
  if (!machine || !machine->is_object()) {
    throw CommandError{Exit::kUsage, "--machine: " + path + " does not hold a JSON object"};
  }
  return *machine;
}

// The running QEMU is asked what it is made of, and its host's agent then takes the VM over.
void add_adoption(boost::json::object& request, const std::string& qmp_socket) {
  const std::string socket = std::filesystem::absolute(qmp_socket).lexically_normal();
  const Result<Json> found = ask_ferry_qemu({"describe-vm", socket});
  if (!found) throw CommandError{Exit::kFailed, "can't adopt it: " + found.error()};
  request["memory_mib"] = std::stoull("0" + text(*found, "pages")) * kPageBytes / kMiB;
  request["vcpus"] = field(*found, "vcpus");
  // The API spells an enum's values in lower case.
  auto& machine = (request["machine"] = field(*found, "machine")).as_object();
  machine["accelerator"] = lower_case(text(machine, "accelerator"));
  if (!machine.contains("disks")) machine["disks"].emplace_array();
  for (Json& disk : machine["disks"].as_array()) {
    disk.as_object()["format"] = text(disk, "format") == "QCOW2" ? "qcow2" : "raw";
  }
  request["workload"] = {{"adopt", socket}};
}

Exit create(Client& client, const std::string& id, const CreateOptions& options) {
  boost::json::object request{{"id", id},
                              {"memory_mib", options.memory_mib},
                              {"vcpus", options.vcpus},
                              {"priority", options.priority},
                              {"huge_pages", !options.small_pages}};
  if (!options.host.empty()) request["host"] = options.host;
  if (!options.cell.empty()) request["cell"] = options.cell;
  if (!options.labels.empty())
    request["labels"] = boost::json::array(options.labels.begin(), options.labels.end());
  if (!options.host_selector.empty()) request["host_selector"] = options.host_selector;
  if (!options.anti_affinity.empty()) request["anti_affinity"] = options.anti_affinity;
  if (!options.workload.empty()) request["workload"] = workload_from(options.workload);
  if (!options.machine_file.empty()) request["machine"] = read_machine(options.machine_file);
  if (!options.qmp_socket.empty()) add_adoption(request, options.qmp_socket);

  Json vm = client.api().post("/v1/vms", request);
  const auto has_run = [](const Json& now) {
    return text(now, "state") == "running" || text(now, "state") == "migrating";
  };
  if (!options.detach) {
    vm = client.wait_for(path_of("vms", text(vm, "uid")), [](const Json& now) {
      return text(now, "state") != "creating" && text(now, "state") != "unknown";
    });
    if (!has_run(vm)) return complain(Exit::kFailed, with_reason(id + " did not start", vm));
  }
  client.print(vm, fmt::format("{}: {} on {}\n", id, text(vm, "state"), text(vm, "host")));
  return Exit::kOk;
}

Exit verify(Client& client, const std::string& id) {
  const std::string uid = text(client.api().post(path_of("vms", id, "/verify")), "uid");
  const Json vm = client.wait_for(path_of("vms", uid),
                                  [](const Json& now) { return verdict(now) != "pending"; });
  if (vm.is_null()) return complain(Exit::kFailed, id + " is gone");
  if (verdict(vm).empty()) {
    return complain(Exit::kNotYet, "a new leader forgot the check; try again");
  }
  client.print(vm, fmt::format("{}: {}\n", id, verdict_in_words(vm)));
  if (verdict(vm) == "verified") return Exit::kOk;
  return verdict(vm) == "corrupt" ? Exit::kFailed : Exit::kNotYet;
}

Exit destroy(Client& client, const std::string& id) {
  // A retry must not reach another guest that has taken the name since.
  const std::string uid = text(client.api().get(path_of("vms", id)), "uid");
  client.api().remove(path_of("vms", uid));
  client.wait_for(path_of("vms", uid), &Json::is_null);
  client.print({{"id", id}, {"deleted", true}}, id + ": deleted\n");
  return Exit::kOk;
}

Exit show_console(Client& client, const std::string& id, bool follow) {
  ConsoleFollower follower;
  for (std::string guest = id;; std::this_thread::sleep_for(500ms)) {
    const Json console = client.api().get(path_of("vms", guest, "/console"));
    guest = text(console, "uid");
    const std::string fresh =
        follower.take(text(console, "text"), static_cast<uint64_t>(number(console, "generation")),
                      static_cast<uint64_t>(number(console, "end")));
    if (!follow || !fresh.empty()) client.print(console, fresh);
    std::fflush(stdout);
    if (!follow) return Exit::kOk;
  }
}

void add_console_command(CLI::App& vms, Client& client) {
  const auto follow = std::make_shared<bool>();
  add_command_on("VM", vms, "console", "Show the end of a real VM's serial output",
                 [&client, follow](const auto& id) { return show_console(client, id, *follow); })
      .add_flag("-f,--follow", *follow, "Go on showing it, wherever the VM moves");
}

void add_common_options(CLI::App& command, CreateOptions& options) {
  command.add_option("--priority", options.priority, "Higher moves first")->capture_default_str();
  command.add_option("--labels", options.labels, "KEY=VALUE,... for budgets and policies")
      ->delimiter(',');
  command.add_option("--on-hosts", options.host_selector, "Keep it on hosts whose labels match")
      ->type_name("SELECTOR");
  command.add_option("--anti-affinity", options.anti_affinity, "Guests of a group share no host")
      ->type_name("GROUP");
  command.add_flag("--small-pages", options.small_pages, "Don't use huge pages");
  command.add_flag("-d,--detach", options.detach, "Don't wait");
}

CLI::App& add_create_command(CLI::App& vms, Client& client) {
  const auto options = std::make_shared<CreateOptions>();
  auto& command =
      add_command_on("NAME", vms, "create", "Create a guest, and wait until it runs",
                     [&client, options](const auto& id) { return create(client, id, *options); });
  const std::map<std::string, uint64_t> mib_in{{"m", 1}, {"mib", 1}, {"g", 1024}, {"gib", 1024}};
  command.add_option("--memory", options->memory_mib, "Such as 512M or 4G; a bare number is MiB")
      ->type_name("SIZE")
      ->transform(CLI::AsNumberWithUnit(mib_in).description(""))
      ->required();
  command.add_option("--vcpus", options->vcpus)->check(at_least(1))->capture_default_str();
  command.add_option("--host", options->host, "By default one with room")->type_name("HOST");
  command.add_option("--cell", options->cell, "Where to look for that host")->type_name("CELL");
  command.add_option("--workload", options->workload, "Such as pattern=uniform,write_percent=50")
      ->type_name("KEY=VALUE")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--machine", options->machine_file,
                  "A real VM's hardware, as JSON; else it is a model")
      ->type_name("FILE")
      ->check(CLI::ExistingFile.description(""))
      ->excludes("--workload");
  add_common_options(command, *options);
  return command;
}

CLI::App& add_adopt_command(CLI::App& vms, Client& client) {
  const auto options = std::make_shared<CreateOptions>();
  auto& command =
      add_command_on("NAME", vms, "adopt", "Take over the VM of a QEMU that runs on this machine",
                     [&client, options](const auto& id) { return create(client, id, *options); });
  command.add_option("--qmp", options->qmp_socket, "Its QMP socket, under one of vm-folders")
      ->type_name("PATH")
      ->required();
  command.add_option("--host", options->host, "This machine")->type_name("HOST")->required();
  add_common_options(command, *options);
  return command;
}

}  // namespace

void add_vm_commands(CLI::App& program, Client& client) {
  auto& vms =
      add_collection(program, client,
                     {"vm",
                      "List, create, check and delete guests",
                      {"state", "host", "cell", "selector"},
                      {"VM", "HOST", "STATE", "MEMORY", "VCPUS", "PRIORITY", "MIGRATION", "UID"},
                      vm_row,
                      vm_details});
  add_timeout_flag(add_create_command(vms, client), client);
  add_timeout_flag(add_adopt_command(vms, client), client);
  add_console_command(vms, client);
  add_timeout_flag(add_command_on("VM", vms, "verify",
                                  "Check a model guest's memory against a replay of its run",
                                  [&client](const auto& id) { return verify(client, id); }),
                   client);
  add_timeout_flag(
      add_command_on("VM", vms, "delete", "Destroy a guest, or what is kept of a lost one",
                     [&client](const auto& id) { return destroy(client, id); }),
      client);
}

}  // namespace ferry::cli
