#pragma once

#include <CLI/CLI.hpp>
#include <boost/json/value_from.hpp>
#include <functional>
#include <string>

#include "base/decimal_options.h"
#include "programs/cli/client/client.h"

namespace ferry::cli {

// Prints `why` on standard error, as one line, and returns `code`.
Exit complain(Exit code, const std::string& why);
// How a command ends that has printed a list. It names the hosts whose guests the list may lack.
Exit end_list(Client& client);

// Before a step that can't be undone: shows the warning, and has the operator type the name.
// Throws CommandError if they don't, or if there is no terminal to ask on.
void confirm(const std::string& warning, const std::string& name);

// Accepts numbers from `least` up.
CLI::Validator at_least(double least);

using Words = std::vector<std::string>;

// A kind of thing that the API lists and shows.
struct Collection {
  std::string name;  // in the singular: "host"
  std::string description;
  Words filters;  // query parameters, which become flags
  Row heading;
  std::function<Row(const Json&)> row;
  std::function<std::string(const Json&)> show;
  std::function<void(Client&, const Json& filters)> before_list = {};
};

// A program or one of its commands. Each argument that is given lands in one JSON object, under the
// API's key for it, so that most commands can send the object as their request.
class Command {
 public:
  using Action = std::function<Exit(Client&, const Json& given)>;

  // Both must outlive every command.
  Command(CLI::App& app, Client& client) : app(app), client_(client) {}

  Command add_command(const std::string& name, const std::string& description, Action action = {});
  // Its first argument names a HOST, VM, JOB or MIGRATION, and has the key "id".
  Command add_command_on(const std::string& kind, const std::string& name,
                         const std::string& description, Action action);
  // Adds `ferry hosts`, `ferry hosts list` and `ferry hosts show ID`, in the singular as well.
  Command add_collection(const Collection& collection);

  // `usage` is as the help shows it: "--patch-level LEVEL", or "VM". Unless another is named, the
  // key is "patch_level", or "vm".
  template <typename Value = std::string>
  CLI::Option* add(const std::string& usage, const std::string& help, const std::string& key = "") {
    const size_t space = usage.find(' ');
    const auto set = [store = setter(usage.substr(0, space), key)](const Value& value) {
      store(boost::json::value_from(value));
    };
    CLI::Option* option = app.add_option_function<Value>(usage.substr(0, space), set, help);
    if constexpr (std::is_integral_v<Value>) option->transform(in_decimal());
    return option->type_name(space == std::string::npos ? "" : usage.substr(space + 1))
        ->run_callback_for_default();
  }
  void add_count(const std::string& name, const std::string& help, int least = 1);
  void add_flag(const std::string& name, const std::string& help, const std::string& key = "",
                bool value = true);
  // Takes a time such as 2027-01-09T22:00:00Z, and gives it in Unix seconds.
  void add_time(const std::string& name, const std::string& help);
  void add_timeout();

  // Parses, and runs the chosen command's action.
  Exit run(int argc, char** argv);

  CLI::App& app;

 private:
  std::function<void(Json)> setter(const std::string& name, std::string key) const;

  Client& client_;
  std::shared_ptr<Json> given_ = std::make_shared<Json>(boost::json::object());
};

}  // namespace ferry::cli
