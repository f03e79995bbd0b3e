#include "net/fast_gcm.h"

namespace ferry::net {

bool use_fast_gcm() { return false; }

}  // namespace ferry::net
