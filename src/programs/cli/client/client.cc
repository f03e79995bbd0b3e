#include "programs/cli/client/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/files.h"
#include "io/config/text_file.h"
#include "programs/cli/config_file.h"
#include "programs/cli/server.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollEvery = 250ms;
constexpr Duration kPatienceWhileWaiting = 1s;

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::string url_of(std::string controller) {
  if (controller.ends_with('/')) controller.pop_back();
  if (controller.starts_with("https://")) return controller;
  if (controller.find("://") != std::string::npos) {
    throw CommandError{Exit::kUsage, controller + ": controllers speak only https"};
  }
  if (controller.find(':') == std::string::npos) controller += fmt::format(":{}", kApiPort);
  return "https://" + controller;
}

std::string token_from(const std::string& flag, const ConfigFile& file) {
  std::string token = from_environment("FERRY_TOKEN");
  if (!flag.empty()) {
    token = must(config::read_text(flag), Exit::kUsage);
  } else if (token.empty() && !file.path("token-file").empty()) {
    token = must(config::read_text(file.path("token-file")), Exit::kUsage);
  }
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (token.empty() || token.find_first_of(" \r\n") != std::string::npos) {
    throw CommandError{Exit::kUsage, "give one token, by --token-file or FERRY_TOKEN"};
  }
  return token;
}

}  // namespace

fs::path Client::config_path() const {
  if (!options.config.empty()) return options.config;
  for (const auto& usual : {from_environment("HOME") + "/.config/ferry/client.toml",
                            std::string("/etc/ferry/client.toml")}) {
    if (std::error_code unreadable; fs::exists(usual, unreadable)) return usual;
  }
  return {};
}

bool Client::is_configured() const {
  return !options.controllers.empty() || !config_path().empty();
}

Api& Client::api() {
  if (api_) return *api_;
  ConfigFile file;
  if (const auto path = config_path(); !path.empty()) {
    file = ConfigFile::load(path, {"controllers", "ca-file", "token-file"});
  }
  ApiSettings settings{.patience = from_seconds(options.retry_for_s)};
  for (const auto& controller :
       options.controllers.empty() ? file.list("controllers") : options.controllers) {
    settings.controllers.push_back(url_of(controller));
  }
  if (settings.controllers.empty()) {
    throw CommandError{Exit::kUsage,
                       "no controller is known: set FERRY_CONFIG to the admin.toml or "
                       "read-only.toml that 'ferry init' made, or give --controller"};
  }
  settings.ca_file = options.ca_file.empty() ? file.path("ca-file") : fs::path(options.ca_file);
  if (!settings.ca_file.empty()) must(read_file(settings.ca_file), Exit::kUsage);
  settings.token = token_from(options.token_file, file);
  return api_.emplace(settings);
}

Api Client::impatient_api() {
  ApiSettings settings = api().settings();
  settings.patience = kPatienceWhileWaiting;
  return Api(settings);
}

void Client::print(const Json& answer, const std::string& in_words) const {
  fmt::print("{}", wants_json() ? indented(answer) + "\n" : in_words);
}

void Client::print_list(const boost::json::array& list, const Row& heading,
                        const std::function<Row(const Json&)>& row) const {
  std::vector<Row> rows{heading};
  std::ranges::transform(list, std::back_inserter(rows), row);
  print(list, table(rows));
}

Time Client::end_of_wait() const {
  return options.timeout_s > 0 ? now() + from_seconds(options.timeout_s) - waited_ : Time::max();
}

Json Client::get_patiently(const std::string& path, const Query& query) {
  const Time start = now(), deadline = end_of_wait();
  for (bool is_first = true;; is_first = false) {
    try {
      return api().get(path, query);
    } catch (const CommandError& error) {
      if (error.code != Exit::kUnreachable || now() >= deadline) throw;
      if (is_first) fmt::print(stderr, "ferry: still trying; {}\n", error.why);
    }
    std::this_thread::sleep_for(kPollEvery);
    waited_ = now() - start;
  }
}

Json Client::wait_for(const std::string& path, const std::function<bool(const Json&)>& is_over,
                      const std::function<void(const std::string&)>& on_outage) {
  Api impatient = impatient_api();
  const Time deadline = end_of_wait();
  std::string outage;
  do {
    try {
      Json answer = impatient.find(path).value_or(nullptr);
      if (is_over(answer)) return answer;
      outage.clear();
    } catch (const CommandError& error) {
      if (error.code != Exit::kUnreachable) throw;
      if (on_outage) {
        on_outage(error.why);
      } else if (outage.empty()) {
        fmt::print(stderr, "ferry: still trying; {}\n", error.why);
      }
      outage = error.why;
    }
    std::this_thread::sleep_for(kPollEvery);
  } while (now() < deadline);
  if (!outage.empty()) throw CommandError{Exit::kUnreachable, outage};
  throw CommandError{Exit::kNotYet, fmt::format("stopped waiting after {}; nothing was cancelled",
                                                duration_text(options.timeout_s))};
}

}  // namespace ferry::cli
