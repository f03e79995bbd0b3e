#include <fmt/format.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "io/net/tls.h"
#include "programs/cli/client/client.h"
#include "programs/cli/commands/command.h"
#include "programs/cli/config_file.h"
#include "programs/cli/text/format.h"
#include "programs/store_member/etcd.h"
#include "programs/store_member/member.h"
#include "programs/store_member/recovery.h"
#include "programs/store_member/status_server.h"

namespace ferry::store_member {
namespace {

using namespace cli;

struct StoreOptions {
  std::string file = "/etc/ferry/store.toml";
  std::string tls_dir;
  std::string data_dir;
  std::vector<std::string> members;
  std::string backup;
};

Result<StoreSettings> settings_from(StoreOptions options) {
  if (options.members.empty()) {
    const auto file = ConfigFile::load(options.file, {"tls-dir", "data-dir", "members"});
    if (!file) return fail(file.error());
    options.members = file->list("members");
    if (options.tls_dir.empty()) options.tls_dir = file->path("tls-dir");
    if (options.data_dir.empty()) options.data_dir = file->path("data-dir");
  }
  if (options.tls_dir.empty()) return fail("tls-dir is required");
  if (options.data_dir.empty()) options.data_dir = "/var/lib/ferry-store";
  auto members = parse_servers(options.members, kStorePort);
  if (!members) return fail(members.error());
  if (members->size() % 2 == 0) return fail("a store has 1, 3 or 5 members");
  std::ranges::sort(*members, {}, &Server::name);

  const auto credentials = net::Credentials::load(options.tls_dir);
  if (!credentials) return fail(credentials.error());
  const auto [kind, name] = (*credentials)->identity();
  const auto self = std::ranges::find(*members, name, &Server::name);
  if (kind != "store" || self == members->end()) {
    return fail(fmt::format("{} is for {}:{}, which is no member", options.tls_dir, kind, name));
  }
  return StoreSettings{options.tls_dir, options.data_dir, *members, *self};
}

Exit run_member(const StoreSettings& settings, const StoreOptions&, Client&) {
  static std::atomic<bool> stop = false;
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { stop = true; });
  std::signal(SIGPIPE, [](int) {});
  const auto ran = run_store_member(settings, stop);
  return ran ? Exit::kOk : complain(Exit::kFailed, ran.error());
}

Exit show_members(const StoreSettings& settings, const StoreOptions&, Client& client) {
  const auto statuses = ask_for_statuses(settings, Detail::kBrief);
  boost::json::array members;
  size_t voting = 0;
  for (const auto& member : settings.members) {
    const auto reported = std::ranges::find(statuses, member.name, &MemberStatus::name);
    Json applied;
    std::string state = "no majority";
    if (reported == statuses.end()) {
      state = "unreachable";
    } else if (!reported->running()) {
      state = reported->waiting_for().empty() ? "starting" : "waiting: " + reported->waiting_for();
    } else if (const Etcd etcd(settings, member); const auto status = etcd.status()) {
      applied = status->applied_index;
      if (status->is_learner) {
        state = "catching up";
      } else if (etcd.current_members()) {
        state = status->is_leader ? "leader" : "follower";
        ++voting;
      }
    }
    members.push_back({{"name", member.name},
                       {"url", member.url()},
                       {"applied_index", applied},
                       {"state", state}});
  }
  client.print_list(members, {"MEMBER", "ADDRESS", "APPLIED", "STATE"}, [](const Json& member) {
    return Row{text(member, "name"), text(member, "url"), text(member, "applied_index"),
               text(member, "state")};
  });
  if (voting == 0) return complain(Exit::kFailed, "the store has no majority");
  return voting == settings.members.size() ? Exit::kOk : Exit::kNotYet;
}

Exit back_up(const StoreSettings& settings, const StoreOptions& options, Client&) {
  if (auto saved = back_up_store(settings, options.backup); !saved) {
    return complain(Exit::kFailed, saved.error());
  }
  fmt::print("Saved the store in {}.\n", options.backup);
  return Exit::kOk;
}

Exit recover(const StoreSettings& settings, const StoreOptions& options, Client&) {
  const auto contents = recover_store(settings, options.backup);
  if (!contents) return complain(Exit::kFailed, contents.error());
  fmt::print("{} now has a new store, holding {}. Start it, and the others will join.\n",
             settings.self.name, *contents);
  return Exit::kOk;
}

Exit run_program(int argc, char** argv) {
  Client client;
  CLI::App store("Runs and repairs a member of the controllers' etcd.", "ferry-store");
  store.set_version_flag("--version", "ferry-store " FERRY_VERSION);
  store.require_subcommand(0, 1)->fallthrough();
  store.add_option("-o,--output", client.options.output, "How to print the status")
      ->check(CLI::IsMember({"table", "json"}));
  const auto options = std::make_shared<StoreOptions>();
  const auto add = [&](const char* name, const char* description, auto action) {
    auto* command = store.add_subcommand(name, description);
    auto* file = command->add_option("--config", options->file, "The next three, as a TOML file")
                     ->type_name("FILE")
                     ->capture_default_str();
    command->add_option("--tls-dir", options->tls_dir, "This member's certificate")
        ->type_name("DIR");
    command->add_option("--data-dir", options->data_dir, "This member's disk")->type_name("DIR");
    command->add_option("--member", options->members, "Every member, this one included")
        ->type_name("NAME=ADDRESS[:PORT]")
        ->excludes(file);
    on_run(*command, [=, &client] {
      const auto settings = settings_from(*options);
      return settings ? action(*settings, *options, client)
                      : complain(Exit::kUsage, settings.error());
    });
    return command;
  };
  add("run", "Run this machine's member, whatever has happened to its disk", run_member);
  add("status", "Show the members; succeeds if all of them vote", show_members);
  add("backup", "Save a copy of the store", back_up)
      ->add_option("file", options->backup, "Where to save it")
      ->required();
  add("recover", "Start a new store on this stopped member, when a majority are gone", recover)
      ->add_option("--from", options->backup, "A backup to use instead of this member's disk")
      ->check(CLI::ExistingFile);
  return run(store, argc, argv);
}

}  // namespace
}  // namespace ferry::store_member

int main(int argc, char** argv) {
  // For etcd, which on a large machine spends half of its time waking a thread for every core.
  if (std::thread::hardware_concurrency() > 4) ::setenv("GOMAXPROCS", "4", /*overwrite=*/0);
  return static_cast<int>(ferry::store_member::run_program(argc, argv));
}
