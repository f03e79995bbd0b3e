#include "net/fast_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <vector>

namespace ferry::net {
namespace {

using Bytes = std::vector<uint8_t>;
constexpr int kTagBytes = 16;

// As TLS 1.3 does it, with the tag after the text.
std::optional<Bytes> crypt(const char* provider, bool encrypt, const Bytes& secret, Bytes text) {
  const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher(
      EVP_CIPHER_fetch(nullptr, "AES-128-GCM", provider), EVP_CIPHER_free);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  if (encrypt) text.resize(text.size() + kTagBytes);
  const int size = static_cast<int>(text.size()) - kTagBytes;
  int written = 0;
  const bool done =
      EVP_CipherInit_ex(context, cipher.get(), nullptr, &secret[0], &secret[16], encrypt) == 1 &&
      (encrypt ||
       EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, &text[size]) == 1) &&
      EVP_CipherUpdate(context, nullptr, &written, &secret[28], 5) == 1 &&
      EVP_CipherUpdate(context, text.data(), &written, text.data(), size) == 1 &&
      EVP_CipherFinal_ex(context, &text[size], &written) == 1 &&
      (!encrypt ||
       EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, &text[size]) == 1);
  if (!encrypt) text.resize(size);
  return done ? std::optional(text) : std::nullopt;
}

TEST(FastGcm, AgreesWithOpenSslAndRejectsEveryFlippedBit) {
  if (!use_fast_gcm()) GTEST_SKIP() << "not available here";
  std::mt19937 random(1);
  const auto bytes = [&](size_t size) {
    Bytes made(size);
    for (uint8_t& byte : made) byte = random();
    return made;
  };
  for (int round = 0; round < 2000; ++round) {
    Bytes secret = bytes(33);  // key, IV, associated data
    const Bytes text = bytes(1 + (round < 1000 ? round : random() % 16400));
    const std::optional<Bytes> sealed = crypt("provider=ferry", true, secret, text);
    ASSERT_TRUE(sealed);
    ASSERT_EQ(sealed, crypt("provider=default", true, secret, text));
    ASSERT_EQ(crypt("provider=ferry", false, secret, *sealed), text);

    Bytes spoilt = *sealed;
    Bytes& victim = round % 2 == 0 ? spoilt : secret;
    victim[random() % victim.size()] ^= 1 << (random() % 8);
    ASSERT_FALSE(crypt("provider=ferry", false, secret, spoilt));
  }
}

}  // namespace
}  // namespace ferry::net
