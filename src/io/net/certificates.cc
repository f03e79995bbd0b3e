#include "io/net/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/files.h"
#include "wire/link.pb.h"

namespace ferry::net {
namespace {

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Request = std::unique_ptr<X509_REQ, decltype(&X509_REQ_free)>;

// Valid from a day ago, so that a machine with a slow clock accepts a new certificate.
constexpr std::chrono::days kBackdated(1);

bool is_ip_address(const std::string& address) {
  in6_addr parsed;
  return inet_pton(AF_INET, address.c_str(), &parsed) == 1 ||
         inet_pton(AF_INET6, address.c_str(), &parsed) == 1;
}

void add_extension(X509* certificate, X509* issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
  FERRY_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

std::string alternative_names(const std::vector<std::string>& addresses) {
  std::vector<std::string> names;
  for (const auto& address : addresses) {
    names.push_back((is_ip_address(address) ? "IP:" : "DNS:") + address);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

void set_common_name(X509_NAME* subject, const std::string& name) {
  // A plain UTF-8 string, because OpenSSL's own conversion stops at 64 bytes.
  FERRY_CHECK(X509_NAME_add_entry_by_NID(subject, NID_commonName, V_ASN1_UTF8STRING,
                                         reinterpret_cast<const unsigned char*>(name.data()),
                                         name.size(), -1, 0) == 1);
}

void set_random_serial(X509* certificate) {
  uint64_t serial = 0;
  FERRY_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1);
}

template <typename Write>
std::string to_text(Write write) {
  const Bio memory(BIO_new(BIO_s_mem()), BIO_free);
  FERRY_CHECK(write(memory.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &data);
  return std::string(data, size);
}

Bio from_text(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), text.size()), BIO_free);
}

std::string pem_of(const EVP_PKEY* key) {
  return to_text([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// A Duration ends in the year 2262, and a certificate may last until 9999.
Duration date_of(const ASN1_TIME* time) {
  constexpr time_t kLatest = Duration::max() / 1s;
  tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return std::clamp<time_t>(::timegm(&parts), 0, kLatest) * 1s;
}

}  // namespace

Certificate::Certificate(X509* certificate) : certificate_(certificate, X509_free) {
  X509_up_ref(certificate);
}

Certificate Certificate::self_signed(const Subject& subject) { return make(subject, nullptr); }

Certificate Certificate::issue(const Subject& subject) const { return make(subject, this); }

Result<Certificate> Certificate::issue(const Subject& subject,
                                       const std::string& request_pem) const {
  const Request request(
      PEM_read_bio_X509_REQ(from_text(request_pem).get(), nullptr, nullptr, nullptr),
      X509_REQ_free);
  EVP_PKEY* key = request ? X509_REQ_get0_pubkey(request.get()) : nullptr;
  if (key == nullptr || X509_REQ_verify(request.get(), key) != 1) {
    return fail("it is not a valid signing request");
  }
  std::array<char, 128> name{};
  X509_NAME_get_text_by_NID(X509_REQ_get_subject_name(request.get()), NID_commonName, name.data(),
                            name.size());
  if (name.data() != subject.common_name) return fail("it does not ask for " + subject.common_name);
  return make(subject, this, key);
}

Certificate Certificate::make(const Subject& subject, const Certificate* issuer,
                              EVP_PKEY* public_key) {
  Certificate made;
  if (public_key == nullptr) made.key_.reset(EVP_EC_gen("P-256"), EVP_PKEY_free);
  made.certificate_.reset(X509_new(), X509_free);
  if (issuer == nullptr) issuer = &made;
  X509* raw = made.certificate_.get();
  X509* signer = issuer->certificate_.get();
  set_common_name(X509_get_subject_name(raw), subject.common_name);
  made.begin(signer, made.key_ ? made.key_.get() : public_key, subject.is_authority,
             subject.lifetime);
  if (!subject.addresses.empty()) {
    add_extension(raw, signer, NID_subject_alt_name, alternative_names(subject.addresses));
  }
  FERRY_CHECK(X509_sign(raw, issuer->key_.get(), EVP_sha256()) > 0);
  return made;
}

Certificate Certificate::renew(const Certificate& old) const {
  return renew(old, old.key_, X509_get0_pubkey(old.get()));
}

Certificate Certificate::renew_with_new_key(const Certificate& old) const {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  return renew(old, key, key.get());
}

Certificate Certificate::renew(const Certificate& old, std::shared_ptr<EVP_PKEY> key,
                               EVP_PKEY* public_key) const {
  Certificate made;
  made.key_ = std::move(key);
  made.certificate_.reset(X509_new(), X509_free);
  X509* raw = made.certificate_.get();
  const X509* model = old.certificate_.get();
  FERRY_CHECK(X509_set_subject_name(raw, X509_get_subject_name(model)) == 1);
  made.begin(certificate_.get(), public_key, false, old.lifetime());
  if (const int addresses = X509_get_ext_by_NID(model, NID_subject_alt_name, -1); addresses >= 0) {
    FERRY_CHECK(X509_add_ext(raw, X509_get_ext(model, addresses), -1) == 1);
  }
  FERRY_CHECK(X509_sign(raw, key_.get(), EVP_sha256()) > 0);
  return made;
}

// Everything but the subject's name and addresses, and the signature.
void Certificate::begin(X509* issuer, EVP_PKEY* key, bool is_authority,
                        std::chrono::days lifetime) {
  X509* raw = certificate_.get();
  X509_set_version(raw, X509_VERSION_3);
  set_random_serial(raw);
  X509_set_issuer_name(raw, X509_get_subject_name(issuer));
  X509_time_adj_ex(X509_getm_notBefore(raw), -kBackdated.count(), 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(raw), lifetime.count(), 0, nullptr);
  FERRY_CHECK(X509_set_pubkey(raw, key) == 1);

  const auto add = [&](int id, const std::string& value) { add_extension(raw, issuer, id, value); };
  add(NID_subject_key_identifier, "hash");
  add(NID_authority_key_identifier, "keyid");
  if (is_authority) {
    add(NID_basic_constraints, "critical,CA:TRUE");
    add(NID_key_usage, "critical,keyCertSign");
  } else {
    add(NID_basic_constraints, "critical,CA:FALSE");
    add(NID_key_usage, "critical,digitalSignature");
    add(NID_ext_key_usage, "serverAuth,clientAuth");
  }
}

Result<Certificate> Certificate::load(const std::filesystem::path& folder,
                                      const std::string& prefix) {
  const auto certificate = read_file(folder / (prefix + "cert.pem"));
  if (!certificate) return fail(certificate.error());
  const auto key = read_file(folder / (prefix + "key.pem"));
  if (!key) return fail(key.error());

  Certificate loaded;
  loaded.certificate_.reset(
      PEM_read_bio_X509(from_text(*certificate).get(), nullptr, nullptr, nullptr), X509_free);
  loaded.key_.reset(PEM_read_bio_PrivateKey(from_text(*key).get(), nullptr, nullptr, nullptr),
                    EVP_PKEY_free);
  if (!loaded.certificate_ || !loaded.key_ ||
      X509_check_private_key(loaded.certificate_.get(), loaded.key_.get()) != 1) {
    return fail(
        fmt::format("{0}cert.pem and {0}key.pem in {1} are not a pair", prefix, folder.string()));
  }
  return loaded;
}

std::vector<Certificate> Certificate::parse_all(const std::string& pem) {
  std::vector<Certificate> all;
  const Bio text = from_text(pem);
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr)) {
    all.emplace_back(next);
    X509_free(next);
  }
  ERR_clear_error();  // the end of the text is one
  return all;
}

std::vector<Certificate> Certificate::read_all(const std::filesystem::path& file) {
  return parse_all(read_file(file).value_or(""));
}

std::string Certificate::certificate_pem() const {
  return to_text([&](BIO* out) { return PEM_write_bio_X509(out, certificate_.get()); });
}

std::string Certificate::key_pem() const { return pem_of(key_.get()); }

std::string Certificate::key_id() const {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  FERRY_CHECK(X509_pubkey_digest(certificate_.get(), EVP_sha256(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Validity Certificate::validity() const {
  return {date_of(X509_get0_notBefore(certificate_.get())),
          date_of(X509_get0_notAfter(certificate_.get()))};
}

std::chrono::days Certificate::lifetime() const {
  const auto [from, until] = validity();
  return std::max(std::chrono::round<std::chrono::days>(until - from) - kBackdated,
                  std::chrono::days(1));
}

bool Certificate::is_ferrys_root() const {
  std::array<char, 128> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(get()), NID_commonName, name.data(), name.size());
  return std::string_view(name.data()).starts_with("Ferry root ");
}

bool Certificate::serves(const std::string& address) const {
  X509* raw = certificate_.get();
  return is_ip_address(address) ? X509_check_ip_asc(raw, address.c_str(), 0) == 1
                                : X509_check_host(raw, address.c_str(), 0, 0, nullptr) == 1;
}

Result<Certificate> Certificate::verify(const std::vector<Certificate>& chain,
                                        const std::vector<Certificate>& authorities) {
  if (chain.empty()) return fail("there is no certificate");
  const std::shared_ptr<X509_STORE> trusted(X509_STORE_new(), X509_STORE_free);
  X509_STORE_set_flags(trusted.get(), X509_V_FLAG_PARTIAL_CHAIN);
  for (const Certificate& one : authorities)
    X509_STORE_add_cert(trusted.get(), one.certificate_.get());
  const std::shared_ptr<STACK_OF(X509)> links(sk_X509_new_null(),
                                              [](auto* stack) { sk_X509_free(stack); });
  for (const Certificate& link : chain) sk_X509_push(links.get(), link.certificate_.get());

  const std::shared_ptr<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), trusted.get(), chain[0].certificate_.get(), links.get());
  if (X509_verify_cert(check.get()) != 1) {
    return fail(X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  const STACK_OF(X509)* built = X509_STORE_CTX_get0_chain(check.get());
  return Certificate(sk_X509_value(built, sk_X509_num(built) - 1));
}

std::vector<std::string> key_ids(const std::vector<Certificate>& certificates) {
  std::vector<std::string> ids;
  std::ranges::transform(certificates, std::back_inserter(ids), &Certificate::key_id);
  return ids;
}

Result<std::string> request_certificate(const std::filesystem::path& folder,
                                        const std::string& common_name) {
  const std::filesystem::path file = folder / "key.pem";
  if (!std::filesystem::exists(file)) {
    const Key made(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const auto saved = write_file_durably(file, pem_of(made.get()), Readers::kOwner);
    if (!saved) return fail(saved.error());
  }
  const auto pem = read_file(file);
  if (!pem) return fail(pem.error());
  const Key key(PEM_read_bio_PrivateKey(from_text(*pem).get(), nullptr, nullptr, nullptr),
                EVP_PKEY_free);
  const Request request(X509_REQ_new(), X509_REQ_free);
  set_common_name(X509_REQ_get_subject_name(request.get()), common_name);
  if (!key || X509_REQ_set_pubkey(request.get(), key.get()) != 1 ||
      X509_REQ_sign(request.get(), key.get(), EVP_sha256()) <= 0) {
    return fail("can't sign with " + file.string());
  }
  return to_text([&](BIO* out) { return PEM_write_bio_X509_REQ(out, request.get()); });
}

wire::HeldKeys held_keys(const std::filesystem::path& folder) {
  const auto authorities = Certificate::read_all(folder / "ca.pem");
  const auto chain = Certificate::read_all(folder / "cert.pem");
  wire::HeldKeys keys;
  for (const Certificate& authority : authorities) keys.add_authorities(authority.key_id());
  if (const auto root = Certificate::verify(chain, authorities)) keys.set_signed_by(root->key_id());
  if (!chain.empty()) keys.set_expires_at(chain[0].validity().until / 1s);
  if (!chain.empty()) keys.set_key(chain[0].key_id());
  return keys;
}

Result<> verify_chain(const std::filesystem::path& folder) {
  const auto authorities = Certificate::read_all(folder / "ca.pem");
  if (authorities.empty()) return fail("can't read ca.pem");
  const auto chain = Certificate::read_all(folder / "cert.pem");
  if (const auto root = Certificate::verify(chain, authorities); !root) return fail(root.error());
  return {};
}

std::string random_hex(size_t bytes) {
  std::vector<unsigned char> random(bytes);
  FERRY_CHECK(RAND_bytes(random.data(), random.size()) == 1);
  return fmt::format("{:02x}", fmt::join(random, ""));
}

}  // namespace ferry::net
