#include "io/config/toml_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "io/config/text_file.h"

namespace ferry::config {
namespace {

Result<std::string> as_text(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* number = node.as_integer()) return fmt::to_string(number->get());
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  if (const auto* flag = node.as_boolean()) return fmt::to_string(flag->get());
  return fail(node.is_table() ? "is a table, and this file has only plain keys"
                              : "must be text, a number, true, false, or a list of those");
}

// A value that lies on one line, as the file has it.
std::string_view as_written(std::string_view text, const toml::node& node) {
  const toml::source_region& where = node.source();
  for (size_t line = 1; line < where.begin.line; ++line) text.remove_prefix(text.find('\n') + 1);
  return text.substr(where.begin.column - 1, where.end.column - where.begin.column);
}

}  // namespace

Result<std::vector<Setting>> read_toml(const std::filesystem::path& file) {
  const Result<std::string> text = read_text(file);
  if (!text) return fail(text.error());
  toml::table table;
  try {
    table = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return fail(at_line(file, error.source().begin.line, error.description()));
  }

  std::vector<Setting> settings;
  for (const auto& [key, node] : table) {
    const toml::array* list = node.as_array();
    Setting setting{std::string(key.str()), key.source().begin.line, list != nullptr};
    for (size_t index = 0; index < (list != nullptr ? list->size() : 1); ++index) {
      const toml::node& item = list != nullptr ? (*list)[index] : node;
      const Result<std::string> value = as_text(item);
      if (!value) {
        return fail(
            at_line(file, setting.line, fmt::format("{:?} {}", setting.key, value.error())));
      }
      setting.values.push_back(*value);
      const std::string_view number =
          item.is_number() ? as_written(*text, item) : std::string_view(*value);
      setting.is_respelled |= number != *value;
      setting.may_be_thousands |= item.is_floating_point() && number.ends_with(".000");
    }
    settings.push_back(std::move(setting));
  }
  return settings;
}

}  // namespace ferry::config
