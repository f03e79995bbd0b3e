#include "programs/controller/options.h"

#include <CLI/CLI.hpp>

#include "base/decimal_options.h"
#include "io/config/listeners.h"
#include "io/config/toml_options.h"
#include "io/net/tcp.h"

namespace ferry::controller {

Options parse_options(int argc, char** argv) {
  const CLI::Validator address(
      [](const std::string& text) {
        const auto checked = net::check_address(text);
        return checked ? "" : checked.error();
      },
      "IP:PORT");

  Options options;
  CLI::App app("Plans and watches migrations for a fleet of ferry-agents.", "ferry-controller");
  app.option_defaults()->always_capture_default();
  app.set_version_flag("--version", "ferry-controller " FERRY_VERSION);
  config::add_config_option(app);
  app.add_option("--tls-dir", options.tls_dir, "ca.pem, cert.pem and key.pem")->required();
  app.add_option("--tokens", options.tokens, "The API's tokens")->required();
  // Lets a leader know of hosts that it has not heard, and keeps out unlisted ones; no gain was
  // measured. Off because only the site has the list. Set it in every real fleet. See
  // journal/bugs/B31-silent-cell.md.
  app.add_option("--hosts-file", options.hosts_file, "Every host, with its rack and cell")
      ->required();
  // Shuts out a stolen key; no gain was measured. Off only because it needs the file's path. Always
  // set it, as the package's controller.toml does. See journal/keys.md.
  app.add_option("--revoked-keys", options.revoked_keys, "The list from 'ferry keys revoke'");
  // Posts each event, so that nobody need poll; no gain was measured. Off because it needs the
  // site's URLs. Set it if losses should page someone. See journal/one-status.md.
  app.add_option("--webhooks", options.webhooks, "URLs to post events to, with their secrets");
  app.add_option("--store", options.store, "etcd's client ports")->required()->delimiter(',');
  app.add_option("--listen", options.listen, "For agents and other controllers, as they reach it")
      ->required()
      ->check(address);
  // Keeps hosts in touch when the main network fails; this part's gain was not measured alone. Off
  // because it needs a second network. Set it if agents have --fallback-controllers and --listen
  // does not cover that network. See journal/paths.md.
  app.add_option("--fallback-listen", options.fallback_listen,
                 "For agents, on the management network")
      ->check(address);
  app.add_option("--api-listen", options.api_listen, "For the API and dashboard")->check(address);
  // Serves metrics and health; no gain was measured. Off because the port has neither TLS nor a
  // token. Set it to an address that only monitoring reaches. See journal/one-status.md.
  app.add_option("--metrics-listen", options.metrics_listen, "For monitoring, in plain HTTP")
      ->check(address);
  // Proves a silent host dead, so that its losses are reported without an operator; the time saved
  // was not measured. Off because it is the site's own, and a wrong "off" makes losses final. Set
  // it if a BMC can be asked. See journal/what-lost-means.md.
  app.add_option("--power-probe", options.power_probe,
                 "A command that prints on or off for a host");
  // Lets a roll patch hosts unattended; no gain was measured. Off because it is the site's own, and
  // reboots hosts. Set it once it is safe to run twice on a host. See
  // journal/operators-and-firmware.md.
  app.add_option("--patch-command", options.patch_command, "A command that patches a host");
  app.add_option("--patch-time-limit-s", options.patch_time_limit_s,
                 "Time after which the patch command is killed")
      ->check(CLI::Range(1.0, 1e6));
  // Stops a roll for harm that Ferry can't see; no gain was measured. Off because it is the site's
  // own. Set it if a patch could break anything but guests and their network. See
  // journal/one-health-rule.md.
  app.add_option("--health-command", options.health_command,
                 "A command that succeeds if a host is well after its patch");
  // These two let other systems hold back a move, and learn of its end; no gain was measured. Off
  // because they are the site's own, and each move waits for the first. Set them if guests must be
  // drained or rerouted. See journal/bugs/B52-after-move-command.md.
  app.add_option("--before-move-command", options.before_move_command,
                 "A command that must succeed before a guest is moved");
  app.add_option("--after-move-command", options.after_move_command,
                 "A command that runs once a guest's move has ended");
  // Lets a site stop or hand off a guest that can't move. Off because only the site can say how.
  // Set it if a policy asks for it. See journal/holds-and-attempts.md.
  app.add_option("--unmovable-command", options.unmovable_command,
                 "A command for a guest that can't move, if its policy asks for that");
  // Keeps replicas from moving together; no gain was measured. Off because only the site knows its
  // groups, and budgets slow a job. Set it if some guests must not stall at once. See
  // journal/rolls-that-stop.md.
  app.add_option("--rules-file", options.rules_file, "Disruption budgets and migration policies");
  app.add_option("--max-in-flight", options.max_in_flight, "Migrations at once in the whole fleet")
      ->check(CLI::PositiveNumber);
  app.add_option_function<std::string>(
         "--default-mode",
         [&](const std::string& mode) {
           options.default_mode = mode == "postcopy" ? wire::POSTCOPY : wire::HYBRID;
         },
         "For jobs that name no mode; by default, hybrid")
      ->check(CLI::IsMember({"postcopy", "hybrid"}));
  app.add_option("--whole-handover-ms", options.whole_handover_ms,
                 "How long a stopped guest may wait for its last pages, so as never to be split")
      ->check(CLI::Range(0U, fleet::kMostWholeHandoverMs));
  app.add_option("--presume-lost-after-s", options.presume_lost_after_s,
                 "Silence after which a guest is reported presumed_lost")
      ->check(CLI::Range(0.1, 1e9));
  app.add_option("--stuck-after-s", options.stuck_after_s,
                 "Time without progress after which a job needs attention")
      ->check(CLI::Range(1.0, 1e9));
  // The minimum is high because events are dropped a batch at a time, and a batch may hold
  // thousands.
  app.add_option("--events-kept", options.events_kept, "How many of the newest events are kept")
      ->check(CLI::Range(10'000, 10'000'000));
  app.add_option("--migrations-kept", options.migrations_kept, "Ended migrations, in each cell")
      ->check(CLI::Range(100, 1'000'000));

  read_integers_in_decimal(app);
  try {
    app.parse(argc, argv);
    config::refuse_shared_port(
        {options.listen, options.fallback_listen, options.metrics_listen, options.api_listen});
    if (options.listen.starts_with("0.0.0.0:") || options.listen.starts_with("[::]:")) {
      throw CLI::ValidationError("give --listen an address that agents can dial");
    }
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error) == 0 ? 0 : 2);
  }
  return options;
}

}  // namespace ferry::controller
