// ferry-check-config reads a machine's files as its services would, and starts nothing. The package
// runs it before an upgrade, so that no service is stopped that could not start again.
#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>

#include "io/net/own_credentials.h"
#include "programs/agent/options.h"
#include "programs/check_config/unit.h"
#include "programs/cli/exit.h"
#include "programs/controller/options.h"
#include "programs/controller/services/files.h"
#include "programs/controller/services/host_keys.h"
#include "programs/store_member/settings.h"

namespace ferry {
namespace {

using Words = std::vector<std::string>;

constexpr int kMistake = 2;

// The parsers print their own errors.
auto parse_with(auto parse_options, Words flags) {
  flags.insert(flags.begin(), "ferry-check-config");
  std::vector<char*> arguments;
  for (std::string& flag : flags) arguments.push_back(flag.data());
  return parse_options(arguments.size(), arguments.data());
}

bool is_sound(const auto& result) {
  if (!result) fmt::print(stderr, "{}\n", result.error());
  return result.has_value();
}

bool check_keys(const std::filesystem::path& folder, const std::string& kind) {
  return is_sound(net::load_own_credentials(kind, folder));
}

bool check_agent(const std::filesystem::path&, const Words& flags) {
  const auto parsed = parse_with(agent::parse_options, flags);
  const auto* options = std::get_if<agent::Options>(&parsed);
  return options != nullptr && check_keys(options->tls_dir, "host");
}

bool check_store(std::filesystem::path file, const Words& flags) {
  store_member::StoreSettings given;
  Words members;
  CLI::App app;
  app.allow_extras();
  app.add_option("--config", file);
  app.add_option("--tls-dir", given.tls_dir);
  app.add_option("--data-dir", given.data_dir);
  app.add_option("--member", members);
  try {
    app.parse(Words(flags.rbegin(), flags.rend()));
    store_member::read_settings(file, given, members);
    return true;
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "ferry-store: {}\n", error.what());
    return false;
  } catch (const cli::CommandError& error) {
    const bool names_file = error.why.starts_with(file.string());
    fmt::print(stderr, "{}{}\n", names_file ? "" : file.string() + ": ", error.why);
    return false;
  }
}

bool check_controller(const std::filesystem::path&, const Words& flags) {
  const controller::Options options = parse_with(controller::parse_options, flags);
  controller::OwnConcerns concerns;
  controller::HostKeys host_keys("", concerns);
  const std::array verdicts{check_keys(options.tls_dir, "controller") &&
                                is_sound(host_keys.load_certificates(options.tls_dir)),
                            is_sound(controller::read_hosts(options.hosts_file)),
                            is_sound(controller::read_rules(options.rules_file)),
                            is_sound(controller::read_tokens(options.tokens)),
                            is_sound(controller::read_revoked(options.revoked_keys)),
                            is_sound(controller::read_webhooks(options.webhooks))};
  return std::ranges::all_of(verdicts, std::identity());
}

// In a process of its own, since the parsers print their errors, and one of them exits.
bool passes(const auto& check) {
  const pid_t child = ::fork();
  if (child == 0) std::_Exit(check() ? 0 : kMistake);
  int status = 0;
  return child > 0 && ::waitpid(child, &status, 0) == child && status == 0;
}

bool passes_quietly(const auto& check) {
  return passes([&] { return std::freopen("/dev/null", "w", stderr) && check(); });
}

// Root can read files that the service can't. Any other caller stays who it is.
void become_user_of(const std::string& program, const std::filesystem::path& file) {
  const passwd* user = has_usual_rights(program, file) ? ::getpwnam(program.c_str()) : nullptr;
  if (user == nullptr) return;
  const uid_t uid = user->pw_uid;
  const gid_t gid = user->pw_gid;
  std::ignore = ::initgroups(program.c_str(), gid) == 0 && ::setgid(gid) == 0 && ::setuid(uid) == 0;
}

int check_folder(const std::filesystem::path& folder) {
  int exit_code = 0;
  const auto check_service = [&](const std::string& service, const auto& check) {
    const std::filesystem::path file = folder / (service + ".toml");
    if (std::error_code error; !std::filesystem::exists(file, error) && !error) return;
    const auto check_with = [&](const Words& flags) {
      become_user_of("ferry-" + service, file);
      return check(file, flags);
    };
    // Only systemd knows all that a drop-in means, so none counts against a file that is sound.
    if (passes_quietly([&] { return check_with({"--config=" + file.string()}); })) return;
    const Result<Words> flags = flags_of_service("ferry-" + service, file);
    if (!is_sound(flags) || !passes([&] { return check_with(*flags); })) exit_code = kMistake;
  };
  check_service("agent", check_agent);
  check_service("store", check_store);
  check_service("controller", check_controller);
  return exit_code;
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) {
  const std::string argument = argc > 1 ? argv[1] : "/etc/ferry";
  if (argument == "--version") {
    std::puts("ferry-check-config " FERRY_VERSION);
    return 0;
  }
  if (std::error_code ignored; argc > 2 || !std::filesystem::is_directory(argument, ignored)) {
    std::puts(
        "usage: ferry-check-config [FOLDER]\nChecks the services' files in that folder, or in "
        "/etc/ferry.");
    return argument == "--help" ? 0 : ferry::kMistake;
  }
  return ferry::check_folder(argument);
}
