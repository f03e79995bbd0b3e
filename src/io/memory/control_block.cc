#include "io/memory/control_block.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "core/migration/orders.h"
#include "wire/guest_state.h"

namespace ferry::memory {
namespace {

constexpr uint64_t kFormat = ('0' + ControlBlock::kFormatVersion) << 40 | 0x7972726566;  // "ferryN"
constexpr uint64_t kForeignFormat = kFormat | uint64_t{'f'} << 48;
constexpr uint64_t kPageSets = 3;
constexpr uint64_t kUsualStateBytes = 512 * kKiB;
constexpr uint64_t kLastEpoch = UINT64_MAX / 2;

bool is_known_format(uint64_t format) { return format == kFormat || format == kForeignFormat; }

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

ControlBlock::ControlBlock(SharedFile file, uint64_t pages)
    : file_(std::move(file)),
      pages_(pages),
      guard_({file_.data(), offset_of_set(kPageSets, pages) + wire::kMaxStateBytes}) {
  // Safe: the advice changes no byte. A huge page would be mostly waste.
  ::madvise(file_.data(), offset_of_set(kPageSets, pages) + wire::kMaxStateBytes, MADV_NOHUGEPAGE);
}

Result<ControlBlock> ControlBlock::create(uint64_t pages, const std::filesystem::path& folder) {
  const uint64_t state_at = offset_of_set(kPageSets, pages);
  Result<SharedFile> file = SharedFile::create(kFileName, state_at + wire::kMaxStateBytes, folder);
  if (!file) return fail(file.error());
  ControlBlock block(std::move(*file), pages);
  // Allocating room for the state later would lengthen the blackout. And a folder may fill up,
  // after which a write to any hole would raise SIGBUS.
  if (!block.allocate(folder.empty() ? state_at : 0, state_at + kUsualStateBytes)) {
    return fail("no room for a control block");
  }
  block.header().format = kFormat;
  return block;
}

bool ControlBlock::allocate(uint64_t begin, uint64_t end) const {
  begin -= begin % kPageBytes;
  // Safe: the callers stay inside the mapping, and the advice changes none of its bytes.
  return ::madvise(file_.data() + begin, end - begin, MADV_POPULATE_WRITE) == 0;
}

Result<ControlBlock> ControlBlock::adopt(int read_only_fd, uint64_t pages) {
  if (describe(read_only_fd).find(kFileName) == std::string::npos) {
    return fail("the guest handed over another file as its control block");
  }
  Result<Fd> fd = reopen(read_only_fd, O_RDWR);
  if (!fd) return fail(fd.error());
  Result<SharedFile> file =
      SharedFile::map(std::move(*fd), offset_of_set(kPageSets, pages) + wire::kMaxStateBytes);
  if (!file) return fail(file.error());
  ControlBlock block(std::move(*file), pages);
  if (!is_known_format(block.header().format)) {
    return fail("the control block's format is unknown");
  }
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

bool ControlBlock::is_of_another_version(int fd) {
  constexpr uint64_t kVersionByte = uint64_t{0xff} << 40;
  uint64_t format = 0;
  return ::pread(fd, &format, sizeof format, 0) == sizeof format && format != kFormat &&
         (format & ~kVersionByte) == (kFormat & ~kVersionByte);
}

std::optional<migration::SourcePhase> ControlBlock::read_source_phase(int fd) {
  Header copy{};
  if (::pread(fd, &copy, sizeof copy, 0) != sizeof copy || !is_known_format(copy.format)) return {};
  return copy.outbound.phase.load();
}

ControlBlock::Arrival ControlBlock::judge_arrival(int fd) {
  using enum migration::DestinationPhase;
  Header copy{};
  if (::pread(fd, &copy, sizeof copy, 0) != sizeof copy || !is_known_format(copy.format) ||
      may_have_left(fd)) {
    return Arrival::kOther;
  }
  const migration::DestinationRecord& move = copy.inbound;
  if (move.phase != kPrepared && move.phase != kRefused && move.phase != kAborted) {
    return Arrival::kStarted;  // the agent clears the phase of a move that has completed
  }
  if (!move.may_be_committed) return Arrival::kWentBack;
  if (move.orphaned || move.cause == wire::HOST_GONE) return Arrival::kNeverStarts;
  return move.phase == kAborted ? Arrival::kWentBack : Arrival::kUndecided;
}

bool ControlBlock::is_arriving(int fd) {
  using enum migration::DestinationPhase;
  Header copy{};
  if (::pread(fd, &copy, sizeof copy, 0) != sizeof copy || !is_known_format(copy.format)) {
    return true;
  }
  return copy.inbound.phase != kNone && copy.inbound.phase != kCompleted;
}

bool ControlBlock::is_booting(int fd) {
  Header copy{};
  return ::pread(fd, &copy, sizeof copy, 0) == sizeof copy && !copy.attachment.answered &&
         !is_arriving(fd);
}

std::string ControlBlock::latest_move(int fd) {
  Header copy{};
  if (::pread(fd, &copy, sizeof copy, 0) != sizeof copy) return "";
  return std::string(copy.outbound.stored_spec.view());
}

bool ControlBlock::may_have_left(int fd) {
  using enum migration::SourcePhase;
  const auto phase = read_source_phase(fd);
  return phase != kNone && phase != kOffered && phase != kAborted;
}

void ControlBlock::note_foreign_ram() const { header().format = kForeignFormat; }

bool ControlBlock::has_foreign_ram(int fd) {
  uint64_t format = 0;
  return ::pread(fd, &format, sizeof format, 0) == sizeof format && format == kForeignFormat;
}

Result<Fd> ControlBlock::open_read_only() const { return reopen(file_.fd(), O_RDONLY); }

bool ControlBlock::has_completed_its_move(int fd) {
  return read_source_phase(fd) == migration::SourcePhase::kCompleted;
}

// Safe: the file ends with kMaxStateBytes after its page sets.
char* ControlBlock::state() const {
  return reinterpret_cast<char*>(file_.data() + offset_of_set(kPageSets, pages_));
}

bool ControlBlock::save_state(std::string_view bytes) const {
  FERRY_CHECK(bytes.size() <= wire::kMaxStateBytes);
  const uint64_t state_at = offset_of_set(kPageSets, pages_);
  if (!allocate(state_at, state_at + bytes.size())) return false;
  header().state_bytes = bytes.copy(state(), bytes.size());
  return true;
}

std::string_view ControlBlock::saved_state() const {
  return {state(), std::min<size_t>(header().state_bytes, wire::kMaxStateBytes)};
}

// Foreign RAM outlives the process that has its dirty bits, and an agent of 0.4 would then take
// every bit for clear. So that agent must find no copies. Such a guest never arrived by a move, and
// has no other use for its set of provisional pages.
migration::PageSet ControlBlock::copied() const {
  return header().format == kForeignFormat ? provisional() : page_set(2);
}

migration::PageSet ControlBlock::page_set(uint64_t index) const {
  return {file_.words(offset_of_set(index, pages_), migration::words_for(pages_)), pages_};
}

}  // namespace ferry::memory
