#include "programs/controller/api/router.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/clock.h"
#include "programs/controller/api/dashboard.h"
#include "programs/controller/api/handlers.h"
#include "wire/labels.h"

namespace ferry::controller {
namespace {

constexpr Duration kWaitForTheOthersLists = 2s;
constexpr size_t kLargestLimit = 10'000;

struct Route {
  std::string_view method;
  std::string_view path;
  Handler handler;
  std::vector<std::string_view> parameters;
  const google::protobuf::EnumDescriptor* states = nullptr;
};

// An older leader would not know the command.
Handler needing(wire::Feature feature, Handler handler) {
  return [feature, handler = std::move(handler)](const CallPtr& call) {
    if (!refuses_new_key(*call, call->route, feature)) handler(call);
  };
}

const std::vector<Route>& routes() {
  using api::Command;
  static const std::vector<Route> table{
      {"GET", "/v1/status", show_status},
      {"GET", "/v1/keys", list_keys},
      {"GET", "/v1/rules", show_rules},
      {"GET",
       "/v1/hosts",
       list(&Question::mutable_hosts),
       {"limit", "after", "partial", "cell", "state", "rack", "selector", "job"},
       api::HostState_descriptor()},
      {"GET",
       "/v1/readiness",
       list_readiness,
       {"limit", "after", "partial", "cell", "rack", "selector"}},
      {"GET", "/v1/hosts/{id}", show_subject},
      {"POST", "/v1/hosts/{id}/cordon", order(Command::kCordonHost)},
      {"POST", "/v1/hosts/{id}/uncordon", order(Command::kUncordonHost)},
      {"POST", "/v1/hosts/{id}/patched", order(Command::kHostPatched)},
      {"POST", "/v1/hosts/{id}/retry", order(Command::kRetryHost)},
      {"POST", "/v1/hosts/{id}/skip", order(Command::kSkipHost)},
      {"POST", "/v1/hosts/{id}/declare-dead", order(Command::kDeclareDead)},
      {"GET",
       "/v1/vms",
       list(&Question::mutable_vms),
       {"limit", "after", "partial", "cell", "state", "host", "vm", "selector", "job"},
       api::Vm::State_descriptor()},
      {"POST", "/v1/vms", create_vm},
      {"POST", "/v1/enrolments", enrol_domains},
      {"GET", "/v1/vms/{id}", show_subject},
      {"DELETE", "/v1/vms/{id}", order(Command::kDeleteVm, 202)},
      {"POST", "/v1/vms/{id}/settle", order(Command::kSettleVm)},
      {"POST", "/v1/vms/{id}/labels", order(Command::kLabelVm)},
      {"POST", "/v1/vms/{id}/release",
       needing(wire::Feature::kReleases, order(Command::kReleaseVm, 202))},
      {"POST", "/v1/vms/{id}/verify", order(Command::kVerifyVm, 202)},
      {"GET",
       "/v1/migrations",
       list(&Question::mutable_migrations),
       {"limit", "after", "partial", "cell", "state", "active", "job", "vm", "host"},
       api::Migration::State_descriptor()},
      {"GET", "/v1/migrations/{id}", show_subject},
      {"POST", "/v1/migrations/{id}/abort", order(Command::kAbortMigration, 202)},
      {"POST", "/v1/migrations/{id}/offer",
       needing(wire::Feature::kOrchestrators, order(Command::kShowOffer))},
      {"POST", "/v1/migrations/{id}/approve",
       needing(wire::Feature::kOrchestrators, order(Command::kApproveMigration, 202))},
      {"POST", "/v1/migrations/{id}/refuse",
       needing(wire::Feature::kOrchestrators, order(Command::kRefuseMigration, 202))},
      {"GET",
       "/v1/jobs",
       list_jobs,
       {"limit", "after", "partial", "state"},
       api::Job::State_descriptor()},
      {"POST", "/v1/jobs", submit_job},
      {"GET", "/v1/jobs/{id}", show_job, {"limit", "after"}},
      {"GET", "/v1/jobs/{id}/history", show_job_history},
      {"GET", "/v1/jobs/{id}/time", show_job_time},
      {"POST", "/v1/jobs/{id}/pause", steer(Command::kPauseJob)},
      {"POST", "/v1/jobs/{id}/resume", steer(Command::kResumeJob)},
      {"POST", "/v1/jobs/{id}/cancel", steer(Command::kCancelJob)},
      {"POST", "/v1/jobs/{id}/change", change_job},
      {"GET",
       "/v1/events",
       list_events,
       {"limit", "after", "follow", "kind", "state", "job", "migration", "vm", "host"}},
  };
  return table;
}

// What stops work is never held up, since that work may be the overload. A user who lacks the role
// is told so at once, and takes no other's place.
bool waits_its_turn(const Route& route, const Call& call) {
  const bool stops_work = route.path.ends_with("/pause") || route.path.ends_with("/cancel") ||
                          route.path.ends_with("/abort");
  return route.method != "GET" && !stops_work && call.has_role();
}

// What stands in the path for "{id}", or "" if the pattern has none.
std::optional<std::string> match(std::string_view pattern, std::string_view path) {
  constexpr std::string_view kHole = "{id}";
  const size_t hole = pattern.find(kHole);
  if (hole == std::string_view::npos) return pattern == path ? std::optional("") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, hole))) return std::nullopt;
  const std::string_view id = path.substr(hole, path.find('/', hole) - hole);
  if (!is_valid_name(id)) return std::nullopt;
  if (path.substr(hole + id.size()) != pattern.substr(hole + kHole.size())) return std::nullopt;
  return std::string(id);
}

