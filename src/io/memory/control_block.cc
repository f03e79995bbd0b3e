#include "io/memory/control_block.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "core/migration/orders.h"
#include "wire/guest_state.h"

namespace ferry::memory {
namespace {

constexpr uint64_t kFormat = ('0' + ControlBlock::kFormatVersion) << 40 | 0x7972726566;  // "ferryN"
constexpr uint64_t kPageSets = 3;
constexpr uint64_t kLastEpoch = UINT64_MAX / 2;

// A guest may hand over a file of its own making, so a record is trusted no more than an order.
Result<> check(const migration::Record& record, uint64_t pages) {
  wire::Orders::Migrate order;
  order.set_ticket(std::string(record.ticket.view()));
  if (!order.mutable_spec()->ParseFromString(std::string(record.stored_spec.view()))) {
    return fail("the control block is malformed");
  }
  if (order.spec().vm().pages() != pages) return fail("the control block describes another image");
  return migration::check_order(order);
}

}  // namespace

uint64_t ControlBlock::offset_of_set(uint64_t index, uint64_t pages) {
  return sizeof(Header) + index * migration::words_for(pages) * sizeof(uint64_t);
}

Result<ControlBlock> ControlBlock::create(uint64_t pages) {
  Result<SharedFile> file =
      SharedFile::create("ferry-control", offset_of_set(kPageSets, pages) + wire::kMaxStateBytes);
  if (!file) return fail(file.error());
  ControlBlock block(std::move(*file), pages);
  block.header().format = kFormat;
  return block;
}

Result<ControlBlock> ControlBlock::adopt(int read_only_fd, uint64_t pages) {
  if (!describe(read_only_fd).starts_with("/memfd:ferry-control")) {
    return fail("the guest handed over another file as its control block");
  }
  Result<Fd> fd = reopen(read_only_fd, O_RDWR);
  if (!fd) return fail(fd.error());
  Result<SharedFile> file =
      SharedFile::map(std::move(*fd), offset_of_set(kPageSets, pages) + wire::kMaxStateBytes);
  if (!file) return fail(file.error());
  ControlBlock block(std::move(*file), pages);
  if (block.header().format != kFormat) return fail("the control block's format is unknown");
  if (block.inbound().phase > migration::DestinationPhase::kLost ||
      block.outbound().phase > migration::SourcePhase::kKept) {
    return fail("the control block has an unknown phase");
  }
  if (block.inbound().phase != migration::DestinationPhase::kNone) {
    if (const Result<> sound = check(block.inbound(), pages); !sound) return fail(sound.error());
    if (block.inbound().epoch > kLastEpoch) return fail("the control block has no epoch left");
  }
  if (block.outbound().phase != migration::SourcePhase::kNone) {
    if (const Result<> sound = check(block.outbound(), pages); !sound) return fail(sound.error());
  }
  return block;
}

Result<Fd> ControlBlock::open_read_only() const { return reopen(file_.fd(), O_RDONLY); }

// Safe: the file ends with kMaxStateBytes after its page sets.
char* ControlBlock::state() const {
  return reinterpret_cast<char*>(file_.data() + offset_of_set(kPageSets, pages_));
}

void ControlBlock::save_state(std::string_view bytes) const {
  FERRY_CHECK(bytes.size() <= wire::kMaxStateBytes);
  header().state_bytes = bytes.copy(state(), bytes.size());
}

void ControlBlock::prepare_to_save_state() const {
  constexpr uint64_t kUsualStateBytes = 512 * kKiB;
  const uint64_t first_page = offset_of_set(kPageSets, pages_) / kPageBytes;
  // Safe: these pages lie inside the mapping, and the advice changes none of their bytes.
  ::madvise(file_.data() + first_page * kPageBytes, kUsualStateBytes, MADV_POPULATE_WRITE);
}

std::string_view ControlBlock::saved_state() const {
  return {state(), std::min<size_t>(header().state_bytes, wire::kMaxStateBytes)};
}

migration::PageSet ControlBlock::page_set(uint64_t index) const {
  return {file_.words(offset_of_set(index, pages_), migration::words_for(pages_)), pages_};
}

}  // namespace ferry::memory
