#include "programs/qemu/local/bitmap_client.h"

#include <libnbd.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <span>
#include <vector>

#include "base/units.h"

namespace ferry::qemu {
namespace {

using migration::PageRange;
using migration::PageRanges;
using Client = std::unique_ptr<nbd_handle, void (*)(nbd_handle*)>;

constexpr uint64_t kPartBytes = 2 * kGiB;  // a request's length has 32 bits
constexpr int kMostInFlight = 64;
constexpr int kPatienceMs = 4000;
constexpr uint64_t kMostExactRanges = 1 << 19;
constexpr uint32_t kDirty = 1;

struct Tally {
  uint64_t ranges = 0;
  uint64_t small_gap = 0;  // in blocks. A file has room for only so many larger ones
};

// One stretch of the export. QEMU may answer for less than it was asked, or for more.
struct Part {
  uint64_t at = 0;
  uint64_t end = 0;
  Tally* tally = nullptr;
  PageRanges dirty;

  void add(PageRange blocks) {
    const uint64_t gap = tally->ranges < kMostExactRanges ? 0 : tally->small_gap;
    if (!dirty.empty() && blocks.begin <= dirty.back().end + gap) {
      dirty.back().end = blocks.end;
    } else {
      dirty.push_back(blocks);
      ++tally->ranges;
    }
  }
};

// The entries are pairs of a length and its flags.
int take_extents(void* user_data, const char* /*context*/, uint64_t offset,
                 uint32_t* entries,  // NOLINT(readability-non-const-parameter): libnbd's type
                 size_t count, int* /*error*/) {
  Part& part = *static_cast<Part*>(user_data);
  if (offset != part.at) return 0;
  const std::span<const uint32_t> numbers(entries, count);
  for (size_t index = 0; index + 1 < count && part.at < part.end; index += 2) {
    const uint64_t end = std::min(part.at + numbers[index], part.end);
    if ((numbers[index + 1] & kDirty) != 0 && end > part.at) {
      part.add({part.at / kPageBytes, (end + kPageBytes - 1) / kPageBytes});
    }
    part.at = end;
  }
  return 0;
}

Failure fail_as_libnbd_says() {
  const char* why = ::nbd_get_error();
  return fail(std::string("can't read a bitmap from QEMU: ") +
              (why != nullptr ? why : "no reason"));
}

Result<> await_qemu(const Client& client) {
  const int woken = ::nbd_poll(client.get(), kPatienceMs);
  if (woken < 0 && ::nbd_get_errno() != EINTR) return fail_as_libnbd_says();
  return woken == 0 ? fail("QEMU's NBD server does not answer") : Result<>();
}

Result<> negotiate(const Client& client, Fd socket, const std::string& export_name,
                   const std::string& context) {
  // libnbd owns the socket from the last of these calls on.
  if (::nbd_set_export_name(client.get(), export_name.c_str()) != 0 ||
      ::nbd_add_meta_context(client.get(), context.c_str()) != 0 ||
      ::nbd_aio_connect_socket(client.get(), socket.release()) != 0) {
    return fail_as_libnbd_says();
  }
  while (::nbd_aio_is_connecting(client.get()) == 1) {
    if (Result<> heard = await_qemu(client); !heard) return heard;
  }
  if (::nbd_can_meta_context(client.get(), context.c_str()) == 1) return {};
  return fail("QEMU's NBD server does not show the bitmap");
}

// Asks once for the rest of each part, with many requests under way. Returns how many bytes are
// then left. A request that has failed has covered nothing, so its result need not be looked at.
Result<uint64_t> ask_for_rest(const Client& client, std::vector<Part>& parts) {
  const auto await_all_but = [&](int requests) -> Result<> {
    while (::nbd_aio_in_flight(client.get()) > requests) {
      if (Result<> heard = await_qemu(client); !heard) return heard;
    }
    return {};
  };
  const nbd_completion_callback retire{
      .callback = [](void* /*user_data*/, int* /*error*/) { return 1; }};
  for (Part& part : parts) {
    if (part.at == part.end) continue;
    if (const Result<> room = await_all_but(kMostInFlight - 1); !room) return fail(room.error());
    const nbd_extent_callback take{.callback = take_extents, .user_data = &part};
    if (::nbd_aio_block_status(client.get(), part.end - part.at, part.at, take, retire, 0) < 0) {
      return fail_as_libnbd_says();
    }
  }
  if (const Result<> all = await_all_but(0); !all) return fail(all.error());
  uint64_t left = 0;
  for (const Part& part : parts) left += part.end - part.at;
  return left;
}

}  // namespace

Result<PageRanges> read_exported_bitmap(Fd socket, const std::string& export_name,
                                        const std::string& bitmap, uint64_t bytes) {
  // These come before the client, since its requests point to them.
  Tally tally{.small_gap = bytes / kPageBytes / kMostExactRanges};
  std::vector<Part> parts;
  for (uint64_t at = 0; at < bytes; at += kPartBytes) {
    parts.push_back({.at = at, .end = std::min(at + kPartBytes, bytes), .tally = &tally});
  }
  const Client client(::nbd_create(), ::nbd_close);
  if (!client) return fail_as_libnbd_says();
  const Result<> connected =
      negotiate(client, std::move(socket), export_name, "qemu:dirty-bitmap:" + bitmap);
  if (!connected) return fail(connected.error());
  if (::nbd_get_size(client.get()) != static_cast<int64_t>(bytes)) {
    return fail("QEMU's NBD server shows a bitmap of another size");
  }
  for (uint64_t left = bytes; left > 0;) {
    const Result<uint64_t> rest = ask_for_rest(client, parts);
    if (!rest) return fail(rest.error());
    if (*rest == left) return fail("QEMU's NBD server does not show all of a bitmap");
    left = *rest;
  }
  // QEMU would log a client that just hangs up.
  ::nbd_aio_disconnect(client.get(), 0);
  PageRanges dirty;
  for (const Part& part : parts) {
    for (const PageRange& range : part.dirty) migration::append_range(dirty, range);
  }
  return dirty;
}

}  // namespace ferry::qemu
