#pragma once

#include <string>

namespace ferry::qemu {

// The domain, with each console that listens on an address which this host lacks given one that it
// has: its own in the same subnet, or else `otherwise`.
std::string with_local_consoles(const std::string& domain_xml, const std::string& otherwise);

}  // namespace ferry::qemu
