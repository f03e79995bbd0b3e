#include "programs/cli/server.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "base/ids.h"
#include "programs/cli/exit.h"

namespace ferry::cli {
namespace {

Server parse_server(const std::string& text, uint16_t default_port) {
  static const std::regex form(R"(([^=]+)=([\w.-]+)(?::(\d{1,5}))?((?:,[\w.-]+)*))");
  std::smatch parts;
  if (!std::regex_match(text, parts, form) || !is_valid_name(parts.str(1))) {
    throw CommandError{Exit::kUsage, "'" + text + "' is not NAME=ADDRESS[:PORT]"};
  }
  const int port = parts[3].matched ? std::stoi(parts[3]) : default_port;
  if (port < 1 || port >= UINT16_MAX) throw CommandError{Exit::kUsage, text + " has a bad port"};

  Server server{.name = parts[1], .port = static_cast<uint16_t>(port)};
  std::istringstream addresses(parts.str(2) + parts.str(4));
  for (std::string address; std::getline(addresses, address, ',');) {
    server.addresses.push_back(address);
  }
  return server;
}

}  // namespace

std::string Server::url(int port_offset) const {
  return fmt::format("https://{}:{}", addresses.front(), port + port_offset);
}

std::vector<Server> parse_servers(const std::vector<std::string>& texts, uint16_t default_port) {
  std::vector<Server> servers;
  for (const auto& text : texts) {
    const Server server = parse_server(text, default_port);
    if (std::ranges::count(servers, server.name, &Server::name) > 0) {
      throw CommandError{Exit::kUsage, "'" + server.name + "' is named twice"};
    }
    servers.push_back(server);
  }
  return servers;
}

}  // namespace ferry::cli
