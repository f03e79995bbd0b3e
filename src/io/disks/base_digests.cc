#include "io/disks/base_digests.h"

#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <vector>

#include "base/check.h"
#include "core/migration/disk_job.h"

namespace ferry::disks {
namespace {

constexpr size_t kMostKnown = 1024;
constexpr size_t kBlocksInARead = 256;

// The file may be open for direct reads, so nothing is asked for beyond its end.
Result<std::string> read_digest(int fd, off_t size) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> hash(::EVP_MD_CTX_new(),
                                                                ::EVP_MD_CTX_free);
  FERRY_CHECK(hash && ::EVP_DigestInit_ex(hash.get(), ::EVP_sha256(), nullptr) == 1);
  std::vector<migration::DiskBlock> blocks(kBlocksInARead);
  for (off_t at = 0; at < size;) {
    const ssize_t count = ::pread(fd, blocks.data(), blocks.size() * kPageBytes, at);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return fail_with_errno("can't read a base");
    if (count == 0) break;
    FERRY_CHECK(::EVP_DigestUpdate(hash.get(), blocks.data(), static_cast<size_t>(count)) == 1);
    at += count;
  }
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  // Safe: the string has room for the digest.
  auto* bytes = reinterpret_cast<unsigned char*>(digest.data());
  FERRY_CHECK(::EVP_DigestFinal_ex(hash.get(), bytes, nullptr) == 1);
  return digest;
}

int64_t to_ns(const timespec& time) { return time.tv_sec * int64_t{1'000'000'000} + time.tv_nsec; }

}  // namespace

Result<BaseDigests::Version> BaseDigests::version_of(int fd) {
  struct stat file{};
  if (::fstat(fd, &file) != 0) return fail_with_errno("can't look at a base");
  return Version(file.st_dev, file.st_ino, file.st_size, to_ns(file.st_mtim), to_ns(file.st_ctim));
}

// An image service may touch a base at any time, so one such change only has it read again.
Result<std::string> BaseDigests::of(int fd) {
  for (int tries = 0; tries < 2; ++tries) {
    const Result<Version> version = version_of(fd);
    if (!version) return fail(version.error());
    if (const auto found = known_.find(*version); found != known_.end()) return found->second;
    Result<std::string> digest = read_digest(fd, std::get<2>(*version));
    if (!digest) return digest;
    if (version_of(fd).value_or(Version()) != *version) continue;
    if (known_.size() == kMostKnown) known_.clear();
    known_.emplace(*version, *digest);
    return digest;
  }
  return fail("a base keeps changing");
}

}  // namespace ferry::disks
