#pragma once

#include <openssl/types.h>

#include "core/migration/digests.h"
#include "io/memory/image.h"

namespace ferry::memory {

// Takes digests of pages: GMAC with AES-128, under a random key that never leaves the agent. Two
// different pages get the same digest with a chance of about 2^-120, whatever a guest writes. That
// rests on nobody seeing a digest, so none may be sent or logged. Thread-safe.
class PageDigester {
 public:
  static constexpr size_t kKeyBytes = 16;

  // `kept_key`, if given, has an earlier key. If it is all zeros, it is given the new one.
  static Result<std::shared_ptr<const PageDigester>> create(std::span<std::byte> kept_key = {});
  PageDigester(const PageDigester&) = delete;
  ~PageDigester();

  // One digest for each page of `pages`.
  void digest(std::span<const std::byte> pages, std::span<migration::Digest> digests) const;
  // Reads the image as it is now, while the guest may be writing.
  void read(const Image& image, migration::Reading& reading) const;

 private:
  PageDigester() = default;
  // False if those pages can't be read.
  bool digest(const Image& image, migration::PageRange range,
              std::span<migration::Digest> digests) const;

  uint64_t id_ = 0;
  std::array<unsigned char, kKeyBytes> key_{};
  EVP_CIPHER* cipher_ = nullptr;
};

}  // namespace ferry::memory
