#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "programs/cli/client/api.h"
#include "programs/cli/text/format.h"

namespace ferry::cli {

// The flags that every command which talks to a controller shares.
struct ClientOptions {
  std::string config;
  std::vector<std::string> controllers;
  std::string ca_file;
  std::string token_file;
  std::string output = "table";
  double retry_for_s = 15;
  double timeout_s = 0;  // for waiting; 0 = for ever
};

// Reaches the controllers and prints their answers as the user asked.
class Client {
 public:
  ClientOptions options;

  // Reads the configuration at first use. Throws CommandError.
  Api& api();
  Api impatient_api();  // gives up sooner, for a caller that polls anyway
  bool is_configured() const;
  bool has_made_a_change() const { return api_ && api_->has_made_a_change(); }
  bool wants_json() const { return options.output == "json"; }

  // Prints `answer` or `in_words` on standard output, whichever --output asks for.
  void print(const Json& answer, const std::string& in_words) const;
  void print_list(const boost::json::array& list, const Row& heading,
                  const std::function<Row(const Json&)>& row) const;

  // The first question of a command that waits. It outlasts an outage too, within --timeout.
  Json get_patiently(const std::string& path, const Query& query = {});

  // Fetches `path` until `is_over` returns true. The answer is null once the object is gone. If no
  // controller answers, it calls `on_outage` and keeps trying.
  Json wait_for(const std::string& path, const std::function<bool(const Json&)>& is_over,
                const std::function<void(const std::string&)>& on_outage = {});

 private:
  std::filesystem::path config_path() const;
  Time end_of_wait() const;

  std::optional<Api> api_;
  Duration waited_{};  // for the first answer
};

}  // namespace ferry::cli