Result<> check_parameters(const Route& route, const Call& call) {
  for (const auto& [name, value] : call.request.target.query) {
    if (std::ranges::count(route.parameters, name) == 0) {
      return fail("unknown parameter '" + name + "'");
    }
    const bool is_flag = name == "partial" || name == "active" || name == "follow";
    if (is_flag && value != "true" && value != "false") {
      return fail("'" + name + "' must be true or false");
    }
    if (const Result<> valid = name == "selector" ? wire::check_selector(value) : Result<>();
        !valid) {
      return valid;
    }
    if (name != "limit") continue;
    size_t limit = 0;
    const char* end = value.data() + value.size();
    if (std::from_chars(value.data(), end, limit).ptr != end || limit < 1 ||
        limit > kLargestLimit) {
      return fail(fmt::format("'limit' must be from 1 to {}", kLargestLimit));
    }
  }
  for (const std::string& state : call.states()) {
    if (route.states != nullptr && find_value(*route.states, state) == nullptr) {
      return fail("'state' must be " + names_of(*route.states));
    }
  }
  return {};
}

// A proxy may hold a request, and then pass it on over a new connection. So a client may echo the
// date of an earlier answer. That only ever makes the request older, so no clock can let one in.
void backdate(net::HttpRequest& request) {
  const auto echo = request.headers.find("ferry-sent-after");
  if (echo == request.headers.end()) return;
  const std::string& text = echo->second;
  int64_t date_us = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, date_us).ptr != end || date_us <= 0) return;
  const Time moment = now();
  const int64_t age_us = std::clamp<int64_t>(unix_time() / 1us - date_us, 0, 24h / 1us);
  request.sent_after = std::min(request.sent_after, moment - age_us * 1us);
}

}  // namespace

void Router::handle(net::HttpRequest request, std::shared_ptr<net::HttpReply> reply) {
  const std::string path = request.target.path;
  if (auto file = dashboard_file(request)) return reply->send(std::move(*file));

  // Another controller's list may withdraw the token. Reads can't wait for a store that is down.
  const bool is_token_in_doubt = !parts_.services.election.has_heard_the_others();
  const Result<User> user = authenticate(*parts_.tokens.get(), request);
  if (!user && path != "/healthz" && path != "/readyz") {
    parts_.services.metrics.count_refusal(Metrics::Refusal::kToken);
    return reply->send(error_response(401, user.error()));
  }
  // All viewers have one share, so that no number of them can keep an operator out.
  if (user) reply->keep_place(user->role == Role::kViewer && !user->is_host ? "" : user->name);
  if (auto response = monitoring_.answer(request)) {
    response->headers["Ferry-Clock"] = std::to_string(unix_time() / 1us);
    return reply->send(std::move(*response));
  }
  if (is_token_in_doubt && now() < started_at_ + kWaitForTheOthersLists) {
    const auto timer = std::make_shared<net::Timer>(parts_.loop);
    return timer->after(20ms, [this, timer, request, reply] { handle(request, reply); });
  }
  backdate(request);

  std::vector<std::string_view> methods;
  for (const Route& route : routes()) {
    const auto id = match(route.path, path);
    if (!id) continue;
    methods.push_back(route.method);
    if (route.method != request.method) continue;
    const auto call = std::make_shared<Call>(parts_, fmt::format("{} {}", route.method, route.path),
                                             *id, *user, std::move(request), std::move(reply));
    call->is_token_in_doubt = is_token_in_doubt;
    const auto checked = check_parameters(route, *call);
    if (!checked) return call->refuse(400, checked.error());
    return waits_its_turn(route, *call) ? entrance_.enter(call, route.handler)
                                        : route.handler(call);
  }
  if (methods.empty()) return reply->send(error_response(404, "there is nothing at " + path));
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  net::HttpResponse response = error_response(405, path + " takes " + allowed);
  response.headers["Allow"] = allowed;
  reply->send(std::move(response));
}

}  // namespace ferry::controller
