#include "programs/qemu/state/trailer.h"

#include <sys/mman.h>
#include <unistd.h>
#include <zstd.h>

#include <cstring>

#include "wire/guest_state.h"

namespace ferry::qemu {
namespace {

constexpr size_t kMostStreamBytes = kGiB;
constexpr size_t kRoomForStream = wire::kMaxStateBytes - 64 * kKiB;  // the rest is the trailer's

Result<> compress(const Fd& state, size_t size) {
  std::string packed(kRoomForStream, '\0');
  // Safe: the kernel picks the address, and nobody writes to the file any more.
  void* stream = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, state.get(), 0);
  if (stream == MAP_FAILED) return fail_with_errno("can't read the VM's state");
  const size_t count = ::ZSTD_compress(packed.data(), packed.size(), stream, size, 1);
  ::munmap(stream, size);
  if (::ZSTD_isError(count) != 0 || size > kMostStreamBytes) {
    return fail("its video memory and other devices hold over 64 MiB, even when compressed");
  }
  if (::pwrite(state.get(), packed.data(), count, 0) != static_cast<ssize_t>(count) ||
      ::ftruncate(state.get(), static_cast<off_t>(count)) != 0) {
    return fail_with_errno("can't write the VM's state");
  }
  return {};
}

bool expand(std::string_view& stream, std::string& room) {
  const uint64_t size = ::ZSTD_getFrameContentSize(stream.data(), stream.size());
  if (size > kMostStreamBytes) return false;
  room.resize(size);
  if (::ZSTD_decompress(room.data(), size, stream.data(), stream.size()) != size) return false;
  stream = room;
  return true;
}

}  // namespace

Result<> write_stream(const Fd& state, std::string_view stream) {
  if (::write(state.get(), stream.data(), stream.size()) == std::ssize(stream)) return {};
  return fail_with_errno("can't write the VM's state");
}

Result<> append_trailer(const Fd& state, const Trailer& trailer) {
  const auto stream_bytes = static_cast<size_t>(::lseek(state.get(), 0, SEEK_END));
  Trailer whole = trailer;
  whole.set_is_compressed(stream_bytes + trailer.ByteSizeLong() + sizeof(uint32_t) >
                          wire::kMaxStateBytes);
  if (whole.is_compressed()) {
    if (Result<> fits = compress(state, stream_bytes); !fits) return fits;
  }
  std::string bytes = whole.SerializeAsString();
  const auto size = static_cast<uint32_t>(bytes.size());
  bytes.append(reinterpret_cast<const char*>(&size), sizeof size);
  const off_t end = ::lseek(state.get(), 0, SEEK_END);
  if (::pwrite(state.get(), bytes.data(), bytes.size(), end) != std::ssize(bytes)) {
    return fail_with_errno("can't write the VM's state");
  }
  return {};
}

Result<Trailer> cut_trailer(std::string_view& state, std::string& room) {
  uint32_t size = 0;
  if (state.size() < sizeof size) return fail("the state is malformed");
  state.remove_suffix(sizeof size);
  // Safe: these are the bytes that remove_suffix() has just cut off.
  std::memcpy(&size, state.data() + state.size(), sizeof size);
  Trailer trailer;
  if (size >= state.size() ||
      !trailer.ParseFromArray(&state[state.size() - size], static_cast<int>(size))) {
    return fail("the state is malformed");
  }
  state.remove_suffix(size);
  if (trailer.is_compressed() && !expand(state, room)) return fail("the state is malformed");
  return trailer;
}

}  // namespace ferry::qemu
