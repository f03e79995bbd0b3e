#include "io/memory/page_digester.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include "base/check.h"
#include "base/units.h"

namespace ferry::memory {
namespace {

// Equal pages must have equal digests, so the nonce is fixed.
constexpr std::array<unsigned char, 12> kNonce{};
// Another process's RAM is copied before it is digested, in parts that stay in the cache.
constexpr uint64_t kPagesCopiedAtOnce = 32;
constexpr auto kProvisional = ForeignRam::Reading::kProvisional;

}  // namespace

Result<std::shared_ptr<const PageDigester>> PageDigester::create(std::span<std::byte> kept_key) {
  static std::atomic<uint64_t> made = 0;
  const std::shared_ptr<PageDigester> digester(new PageDigester);
  digester->id_ = ++made;
  digester->cipher_ = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  if (digester->cipher_ == nullptr ||
      RAND_priv_bytes(digester->key_.data(), static_cast<int>(digester->key_.size())) != 1) {
    return fail("OpenSSL can't make a key for digests");
  }
  if (kept_key.empty()) return digester;
  FERRY_CHECK(kept_key.size() == kKeyBytes);
  const auto key = std::as_writable_bytes(std::span(digester->key_));
  if (std::ranges::count(kept_key, std::byte{0}) == kKeyBytes)
    std::ranges::copy(key, kept_key.begin());
  std::ranges::copy(kept_key, key.begin());
  return digester;
}

PageDigester::~PageDigester() {
  EVP_CIPHER_free(cipher_);
  OPENSSL_cleanse(key_.data(), key_.size());
}

void PageDigester::digest(std::span<const std::byte> pages,
                          std::span<migration::Digest> digests) const {
  FERRY_CHECK(pages.size() == digests.size() * kPageBytes);
  // To expand a key takes longer than a page does, so each thread keeps the latest.
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  thread_local uint64_t keyed_for = 0;
  if (std::exchange(keyed_for, id_) != id_) {
    FERRY_CHECK(context &&
                EVP_EncryptInit_ex2(context.get(), cipher_, key_.data(), nullptr, nullptr) == 1);
  }
  for (migration::Digest& digest : digests) {
    // Safe: OpenSSL reads one page, as associated data, and writes no more than the tag.
    const auto* page = reinterpret_cast<const unsigned char*>(pages.data());
    std::array tag = {OSSL_PARAM_construct_octet_string("tag", digest.data(), sizeof digest),
                      OSSL_PARAM_construct_end()};
    int bytes = 0;
    FERRY_CHECK(EVP_EncryptInit_ex2(context.get(), nullptr, nullptr, kNonce.data(), nullptr) == 1 &&
                EVP_EncryptUpdate(context.get(), nullptr, &bytes, page, kPageBytes) == 1 &&
                EVP_EncryptFinal_ex(context.get(), nullptr, &bytes) == 1 &&
                EVP_CIPHER_CTX_get_params(context.get(), tag.data()) == 1);
    pages = pages.subspan(kPageBytes);
  }
}

bool PageDigester::digest(const Image& image, migration::PageRange range,
                          std::span<migration::Digest> digests) const {
  const ForeignRam* foreign = image.foreign();
  if (foreign == nullptr) {
    digest(image.bytes(range), digests);
    return true;
  }
  thread_local std::vector<std::byte> room(kPagesCopiedAtOnce * kPageBytes);
  for (uint64_t done = 0; done < range.size(); done += kPagesCopiedAtOnce) {
    const uint64_t count = std::min(range.size() - done, kPagesCopiedAtOnce);
    const std::span copy = std::span(room).first(count * kPageBytes);
    if (!foreign->read({{range.begin + done, range.begin + done + count}}, copy, kProvisional)) {
      return false;
    }
    digest(copy, digests.subspan(done, count));
  }
  return true;
}

void PageDigester::read(const Image& image, migration::Reading& reading) const {
  const ForeignRam* foreign = image.foreign();
  bool is_readable = true;
  reading.digests.resize(count_pages(reading.data));
  std::span<migration::Digest> rest = reading.digests;
  for (const migration::PageRange& range : reading.data) {
    is_readable &= digest(image, range, rest.first(range.size()));
    rest = rest.subspan(range.size());
  }
  migration::PageRanges zeros;
  for (const migration::PageRange& range : reading.zeros) {
    for (uint64_t page = range.begin; page < range.end;) {
      const uint64_t end =
          std::min(range.end, foreign != nullptr ? foreign->zeros_end(PageIndex(page), kProvisional)
                                                 : image.zeros_end(PageIndex(page)));
      if (end > page) append_range(zeros, {page, end});
      page = std::max(end, page + 1);
    }
  }
  reading.zeros = std::move(zeros);
  // What can't be read shows as zeros, and says nothing of the guest's memory.
  if (image.damaged() || !is_readable) reading = {};
}

}  // namespace ferry::memory
