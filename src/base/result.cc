#include "base/result.h"

#include <cerrno>
#include <system_error>

namespace ferry {

Failure fail_with_errno(std::string_view what) {
  const int code = errno;
  return fail(std::string(what) + ": " + std::generic_category().message(code));
}

}  // namespace ferry
