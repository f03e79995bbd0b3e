#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/ids.h"
#include "io/net/tls.h"

namespace ferry::net {

// The keys of a program whose certificate must be of that kind, such as "host".
inline Result<std::unique_ptr<Credentials>> load_own_credentials(
    const std::string& kind, const std::filesystem::path& folder, size_t threads = 1) {
  auto credentials = Credentials::load(folder, threads);
  if (!credentials) return credentials;
  const Identity identity = (*credentials)->identity();
  if (identity.kind == kind && is_valid_name(identity.name)) return credentials;
  return fail("the certificate in " + folder.string() + " is not a " + kind +
              "'s: its common name must be " + kind + ":NAME");
}

}  // namespace ferry::net
