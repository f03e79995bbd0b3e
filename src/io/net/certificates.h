#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/validity.h"

namespace ferry::wire {
class HeldKeys;
}

namespace ferry::net {

struct Subject {
  std::string common_name;
  std::vector<std::string> addresses;  // IP addresses and DNS names that it may serve
  bool is_authority = false;
  std::chrono::days lifetime;
};

// A certificate, with its private key if that is ours. New keys are ECDSA P-256.
class Certificate {
 public:
  // Shares it with its owner, and has no private key.
  explicit Certificate(X509* certificate);

  static Certificate self_signed(const Subject& subject);
  // From a folder's PREFIXcert.pem and PREFIXkey.pem.
  static Result<Certificate> load(const std::filesystem::path& folder,
                                  const std::string& prefix = "");
  static std::vector<Certificate> parse_all(const std::string& pem);
  static std::vector<Certificate> read_all(const std::filesystem::path& file);  // none if missing

  // For an authority with its key. A renewal keeps the name, addresses, key and lifetime.
  Certificate issue(const Subject& subject) const;  // with a new key
  // For the key of a request from request_certificate(), which must ask for the subject's name.
  Result<Certificate> issue(const Subject& subject, const std::string& request_pem) const;
  Certificate renew(const Certificate& old) const;
  Certificate renew_with_new_key(const Certificate& old) const;

  X509* get() const { return certificate_.get(); }
  std::string certificate_pem() const;
  std::string key_pem() const;
  // The SHA-256 of the public key, in hexadecimal. It is what a revocation names.
  std::string key_id() const;
  Validity validity() const;
  std::chrono::days lifetime() const;
  // As against the root of an authority of the fleet's own, which no rotation replaces.
  bool is_ferrys_root() const;
  bool serves(const std::string& address) const;

  // Checks that a chain, leaf first, is valid now. Gives the authority that it leads to.
  static Result<Certificate> verify(const std::vector<Certificate>& chain,
                                    const std::vector<Certificate>& authorities);

 private:
  Certificate() = default;

  static Certificate make(const Subject& subject, const Certificate* issuer,
                          EVP_PKEY* public_key = nullptr);
  Certificate renew(const Certificate& old, std::shared_ptr<EVP_PKEY> key,
                    EVP_PKEY* public_key) const;
  void begin(X509* issuer, EVP_PKEY* key, bool is_authority, std::chrono::days lifetime);

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

std::vector<std::string> key_ids(const std::vector<Certificate>& certificates);

// A signing request (PKCS #10) for a folder's key.pem, which is made if there is none.
Result<std::string> request_certificate(const std::filesystem::path& folder,
                                        const std::string& common_name);

// What a folder's ca.pem and cert.pem say.
wire::HeldKeys held_keys(const std::filesystem::path& folder);

// Whether a folder's cert.pem is valid now, under its ca.pem.
Result<> verify_chain(const std::filesystem::path& folder);

// Hexadecimal digits from the system's secure generator.
std::string random_hex(size_t bytes);

}  // namespace ferry::net
