#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <future>
#include <iostream>

#include "agent/admin_socket.h"
#include "agent/machine.h"
#include "agent/reception.h"
#include "net/controller_link.h"
#include "net/fast_gcm.h"
#include "net/monitoring.h"

namespace ferry::agent {
namespace {

// An agent must be safe to kill at any moment, so that is also how it stops: with no clean-up.
template <typename T>
T or_exit(Result<T> result) {
  if (!result) {
    std::cerr << "ferry-agent: " << result.error() << '\n';
    std::_Exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename Task>
auto run_and_wait(net::Reactor& reactor, Task task) {
  const auto packaged = std::make_shared<std::packaged_task<decltype(task())()>>(std::move(task));
  auto result = packaged->get_future();
  reactor.post([packaged] { (*packaged)(); });
  return result.get();
}

sigset_t prepare_process() {
  ::umask(077);
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);

  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM, SIGPIPE, SIGXFSZ}) {
    ::sigaddset(&signals, signal);
  }
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

[[noreturn]] void run(const Options& options) {
  const sigset_t signals = prepare_process();
  const Result<> fast_gcm = options.fast_cipher ? net::use_fast_gcm() : fail("it is switched off");
  const auto credentials = or_exit(net::Credentials::load(options.tls_dir));
  if (credentials->identity().kind != "host") {
    or_exit<void>(fail("the certificate in " + options.tls_dir.string() + " is not a host's"));
  }
  Runtime runtime(options, *credentials);
  net::EventLoop control_loop;
  std::optional<net::ControllerLink> controller;
  Machine machine(runtime, [&](wire::Report report) {
    if (controller) controller->report(std::move(report));
  });
  std::optional<Reception> reception;

  if (!options.controllers.empty()) {
    const auto on_orders = [&](wire::Orders orders) {
      runtime.host.post(
          [&machine, orders = std::move(orders)] { machine.host().on_leaders_orders(orders); });
    };
    controller.emplace(control_loop, *credentials, options.controllers, on_orders,
                       std::bind_front(&Runtime::refuse_connection, &runtime));
  }
  run_and_wait(runtime.host, [&] {
    or_exit(machine.start());
    or_exit(reception.emplace(runtime, machine.host().switchboard()).listen(control_loop));
    or_exit(serve_admin_socket(runtime, machine.host()));
  });

  const auto metrics = [&] {
    return runtime.counters.metrics(
        run_and_wait(runtime.host, [&] { return machine.host().report(); }));
  };
  const auto readiness = [&]() -> Result<> {
    if (controller && !controller->has_leader()) return fail("no controller leads this cell");
    return {};
  };
  std::unique_ptr<net::HttpServer> monitoring;
  if (!options.metrics_listen.empty()) {
    monitoring =
        or_exit(net::serve_monitoring(control_loop, options.metrics_listen, {metrics, readiness}));
  }
  if (!fast_gcm) log_info("no_fast_cipher", {{"reason", fast_gcm.error()}});
  log_info("up", {{"host", runtime.name}, {"version", FERRY_VERSION}});

  for (int signal = 0; signal != SIGINT && signal != SIGTERM; ::sigwait(&signals, &signal)) {
    if (signal != SIGHUP) continue;
    const Result<> reloaded = credentials->reload();
    reloaded ? log_info("certificates_reloaded")
             : log_error("certificates_not_reloaded", {{"reason", reloaded.error()}});
  }
  std::_Exit(0);
}

}  // namespace
}  // namespace ferry::agent

int main(int argc, char** argv) {
  const auto parsed = ferry::agent::parse_options(argc, argv);
  if (const int* exit_code = std::get_if<int>(&parsed)) return *exit_code;
  ferry::agent::run(std::get<ferry::agent::Options>(parsed));
}
