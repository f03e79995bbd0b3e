#include "programs/controller/services/files.h"

#include <fmt/format.h>

#include <ctime>
#include <iterator>
#include <regex>
#include <sstream>

#include "base/text.h"
#include "core/fleet/model/rules.h"
#include "io/config/json_file.h"
#include "io/config/text_file.h"
#include "programs/controller/crypto.h"
#include "programs/controller/services/event_kinds.h"

namespace ferry::controller {
namespace {

constexpr size_t kKeyIdDigits = 64;
constexpr size_t kShortestSecret = 16;
constexpr std::array<std::string_view, 3> kRoleNames{"viewer", "operator", "admin"};
constexpr std::string_view kWebhookKeyPrefix = "whsec_";
constexpr size_t kShortestWebhookKey = 24;

using Words = std::vector<std::string>;

// Has `add` put each line's words into the table. It never sees a comment or an empty line.
template <typename Table>
Result<Table> read_table(const std::filesystem::path& file, Result<> (*add)(Table&, Words)) {
  const auto text = file.empty() ? Result<std::string>("") : config::read_list(file);
  if (!text) return fail(text.error());
  Table table;
  std::istringstream lines(*text);
  std::string line;
  for (int number = 1; std::getline(lines, line); ++number) {
    std::istringstream stream(line.substr(0, line.find('#')));
    const Words words(std::istream_iterator<std::string>(stream), {});
    const Result<> added = words.empty() ? Result<>() : add(table, words);
    if (!added) return fail(config::at_line(file, number, added.error()));
  }
  return table;
}

// Which column the word would be the title of, as "Node" and "rack_id" are; empty if of none.
std::string column_titled(const std::string& word) {
  static const std::regex title(
      "(host|node|server|machine|id|name|fqdn|rack|cell)s?([-_.]?(id|name))?");
  const std::string plain = lower_case(word);
  std::smatch match;
  return std::regex_match(plain, match, title) ? match.str(1) : "";
}

bool is_heading(const Words& words) {
  const auto is_title = [](const std::string& word) { return !column_titled(word).empty(); };
  return std::ranges::all_of(words, is_title) ||
         (words.size() == 3 && column_titled(words[1]) == "rack" &&
          column_titled(words[2]) == "cell");
}

struct HostLines {
  HostsFile hosts;
  std::vector<Words> of_two_words;
  std::set<std::string> sure_racks{"default"};  // with those of the lines that have every column
};

// Spaces can't show an empty column, so a line that lacks its rack has its cell in that place.
Result<> check_columns(const HostLines& lines) {
  for (const Words& words : lines.of_two_words) {
    if (lines.sure_racks.contains(words[1])) continue;
    if (!lines.hosts.cells.contains(CellId(words[1]))) continue;
    return fail(
        fmt::format("{0} has the cell {1} in the place of its rack: write '{0} default {1}', "
                    "or '{0} {1} default' if that is its rack",
                    words[0], words[1]));
  }
  return {};
}

Result<> add_host(HostLines& lines, Words words) {
  HostsFile& hosts = lines.hosts;
  if (const auto odd = std::ranges::find_if_not(words, is_valid_name); odd != words.end()) {
    return fail(fmt::format(
        "{:?} is not a name: use letters, digits, '-', '_' and '.', with spaces between names",
        *odd));
  }
  if (words.size() > 3) return fail("expected the names of a host, its rack and its cell");
  if (is_heading(words)) return fail("this looks like a heading, so put a # before it");
  if (words.size() == 2) lines.of_two_words.push_back(words);
  if (words.size() == 3) lines.sure_racks.insert(words[1]);
  words.resize(3, "default");
  if (!hosts.homes.emplace(words[0], words[2]).second) return fail("this host is listed twice");
  hosts.cells[CellId(words[2])].push_back({.name = words[0], .rack = words[1]});
  return {};
}

Result<> add_revoked(std::set<std::string>& keys, Words words) {
  const std::string& key = words[0];
  if (key.size() != kKeyIdDigits || key.find_first_not_of("0123456789abcdef") != key.npos) {
    return fail(fmt::format("'{}' is not the id of a key", key));
  }
  keys.insert(key);
  return {};
}

// The end of a day, in UTC, that is written as 2027-01-31.
std::optional<Duration> end_of_day(const std::string& day) {
  const std::optional<time_t> start = parse_time(day, "%Y-%m-%d");
  if (!start) return std::nullopt;
  return std::clamp<time_t>(*start + 24h / 1s, 0, Duration::max() / 1s) * 1s;
}

Result<> add_token(Tokens& tokens, Words words) {
  const bool is_host = words[0] == "host";
  const auto* role = is_host ? kRoleNames.begin() : std::ranges::find(kRoleNames, words[0]);
  const auto expiry = words.size() > 3 ? end_of_day(words[3]) : Duration::max();
  if (words.size() < 3 || words.size() > 4 || role == kRoleNames.end() ||
      !is_valid_name(words[1]) || words[2].size() < kShortestSecret || !expiry) {
    return fail(fmt::format(
        "expected viewer, operator or admin, a name, {}+ characters, "
        "and perhaps a last day such as 2027-01-31. For one host, give host and its name",
        kShortestSecret));
  }
  const User user{words[1], static_cast<Role>(role - kRoleNames.begin()), *expiry, is_host};
  if (!tokens.emplace(sha256(words[2]), user).second) return fail("this secret is used twice");
  return {};
}

Result<> add_webhook(std::vector<Webhook>& webhooks, Words words) {
  if (words.size() < 3) words.resize(3);
  Webhook webhook{.name = words[0], .url = words[1], .wanted = {words.begin() + 3, words.end()}};
  if (words[2].starts_with(kWebhookKeyPrefix)) {
    webhook.key = decode_base64(words[2].substr(kWebhookKeyPrefix.size())).value_or("");
  }
  const bool is_url = webhook.url.starts_with("https://") || webhook.url.starts_with("http://");
  const bool is_new = std::ranges::count(webhooks, webhook.name, &Webhook::name) == 0;
  if (!is_valid_name(webhook.name) || !is_new || !is_url ||
      webhook.key.size() < kShortestWebhookKey) {
    return fail(fmt::format("expected a new name, a URL, and {} with {}+ bytes in base 64",
                            kWebhookKeyPrefix, kShortestWebhookKey));
  }
  for (const std::string& wanted : webhook.wanted) {
    const std::string kind = wanted.substr(0, wanted.find(':'));
    Result<> valid = check_event_kind(kind);
    if (valid && kind != wanted) valid = check_event_state(kind, wanted.substr(kind.size() + 1));
    if (!valid) return valid;
  }
  webhooks.push_back(std::move(webhook));
  return {};
}

}  // namespace

Result<HostsFile> read_hosts(const std::filesystem::path& file) {
  Result<HostLines> lines = read_table(file, add_host);
  if (!lines) return fail(lines.error());
  // An empty file is more likely a failed copy than a fleet with no hosts.
  if (lines->hosts.homes.empty()) return fail(file.string() + " lists no host");
  if (const Result<> checked = check_columns(*lines); !checked) {
    return fail(file.string() + ": " + checked.error());
  }
  return std::move(lines->hosts);
}

Result<api::Rules> read_rules(const std::filesystem::path& file) {
  api::Rules rules;
  if (file.empty()) return rules;
  if (const Result<> read = config::read_json(file, rules); !read) return fail(read.error());
  const Result<> valid = fleet::check_rules(rules);
  if (!valid) return fail(file.string() + ": " + valid.error());
  return rules;
}

Result<std::set<std::string>> read_revoked(const std::filesystem::path& file) {
  return read_table(file, add_revoked);
}

std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Tokens> read_tokens(const std::filesystem::path& file) {
  return read_table(file, add_token);
}

Result<std::vector<Webhook>> read_webhooks(const std::filesystem::path& file) {
  return read_table(file, add_webhook);
}

}  // namespace ferry::controller
