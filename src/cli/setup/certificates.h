#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

struct Subject {
  std::string common_name;
  std::vector<std::string> addresses;  // IP addresses and DNS names that it may serve
  bool is_authority = false;
  std::chrono::days lifetime;
};

// An ECDSA P-256 key and its certificate.
class Certificate {
 public:
  static Certificate self_signed(const Subject& subject);
  // From a folder's cert.pem and key.pem.
  static Result<Certificate> load(const std::filesystem::path& folder);

  Certificate issue(const Subject& subject) const;

  std::string certificate_pem() const;
  std::string key_pem() const;
  std::chrono::days days_left() const;
  bool serves(const std::string& address) const;

 private:
  static Certificate make(const Subject& subject, const Certificate* issuer);

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

// Whether a folder's cert.pem is valid now, under its ca.pem.
Result<> verify_chain(const std::filesystem::path& folder);

// Hexadecimal digits from the system's secure generator.
std::string random_hex(size_t bytes);

}  // namespace ferry::cli
