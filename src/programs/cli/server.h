#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ferry::cli {

constexpr uint16_t kApiPort = 7443;
constexpr uint16_t kStorePort = 2379;

// A controller or a store member, written NAME=ADDRESS[:PORT][,ADDRESS...].
struct Server {
  std::string name;
  std::vector<std::string> addresses;  // clients use the first
  uint16_t port = 0;

  std::string url(int port_offset = 0) const;
};

// Throws CommandError.
std::vector<Server> parse_servers(const std::vector<std::string>& texts, uint16_t default_port);

}  // namespace ferry::cli
