#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <array>
#include <system_error>

namespace ferry::net {
namespace {

std::optional<Identity> identity_of(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  std::array<char, 128> text{};
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                               text.data(), text.size());
  if (length <= 0) return std::nullopt;
  const std::string common_name(text.data(), length);
  const size_t colon = common_name.find(':');
  if (colon == std::string::npos) return std::nullopt;
  return Identity{common_name.substr(0, colon), common_name.substr(colon + 1)};
}

}  // namespace

std::optional<Identity> peer_identity(const SSL* ssl) {
  if (SSL_get_verify_result(ssl) != X509_V_OK) return std::nullopt;
  return identity_of(SSL_get0_peer_certificate(ssl));
}

std::string take_tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the connection ended";
}

Result<std::unique_ptr<Credentials>> Credentials::load(const std::filesystem::path& folder) {
  std::unique_ptr<Credentials> credentials(new Credentials(folder));
  if (auto loaded = credentials->reload(); !loaded) return fail(loaded.error());
  return credentials;
}

Result<> Credentials::reload() {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* raw = context.get();
  const auto authority = folder_ / "ca.pem";
  const auto certificate = folder_ / "cert.pem";
  const auto key = folder_ / "key.pem";
  const auto unreadable = [](const auto& path) {
    return fail("can't use " + path.string() + ": " + take_tls_error());
  };
  if (SSL_CTX_load_verify_file(raw, authority.c_str()) != 1) return unreadable(authority);
  if (SSL_CTX_use_certificate_chain_file(raw, certificate.c_str()) != 1) {
    return unreadable(certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(raw, key.c_str(), SSL_FILETYPE_PEM) != 1) return unreadable(key);
  if (!identity_of(SSL_CTX_get0_certificate(raw))) {
    return fail(certificate.string() + " has no common name of the form kind:name");
  }

  SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_verify(raw, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Every connection proves itself afresh, and the peer already has the authority's certificate.
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(raw, SSL_MODE_NO_AUTO_CHAIN);

  const std::lock_guard lock(mutex_);
  context_ = context;
  return {};
}

std::shared_ptr<SSL_CTX> Credentials::context() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

Identity Credentials::identity() const {
  return identity_of(SSL_CTX_get0_certificate(context().get())).value_or(Identity{});
}

}  // namespace ferry::net
