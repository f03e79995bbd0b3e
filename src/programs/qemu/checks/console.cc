#include "programs/qemu/checks/console.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

#include <array>
#include <cstring>
#include <memory>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

using Bytes = std::array<uint8_t, sizeof(in6_addr)>;

// Safe: the family says which kind of address it is.
Bytes bytes_of(const sockaddr* address) {
  Bytes bytes{};
  if (address->sa_family == AF_INET) {
    std::memcpy(bytes.data(), &reinterpret_cast<const sockaddr_in*>(address)->sin_addr, 4);
  } else {
    std::memcpy(bytes.data(), &reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr, 16);
  }
  return bytes;
}

Bytes masked(Bytes bytes, const Bytes& mask) {
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] &= mask[index];
  return bytes;
}

std::string local_address_for(const std::string& address, const std::string& otherwise) {
  const int family = address.find(':') == std::string::npos ? AF_INET : AF_INET6;
  Bytes wanted{};
  const bool means_the_same_everywhere = ::inet_pton(family, address.c_str(), wanted.data()) != 1 ||
                                         wanted == Bytes() || address.starts_with("127.") ||
                                         address == "::1";
  ifaddrs* first = nullptr;
  if (means_the_same_everywhere || ::getifaddrs(&first) != 0) return address;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, ::freeifaddrs);
  std::string chosen;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != family) continue;
    const Bytes own = bytes_of(each->ifa_addr);
    const Bytes mask = bytes_of(each->ifa_netmask);
    if (own == wanted) return address;
    if (!chosen.empty() || masked(own, mask) != masked(wanted, mask)) continue;
    std::array<char, INET6_ADDRSTRLEN> text{};
    chosen = ::inet_ntop(family, own.data(), text.data(), text.size());
  }
  if (chosen.empty()) chosen = otherwise;
  return chosen.empty() ? address : chosen;
}

}  // namespace

std::string with_local_consoles(const std::string& domain_xml, const std::string& otherwise) {
  const pugi::xml_document document = parse_xml(domain_xml);
  for (const pugi::xpath_node& each : document.select_nodes(
           "domain/devices/graphics/@listen | domain/devices/graphics/listen/@address |"
           "domain/devices/*[@type='tcp']/source[@mode='bind']/@host")) {
    each.attribute() = local_address_for(each.attribute().value(), otherwise).c_str();
  }
  return to_text(document);
}

}  // namespace ferry::qemu
