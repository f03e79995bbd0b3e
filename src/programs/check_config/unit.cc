#include "programs/check_config/unit.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <map>
#include <regex>
#include <sstream>

#include "base/files.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

using Words = std::vector<std::string>;
using Variables = std::map<std::string, std::string>;

std::string replace_each(const std::string& text, const std::regex& form, const auto& replacement) {
  std::string done, rest = text;
  for (std::smatch found; std::regex_search(rest, found, form); rest = found.suffix()) {
    done += found.prefix().str() + replacement(found.str(1));
  }
  return done + rest;
}

Words split(const std::string& text) {
  Words words;
  bool is_in_word = false;
  for (size_t at = 0, quote = 0; at < text.size(); ++at) {
    const unsigned char letter = text[at];
    if (quote == 0 && std::isspace(letter) != 0) {
      is_in_word = false;
      continue;
    }
    if (!std::exchange(is_in_word, true)) words.emplace_back();
    if (quote == 0 ? letter == '"' || letter == '\'' : letter == quote) {
      quote = quote == 0 ? letter : 0;
    } else {
      words.back() += text[letter == '\\' && at + 1 < text.size() ? ++at : at];
    }
  }
  return words;
}

// The KEY=VALUE lines of a unit, or of a file of variables.
std::vector<std::pair<std::string, std::string>> settings_in(const std::string& text) {
  static const std::regex key(R"(^\s*(\w+)\s*=\s*)"), comment(R"(^\s*[#;])");
  constexpr auto kAtStart = std::regex_constants::match_continuous;
  std::vector<std::pair<std::string, std::string>> settings;
  std::istringstream lines(text);
  for (std::string line, whole; std::getline(lines, line);) {
    if (std::regex_search(line, comment)) continue;
    whole += line;
    if (whole.ends_with('\\')) {
      whole.back() = ' ';
      continue;
    }
    whole.erase(whole.find_last_not_of(" \t\r") + 1);
    if (std::smatch found; std::regex_search(whole, found, key, kAtStart)) {
      settings.emplace_back(found[1], found.suffix());
    }
    whole.clear();
  }
  return settings;
}

std::string with_specifiers(const std::string& text) {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  const std::string host = name.data();
  const Variables known{{"%", "%"},    {"H", host},   {"l", host.substr(0, host.find('.'))},
                        {"E", "/etc"}, {"t", "/run"}, {"S", "/var/lib"}};
  return replace_each(text, std::regex("%([%HlEtS])"), [&](auto key) { return known.at(key); });
}

Words with_variables(const Words& command, Variables variables) {
  static const std::regex alone(R"(\$\w+)"), within(R"(\$\{(\w+)\})");
  Words words;
  for (const std::string& word : command) {
    if (std::regex_match(word, alone)) {
      std::ranges::move(split(variables[word.substr(1)]), std::back_inserter(words));
    } else {
      words.push_back(replace_each(word, within, [&](auto name) { return variables[name]; }));
    }
  }
  return words;
}

// In the order in which systemd reads them. The package's own unit gives only `--config`.
std::vector<fs::path> files_of_unit(const fs::path& root, const std::string& unit) {
  std::map<fs::path, fs::path> drop_ins;
  for (const char* place : {"lib", "usr/lib", "usr/local/lib", "run", "etc"}) {
    std::error_code none;
    for (const auto& entry :
         fs::directory_iterator(root / place / "systemd/system" / (unit + ".d"), none)) {
      if (entry.path().extension() == ".conf") drop_ins[entry.path().filename()] = entry.path();
    }
  }
  std::vector<fs::path> files{root / "etc/systemd/system" / unit};
  for (const auto& [name, file] : drop_ins) files.push_back(file);
  return files;
}

Result<Words> command_of_unit(const fs::path& root, const std::string& unit) {
  std::map<std::string, Words> lists;  // an empty value empties one
  for (const fs::path& file : files_of_unit(root, unit)) {
    const auto text = read_file_if_present(file);
    if (!text) return fail(text.error());
    for (const auto& [key, value] : settings_in(text->value_or(""))) {
      value.empty() ? lists[key].clear() : lists[key].push_back(with_specifiers(value));
    }
  }
  if (lists["ExecStart"].empty()) return Words();
  Variables variables;
  for (const std::string& line : lists["Environment"]) {
    for (const std::string& word : split(line)) {
      variables[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
    }
  }
  for (const std::string& name : lists["EnvironmentFile"]) {
    const auto text =
        read_file_if_present(root / fs::path(name.substr(name.starts_with('-'))).relative_path());
    if (!text) return fail(text.error());
    for (const auto& [key, value] : settings_in(text->value_or(""))) {
      const bool is_quoted = value.starts_with('"') || value.starts_with('\'');
      variables[key] = is_quoted ? split(value).front() : value;
    }
  }
  return with_variables(split(lists["ExecStart"].back()), variables);
}

}  // namespace

Result<Words> flags_of_service(const std::string& program, const fs::path& file) {
  const Words usual{"--config=" + file.string()};
  const fs::path folder = fs::absolute(file).lexically_normal().parent_path();
  if (!folder.string().ends_with("/etc/ferry")) return usual;
  Result<Words> words = command_of_unit(folder.parent_path().parent_path(), program + ".service");
  if (!words) return words;
  const auto is_it = [&](const fs::path& word) { return word.filename() == program; };
  const auto start = std::ranges::find_if(*words, is_it);  // it may follow a program such as nice
  if (start == words->end()) return usual;
  words->erase(words->begin(), start + 1);
  const std::string installed = "/etc/ferry" / file.filename();
  std::ranges::replace(*words, installed, file.string());
  std::ranges::replace(*words, "--config=" + installed, usual.front());
  return words;
}

bool has_usual_rights(const std::string& program, const fs::path& file) {
  static const std::regex right(R"(\w*(User|Group|Capabilit|Credential|Bind|Directory|Root)\w*)");
  const auto changes_them = [](const fs::path& unit) {
    const auto text = read_file_if_present(unit);
    return !text || std::ranges::any_of(settings_in(text->value_or("")), [](const auto& setting) {
      return std::regex_match(setting.first, right);
    });
  };
  return fs::absolute(file).lexically_normal().parent_path() == "/etc/ferry" &&
         std::ranges::none_of(files_of_unit("/", program + ".service"), changes_them);
}

}  // namespace ferry
