#include "wire/proof.h"

#include <openssl/sha.h>

namespace ferry::wire {

std::string lock_for(std::string_view proof) {
  static_assert(kLockBytes == SHA256_DIGEST_LENGTH);
  std::string lock(kLockBytes, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(proof.data()), proof.size(),
         reinterpret_cast<unsigned char*>(lock.data()));
  return lock;
}

}  // namespace ferry::wire
