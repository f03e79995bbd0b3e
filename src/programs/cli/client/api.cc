#include "programs/cli/client/api.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/clock.h"
#include "io/net/certificates.h"

namespace ferry::cli {
namespace {

constexpr Duration kRestBetweenRounds = 250ms;
constexpr Duration kRestWhenBusy = 1s;  // as Retry-After says
constexpr Duration kLongestSilence = 16s;
constexpr Duration kStreamSilenceLimit = 3s;  // a stream sends an empty line every second
constexpr Duration kHostSilenceLimit = 4s;    // a leader may have to ask the host itself
constexpr long kMalformed = 400;
constexpr long kNotFound = 404;

std::string with_query(std::string path, const Json& query) {
  char separator = '?';
  for (const auto& parameter : query.as_object()) {
    const std::string key = parameter.key(), value = text(query, key);
    if (!value.empty()) path += std::exchange(separator, '&') + key + "=" + url_escaped(value);
  }
  return path;
}

HttpRequest post_of(const std::string& path, const Json& body) {
  return {.method = "POST",
          .url = path,
          .headers = {"Content-Type: application/json", "Expect:"},
          .body = to_string(body)};
}

// A refusal for the fleet's state, and not for the request's form or token.
bool is_about_the_fleet(const HttpResponse& response) {
  return response.status == kNotFound || response.status == 409 || response.status == 422;
}

std::string error_in(const HttpResponse& response) {
  const std::string said = text(parse_json(response.body).value_or(nullptr), "error");
  return said.empty() ? fmt::format("HTTP status {}", response.status) : said;
}

// The controller has turned the request away without acting on it.
bool is_busy(const HttpResult& response) {
  return response && response->status == 503 &&
         flag(parse_json(response->body).value_or(nullptr), "busy");
}

// Of uneven length, so that clients which were refused together don't return together.
Duration rest_when_busy() {
  std::random_device random;
  return kRestWhenBusy + std::uniform_int_distribution(0, 500)(random) * 1ms;
}

Json answer_in(const HttpResponse& response) {
  if (response.status >= 300) throw CommandError{Exit::kRefused, error_in(response)};
  auto answer = parse_json(response.body);
  if (!answer) throw CommandError{Exit::kUnreachable, "the answer is " + answer.error()};
  return std::move(*answer);
}

}  // namespace

std::string path_of(std::string_view kind, std::string_view id, std::string_view rest) {
  return fmt::format("/v1/{}/{}{}", kind, url_escaped(id), rest);
}

HttpResult Api::send_to(const std::string& controller, HttpRequest request) const {
  bool was_sent = false;
  return send_to(controller, std::move(request), was_sent);
}

HttpResult Api::send_to(const std::string& controller, HttpRequest request, bool& was_sent) const {
  // Dating a change lets the controller refuse it if a proxy holds it until it has been overtaken.
  if (request.method != "GET") {
    auto dated = send_to(controller, {.url = "/healthz", .silence_limit = request.silence_limit});
    if (!dated) return dated;
    if (!dated->clock.empty()) request.headers.push_back("Ferry-Sent-After: " + dated->clock);
  }
  request.url = controller + request.url;
  request.ca_file = settings_.ca_file;
  request.headers.push_back("Authorization: Bearer " + settings_.token);
  was_sent = true;
  return fetch(request);
}

HttpResponse Api::send(HttpRequest request) {
  bool ignored = false;
  return send(std::move(request), ignored);
}

// A repeat may be refused just because an earlier copy has been carried out.
HttpResponse Api::send_change(const HttpRequest& request, bool has_key) {
  bool is_unsure = false;
  HttpResponse response = send(request, is_unsure);
  if (is_unsure && has_key && is_about_the_fleet(response)) {
    // That refusal keeps all earlier copies out. If one has got in just before, the key finds it.
    response = send(request);
    is_unsure = !is_about_the_fleet(response);
  }
  const bool is_done =
      response.status < 300 || (request.method == "DELETE" && response.status == kNotFound);
  has_made_a_change_ |= is_done;
  if (is_done || !is_unsure || response.status == kMalformed) return response;
  throw CommandError{
      Exit::kUnreachable,
      "an earlier try may have been carried out, and its repeat was refused: " + error_in(response),
      /*was_answered=*/true};
}

HttpResponse Api::send(HttpRequest request, bool& earlier_may_have_acted) {
  const auto& controllers = settings_.controllers;
  const Time deadline = now() + settings_.patience;
  bool may_have_arrived = false;
  while (true) {
    std::vector<std::string> reasons;
    size_t untrusted = 0;
    bool is_any_busy = false;
    for (size_t tried = 0; tried < controllers.size(); ++tried) {
      bool was_sent = false;
      const auto response = send_to(controllers[preferred_], request, was_sent);
      const bool is_answered = response && response->status < 500;
      is_any_busy |= is_busy(response);
      earlier_may_have_acted |= is_answered || is_busy(response) ? response->was_resent : was_sent;
      if (is_answered) return *response;
      const std::string why = response ? error_in(*response) : response.error();
      untrusted += response.failed_as(HttpFailure::kUntrusted);
      reasons.push_back(controllers[preferred_] + ": " + why);
      preferred_ = (preferred_ + 1) % controllers.size();
    }
    may_have_arrived |= untrusted < controllers.size();
    const auto why = fmt::format("{}", fmt::join(reasons, "; "));
    if (!may_have_arrived) throw CommandError{Exit::kUsage, why};
    if (now() >= deadline) {
      // A busy controller speaks only of the copy that it was sent.
      const bool misleads = is_any_busy && earlier_may_have_acted;
      throw CommandError{Exit::kUnreachable,
                         "no controller could answer: " + why +
                             (misleads ? "; but another try may have been carried out" : "")};
    }
    // The time limit starts short, to skip a frozen controller quickly, and doubles in case all are
    // slow.
    request.silence_limit = std::min({request.silence_limit * 2, kLongestSilence,
                                      std::max(request.silence_limit, deadline - now())});
    std::this_thread::sleep_for(is_any_busy ? rest_when_busy() : kRestBetweenRounds);
  }
}

Json Api::get(const std::string& path, const Query& query) {
  return answer_in(send({.url = with_query(path, query)}));
}

std::optional<Json> Api::find(const std::string& path) {
  HttpRequest request{.url = path};
  if (path.starts_with("/v1/hosts/")) request.silence_limit = kHostSilenceLimit;
  const auto response = send(std::move(request));
  if (response.status == kNotFound) return std::nullopt;
  return answer_in(response);
}

boost::json::array Api::list(const std::string& path, Query query,
                             std::set<std::string>* left_out) {
  boost::json::array all;
  query["limit"] = "2000";
  if (left_out != nullptr) query["partial"] = "true";
  do {
    const Json page = get(path, query);
    all.insert(all.end(), items(page, "items").begin(), items(page, "items").end());
    for (const std::string& cell : texts(page, "unavailable_cells")) {
      if (left_out != nullptr) left_out->insert(cell);
    }
    for (const std::string& host : texts(page, "unheard_hosts")) unheard_hosts_.insert(host);
    query["after"] = text(page, "next");
  } while (query["after"] != "");
  return all;
}

Json Api::post(const std::string& path, const Json& body, const std::string& idempotency_key) {
  HttpRequest request = post_of(path, body);
  request.headers.push_back("Idempotency-Key: " +
                            (idempotency_key.empty() ? net::random_hex(12) : idempotency_key));
  return answer_in(send_change(request, !idempotency_key.empty()));
}

Json Api::rehearse(const std::string& path, const Json& body) {
  return answer_in(send(post_of(path, body)));
}

void Api::remove(const std::string& path) {
  const auto response = send_change({.method = "DELETE", .url = path}, /*has_key=*/false);
  if (response.status != kNotFound) answer_in(response);
}

void Api::follow_events(Query query, const std::function<void(const Json&)>& on_event,
                        const std::function<void(const std::string&)>& on_outage) {
  query["follow"] = "true";
  size_t failures = 0;
  const auto on_line = [&](std::string_view line) {
    failures = 0;
    if (const auto event = parse_json(line)) {
      query["after"] = text(*event, "id");
      on_event(*event);
    }
  };
  for (;; preferred_ = (preferred_ + 1) % settings_.controllers.size()) {
    const auto ended =
        send_to(settings_.controllers[preferred_], {.url = with_query("/v1/events", query),
                                                    .silence_limit = kStreamSilenceLimit,
                                                    .on_line = on_line});
    if (ended && ended->status / 100 == 4) throw CommandError{Exit::kRefused, error_in(*ended)};
    if (++failures == settings_.controllers.size() + 1) {
      on_outage(ended ? error_in(*ended) : ended.error());
    }
    std::this_thread::sleep_for(kRestBetweenRounds);
  }
}

}  // namespace ferry::cli
