#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "io/net/tls.h"
#include "programs/cli/commands/command.h"
#include "programs/store_member/comparison.h"
#include "programs/store_member/etcd.h"
#include "programs/store_member/member.h"
#include "programs/store_member/recovery.h"
#include "programs/store_member/seats.h"
#include "programs/store_member/settings.h"
#include "programs/store_member/snapshot_keeper.h"
#include "programs/store_member/statuses.h"

namespace ferry::store_member {
namespace {

StoreSettings settings_from(const Json& given) {
  return read_settings(text(given, "config"), {text(given, "tls_dir"), text(given, "data_dir")},
                       texts(given, "member"));
}

Exit run_member(Client&, const Json& given) {
  static std::atomic<bool> stop = false;
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { stop = true; });
  std::signal(SIGPIPE, [](int) {});
  must(check_snapshot_keeper());
  run_store_member(settings_from(given), stop);
  return Exit::kOk;
}

// Adds any differences between the voters to the states in `members`. Returns whether all were
// found to agree.
bool note_differences(const StoreSettings& settings, const std::vector<MemberStatus>& voters,
                      boost::json::array& members) {
  Result<Comparison> found = compare_members(settings, voters);
  if (!found) found = Comparison{.failure = found.error()};
  if (found->differing.empty() && voters.size() > 1 &&
      found->alike[voters.front().name()].size() + 1 < voters.size()) {
    fmt::print(stderr, "The members' records were not compared: {}\n",
               found->failure.empty() ? "one has stopped answering" : found->failure);
    return false;
  }
  for (Json& member : members) {
    const auto others = found->differing.find(text(member, "name"));
    if (others == found->differing.end()) continue;
    member.at("state").as_string() +=
        fmt::format(", but its records differ from {}'s", fmt::join(others->second, "'s and "));
  }
  return found->differing.empty();
}

Exit show_members(Client& client, const Json& given) {
  const StoreSettings settings = settings_from(given);
  const auto statuses = ask_for_statuses(settings, Detail::kBrief);
  boost::json::array members;
  std::vector<MemberStatus> voting;
  std::string alarm;
  std::vector<EtcdMember> unlisted;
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
      if (!status->alarm.empty()) alarm = status->alarm;
      if (status->is_learner) {
        state = "catching up";
      } else if (const auto counted = etcd.current_members()) {
        unlisted = unlisted_among(*counted, settings);
        std::erase_if(unlisted, [](const EtcdMember& other) { return other.is_learner; });
        state = status->is_leader ? "leader" : "follower";
        voting.push_back(*reported);
      }
    }
    members.push_back({{"name", member.name},
                       {"url", member.url()},
                       {"applied_index", applied},
                       {"state", state}});
  }
  const bool all_agree = note_differences(settings, voting, members);
  for (const EtcdMember& member : unlisted) {
    members.push_back({{"name", member.id},
                       {"url", member.raft_url},
                       {"applied_index", nullptr},
                       {"state", is_empty_seat(member)
                                     ? "counted in the place of a member that has yet to catch up"
                                     : "counted by the store, but not in this list of members"}});
  }
  client.print_list(members, {"MEMBER", "ADDRESS", "APPLIED", "STATE"}, [](const Json& member) {
    return Row{text(member, "name"), text(member, "url"), text(member, "applied_index"),
               text(member, "state")};
  });
  if (!alarm.empty()) {
    return complain(Exit::kFailed,
                    "the store takes no writes, because of its " + alarm +
                        "(NOSPACE means that it is out of space: run 'ferry-store clear-alarm')");
  }
  if (voting.empty()) return complain(Exit::kFailed, "the store has no majority");
  const bool is_whole = voting.size() == settings.members.size() && unlisted.empty() && all_agree;
  return is_whole ? Exit::kOk : Exit::kNotYet;
}

Exit clear_alarm(Client& client, const Json& given) {
  const StoreSettings settings = settings_from(given);
  // A member that is still full would raise the alarm again, so all free their space first.
  for (const auto step : {&Etcd::free_space, &Etcd::lift_space_alarms}) {
    for (const auto& member : settings.members) {
      const Result<> done = (Etcd(settings, member).*step)();
      if (!done) complain(Exit::kFailed, member.name + ": " + done.error());
    }
  }
  return show_members(client, given);
}

Exit back_up(Client&, const Json& given) {
  back_up_store(settings_from(given), text(given, "file"));
  fmt::print("Saved the store in {}.\n", text(given, "file"));
  return Exit::kOk;
}

Exit recover(Client&, const Json& given) {
  const StoreSettings settings = settings_from(given);
  fmt::print("{} now has a new store, holding {}. Start it, and the others will join.\n",
             settings.self.name,
             recover_store(settings, text(given, "from"), flag(given, "others_are_gone")));
  return Exit::kOk;
}

// An operator's own would clash with our flags, or change what etcdctl does.
void forget_settings_of_etcdctl() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view setting = *entry;
    if (setting.starts_with("ETCDCTL_")) names.emplace_back(setting.substr(0, setting.find('=')));
  }
  for (const std::string& name : names) ::unsetenv(name.c_str());
}

Exit run_program(int argc, char** argv) {
  Client client;
  CLI::App store("Runs and repairs a member of the controllers' etcd.", "ferry-store");
  store.set_version_flag("--version", "ferry-store " FERRY_VERSION);
  store.require_subcommand(0, 1)->fallthrough();
  store.add_option("-o,--output", client.options.output, "How to print the status")
      ->check(CLI::IsMember({"table", "json"}));
  Command root(store, client);
  const auto add = [&](const char* name, const char* description, auto action) {
    Command command = root.add_command(name, description, action);
    command.add("--config FILE", "The next three, as a TOML file")
        ->default_val("/etc/ferry/store.toml");
    command.add("--tls-dir DIR", "This member's certificate");
    command.add("--data-dir DIR", "This member's disk");
    command.add<Words>("--member NAME=ADDRESS[:PORT]", "Every member, this one included")
        ->excludes("--config");
    return command;
  };
  add("run", "Run this machine's member, whatever has happened to its disk", run_member);
  add("status", "Show the members; succeeds if all vote, and none has an alarm", show_members);
  add("clear-alarm", "Free space on every member, and lift the NOSPACE alarm", clear_alarm);
  add("backup", "Save a copy of the store", back_up).add("file", "Where to save it")->required();
  Command recovery =
      add("recover", "Start a new store on this stopped member, when a majority are gone", recover);
  recovery.add("--from FILE", "A backup to use instead of this member's disk")
      ->check(CLI::ExistingFile);
  // Lets a recovery go on while other members are silent; no gain was measured. Off because they
  // may only be cut off, and still confirming writes that the new store would lack. Give it once
  // you have seen that each is stopped or gone. See
  // journal/bugs/B10-higher-number-wipes-the-store.md.
  recovery.add_flag("--others-are-gone",
                    "Every member that is silent is stopped or gone, not cut off");
  return root.run(argc, argv);
}

}  // namespace
}  // namespace ferry::store_member

int main(int argc, char** argv) {
  ferry::store_member::become_etcd_if_asked({argv, argv + argc});
  ferry::store_member::forget_settings_of_etcdctl();
  // For etcd, which on a large machine spends half of its time waking a thread for every core.
  if (std::thread::hardware_concurrency() > 4) ::setenv("GOMAXPROCS", "4", /*overwrite=*/0);
  // By default, etcd's heap grows to twice what it holds.
  ::setenv("GOGC", "25", /*overwrite=*/0);
  return static_cast<int>(ferry::store_member::run_program(argc, argv));
}
