#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "programs/cli/client/http.h"
#include "programs/cli/exit.h"
#include "programs/cli/json.h"

namespace ferry::cli {

struct ApiSettings {
  std::vector<std::string> controllers;  // URLs; at least one
  std::filesystem::path ca_file;
  std::string token;
  Duration patience;  // how long to go on trying them
};

using Query = boost::json::object;  // empty values are left out

// "/v1/KIND/ID" and then `rest`.
std::string path_of(std::string_view kind, std::string_view id, std::string_view rest = "");

// The API of docs/reference/openapi.yaml, at whichever controller answers. Every request is safe to
// repeat, so one that gets no answer, or a 5xx, goes to the next controller. Throws CommandError.
class Api {
 public:
  explicit Api(ApiSettings settings) : settings_(std::move(settings)) {}

  Json get(const std::string& path, const Query& query = {});
  std::optional<Json> find(const std::string& path);  // nothing if there is no such thing
  // Every page. It fails if a cell does not answer, unless such cells can be named in `left_out`.
  boost::json::array list(const std::string& path, Query query,
                          std::set<std::string>* left_out = nullptr);
  Json post(const std::string& path, const Json& body = boost::json::object(),
            const std::string& idempotency_key = "");
  Json rehearse(const std::string& path, const Json& body);  // a POST that changes nothing
  void remove(const std::string& path);                      // succeeds if it is already gone

  // Passes on each event after query["after"] once, across any number of failovers, for ever.
  [[noreturn]] void follow_events(Query query, const std::function<void(const Json&)>& on_event,
                                  const std::function<void(const std::string&)>& on_outage);

  // One attempt at one controller.
  HttpResult send_to(const std::string& controller, HttpRequest request) const;
  const ApiSettings& settings() const { return settings_; }
  bool has_made_a_change() const { return has_made_a_change_; }
  // The hosts whose guests and moves any list so far has lacked.
  const std::set<std::string>& unheard_hosts() const { return unheard_hosts_; }

 private:
  HttpResult send_to(const std::string& controller, HttpRequest request, bool& was_sent) const;
  HttpResponse send(HttpRequest request);
  HttpResponse send(HttpRequest request, bool& earlier_may_have_acted);
  HttpResponse send_change(const HttpRequest& request, bool has_key);

  ApiSettings settings_;
  size_t preferred_ = 0;
  std::set<std::string> unheard_hosts_;
  bool has_made_a_change_ = false;
};

}  // namespace ferry::cli
