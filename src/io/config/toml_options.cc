#include "io/config/toml_options.h"

#include <fmt/format.h>

#include "io/config/text_file.h"
#include "io/config/toml_file.h"

namespace ferry::config {
namespace {

// People put spaces around the commas of a list that they write as one text.
std::vector<std::string> split(const std::vector<std::string>& texts, char delimiter) {
  if (delimiter == '\0') return texts;
  std::vector<std::string> items;
  for (const std::string& text : texts) {
    for (const std::string& item : CLI::detail::split(text, delimiter)) {
      if (!is_blank(item)) items.push_back(CLI::detail::trim_copy(item));
    }
  }
  return items;
}

// It sets the options itself, and hands CLI11 nothing, so that each error can name its line.
class TomlOptions : public CLI::ConfigBase {
 public:
  explicit TomlOptions(CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(std::istream&) const override {
    const auto file = app_.get_config_ptr()->as<std::string>();
    const Result<std::vector<Setting>> settings = read_toml(file);
    if (!settings) throw CLI::ConfigError(settings.error());
    for (const Setting& setting : *settings) {
      try {
        apply(setting);
      } catch (const CLI::ParseError& error) {
        throw CLI::ConfigError(at_line(file, setting.line, error.what()));
      }
    }
    return {};
  }

 private:
  void apply(const Setting& setting) const {
    CLI::Option* option = app_.get_option_no_throw("--" + setting.key);
    if (option == nullptr || !option->get_configurable()) {
      throw CLI::ConfigError(fmt::format("there is no option {:?}", setting.key));
    }
    if (setting.values.size() != 1 && option->get_items_expected_max() <= 1) {
      throw CLI::ConfigError(setting.key + " takes one value, and not a list");
    }
    const std::string type = option->get_type_name();
    if (!type.starts_with("TEXT") && std::ranges::any_of(setting.values, is_blank)) {
      throw CLI::ConfigError(setting.key + " is empty: give it a value, or take the line out");
    }
    if (setting.may_be_thousands && (type.starts_with("INT") || type.starts_with("UINT"))) {
      throw CLI::ConfigError(setting.key +
                             " is a whole number: write it with no point, as 25 or 25_000");
    }
    if (setting.is_respelled && type.starts_with("TEXT")) {
      throw CLI::ConfigError(setting.key +
                             " is text, and this reads as a number: put it in quotes");
    }
    const std::vector<std::string> values = split(setting.values, option->get_delimiter());
    if (!option->empty() || values.empty()) return;
    option->add_result(values)->run_callback();
  }

  CLI::App& app_;
};

}  // namespace

void add_config_option(CLI::App& app) {
  app.set_config("--config", "", "A TOML file with any of these options");
  app.config_formatter(std::make_shared<TomlOptions>(app));
}

}  // namespace ferry::config
