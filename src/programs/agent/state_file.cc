#include "programs/agent/state_file.h"

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include "base/fd.h"
#include "base/units.h"

namespace ferry::agent {

bool StateFile::exists() const { return ::access(path_.c_str(), F_OK) == 0; }

bool StateFile::has_its_room() const { return exists() && ::access(spare_.c_str(), F_OK) == 0; }

Result<wire::Report> StateFile::read(const std::filesystem::path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  google::protobuf::io::FileInputStream stream(file.get());
  wire::Report state;
  if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(&state, &stream, nullptr) ||
      state.incarnation() == 0) {
    return fail("can't read " + path.string());
  }
  return state;
}

Result<> StateFile::save(const wire::Report& state) const {
  constexpr off_t kRoomBytes = 64 * kKiB;  // a state takes a few KiB
  const Fd file(::open(spare_.c_str(), O_WRONLY | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0600));
  std::ignore = ::fallocate(file.get(), 0, 0, kRoomBytes);  // the write may fit anyway
  if (!file || !google::protobuf::util::SerializeDelimitedToFileDescriptor(state, file.get()) ||
      (::renameat2(AT_FDCWD, spare_.c_str(), AT_FDCWD, path_.c_str(), RENAME_EXCHANGE) != 0 &&
       ::rename(spare_.c_str(), path_.c_str()) != 0)) {
    return fail_with_errno("can't write " + path_.string());
  }
  return {};
}

void StateFile::remove() const {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace ferry::agent
