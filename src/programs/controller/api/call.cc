#include "programs/controller/api/call.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "base/clock.h"

namespace ferry::controller {
namespace {

constexpr size_t kDefaultLimit = 500;
constexpr size_t kLongestAuditedText = 500;

int status_of(api::Reply::Error::Code code) {
  switch (code) {
    case api::Reply::Error::invalid:
      return 400;
    case api::Reply::Error::not_found:
      return 404;
    case api::Reply::Error::conflict:
      return 409;
    case api::Reply::Error::impossible:
      return 422;
    default:
      return 503;
  }
}

net::HttpResponse json_response(int status, const json::object& body) {
  net::HttpResponse response{status, "application/json", json::serialize(body) + "\n"};
  response.headers["Cache-Control"] = "no-store";
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  if (status == 503) response.headers["Retry-After"] = "1";
  return response;
}

std::string abridged(const std::string& text) {
  std::string kept = text.substr(0, kLongestAuditedText);
  std::ranges::replace_if(kept, [](char c) { return c < ' ' || c > '~'; }, ' ');
  return kept.size() < text.size() ? kept + "..." : kept;
}

}  // namespace

Result<User> authenticate(const Tokens& tokens, const net::HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const auto header = request.headers.find("authorization");
  const bool has_token = header != request.headers.end() && header->second.starts_with(kScheme);
  return tokens.find(has_token ? std::string_view(header->second).substr(kScheme.size()) : "");
}

net::HttpResponse error_response(int status, const std::string& why) {
  return json_response(status, {{"error", why}});
}

Call::Call(const ApiParts& parts, std::string route, std::string id, User user,
           net::HttpRequest request, std::shared_ptr<net::HttpReply> reply)
    : parts(parts),
      route(std::move(route)),
      id(std::move(id)),
      user(std::move(user)),
      request(std::move(request)),
      reply(std::move(reply)),
      start_(now()) {}

std::string Call::parameter(std::string_view name) const {
  const auto found = request.target.query.find(name);
  return found == request.target.query.end() ? "" : found->second;
}

size_t Call::limit() const {
  const std::string given = parameter("limit");
  return given.empty() ? kDefaultLimit : std::stoul(given);
}

bool Call::may_change(Role needed) {
  audited_ = true;
  if (user.role >= needed) return true;
  refuse(403, fmt::format("this takes the role {}, and the token's is {}", name_of(needed),
                          name_of(user.role)));
  return false;
}

void Call::respond(int status, const json::object& body) {
  if (audited_) audit(status, body);
  reply->send(json_response(status, body));
  parts.services.metrics.count_request(route, status, now() - start_);
}

void Call::refuse(int status, const std::string& why) { respond(status, {{"error", why}}); }

bool Call::failed(const Answer& answer) {
  if (answer.has_error()) refuse(status_of(answer.error().code()), answer.error().message());
  return answer.has_error();
}

bool Call::failed(const std::vector<Answer>& answers) {
  return std::ranges::any_of(answers, [this](const Answer& answer) { return failed(answer); });
}

bool Call::is_ambiguous(const google::protobuf::RepeatedPtrField<api::Vm>& found) {
  if (found.size() < 2) return false;
  std::vector<std::string> choices;
  for (const api::Vm& vm : found) choices.push_back(vm.uid() + " on " + vm.host());
  refuse(409, fmt::format("{} guests are called {}, so give a uid: {}", found.size(), id,
                          fmt::join(choices, ", ")));
  return true;
}

void Call::audit(int status, const json::object& response) const {
  const json::value* created = response.if_contains("id");
  const std::string subject = created != nullptr ? std::string(created->as_string()) : id;
  const std::string& path = request.target.path;

  api::Event event;
  event.set_kind("audit");
  event.set_user(user.name);
  event.set_state(status < 400 ? "accepted" : status < 500 ? "refused" : "unknown");
  if (path.starts_with("/v1/hosts")) event.set_host(subject);
  if (path.starts_with("/v1/vms")) event.set_vm(subject);
  if (const json::value* uid = response.if_contains("uid"))
    event.set_vm_uid(uid->as_string().c_str());
  if (path.starts_with("/v1/jobs")) event.set_job(subject);
  event.set_message(fmt::format("{} asked {} {}{}{}: {}", user.name, request.method, path,
                                request.body.empty() ? "" : " ", abridged(request.body), status));
  parts.services.events.add(std::move(event));
}

}  // namespace ferry::controller
