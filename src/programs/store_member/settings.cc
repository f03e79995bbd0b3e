#include "programs/store_member/settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "io/net/tcp.h"
#include "io/net/tls.h"
#include "programs/cli/config_file.h"
#include "programs/cli/exit.h"

namespace ferry::store_member {

StoreSettings read_settings(const std::filesystem::path& config, StoreSettings settings,
                            std::vector<std::string> members) {
  if (members.empty()) {
    const auto file = ConfigFile::load(config, {"tls-dir", "data-dir", "members"});
    members = file.list("members");
    if (settings.tls_dir.empty()) settings.tls_dir = file.path("tls-dir");
    if (settings.data_dir.empty()) settings.data_dir = file.path("data-dir");
  }
  if (settings.tls_dir.empty()) throw CommandError{Exit::kUsage, "tls-dir is required"};
  if (settings.data_dir.empty()) settings.data_dir = "/var/lib/ferry-store";
  settings.members = parse_servers(members, kStorePort);
  if (members.size() % 2 == 0) throw CommandError{Exit::kUsage, "a store has 1, 3 or 5 members"};
  std::ranges::sort(settings.members, {}, &Server::name);
  const auto [kind, name] =
      must(net::Credentials::load(settings.tls_dir), Exit::kUsage)->identity();
  const auto self = std::ranges::find(settings.members, name, &Server::name);
  if (kind != "store" || self == settings.members.end()) {
    throw CommandError{Exit::kUsage, fmt::format("{} is for {}:{}, which is no member",
                                                 settings.tls_dir.string(), kind, name)};
  }
  must(net::check_address(fmt::format("{}:{}", self->addresses[0], self->port)), Exit::kUsage);
  settings.self = *self;
  return settings;
}

}  // namespace ferry::store_member
