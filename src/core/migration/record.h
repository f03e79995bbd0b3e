// What a migration keeps in its guest's control block. It is all that survives an agent's crash,
// which may fall between any two stores: a record is filled in first, and its phase changed last.
//
// A migration writes its record under its own lock, and the Host reads some fields without that
// lock. Each of those is atomic, or is read only in phases in which it is no longer written.
#pragma once

#include <array>
#include <atomic>
#include <cstring>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/result.h"
#include "base/units.h"
#include "base/validity.h"
#include "wire/proof.h"
#include "wire/reason.h"

namespace ferry::migration {

constexpr size_t kMinTicketBytes = 16;
constexpr size_t kMaxTicketBytes = 64;
constexpr size_t kKeyIdBytes = 64;
// The peer's key took the end of the spec's 5 KiB, so that the block's format did not change.
constexpr size_t kMaxSpecBytes = 5 * kKiB - sizeof(uint32_t) - kKeyIdBytes;
constexpr size_t kMaxReasonBytes = kKiB;
// An image whose proof is dropped past this limit stays until its guest is deleted.
constexpr size_t kMaxEarlierProofBytes = 16 * wire::kProofBytes;

// A reader on another thread may overlap with clearing this, which writes only `size`, but not with
// any other assignment.
template <size_t kCapacity>
struct StoredBytes {
  std::atomic<uint32_t> size;
  std::array<char, kCapacity> bytes;

  std::string_view view() const { return {bytes.data(), std::min<size_t>(size, kCapacity)}; }
  void assign(std::string_view text) {
    FERRY_CHECK(text.size() <= kCapacity);
    size = static_cast<uint32_t>(text.copy(bytes.data(), kCapacity));
  }
};

struct Record {
  StoredBytes<kMaxSpecBytes> stored_spec;
  // The key that the peer last proved with a certificate that was in date; or empty.
  StoredBytes<kKeyIdBytes> peer_key;
  StoredBytes<kMaxTicketBytes> ticket;
  // A random name for the destination's control block, so that a source can tell a second block
  // from the one that it committed to. Zero on the source until the first hello.
  uint64_t receiver;
  // The last date on which the peer proved itself with a certificate that was in date; or zero.
  Duration peer_trusted_on;
  uint64_t epoch;
  uint64_t data_pages;
  uint64_t data_pages_arrived;
  uint64_t stale_frames;
  uint32_t pauses : 31;
  uint32_t established : 1;  // there is a channel whose loss would be a pause
  // The proofs of the guest's earlier moves whose sources may still hold images, oldest first. They
  // travel with the guest, so that they last as long as it does.
  StoredBytes<kMaxEarlierProofBytes> earlier_proofs;

  // Starts afresh. The order must have passed check_order().
  void begin(const wire::Orders::Migrate& order);
  wire::MigrationSpec spec() const;

  // A migration begins only with certificates that are in date. Any certificate that was in date
  // then stays acceptable for this migration, so that neither its expiry nor a step of the clock
  // strands the guest.
  // That certificate's key stays acceptable too if no trusted authority vouches for it any more, so
  // that a rotation which one host has missed does not strand the guest either.
  Result<> check_peer(std::string_view key, const Validity& validity, Duration today) const;
  // Call this only once the peer has passed every other check. Otherwise a third host could move
  // the trusted date.
  void trust_peer(std::string_view key, const Validity& validity, Duration today);
};

enum class SourcePhase : uint32_t {
  kNone,
  kOffered,    // the guest is still ours
  kCommitted,  // only a refusal gives it back
  kCompleted,
  kAborted,
  kKept,  // lost; the image stays for an operator
};

struct SourceRecord : Record {
  std::atomic<SourcePhase> phase;
  StoredBytes<wire::kLockBytes> lock;  // from the receiver's first hello
  // Whether the latest order allowed the handover. Only the Host uses this.
  uint32_t handover_allowed;
  // One more than earlier_stops() in milliseconds, or zero before its first call. It took the
  // padding at the end, so that the block's format did not change.
  uint32_t earlier_stops_mark;

  // For how long the guest had been stopped before this migration, given all its stops so far.
  Duration earlier_stops(Duration finished_stops);
};

enum class DestinationPhase : uint32_t {
  kNone,
  kPrepared,
  kStarted,
  kFinished,  // every page is held, and the source may not know
  kRefused,   // it will never start, and the source may not know
  kCompleted,
  kAborted,
  kLost,
};

struct DestinationRecord : Record {
  std::atomic<DestinationPhase> phase;
  StoredBytes<kMaxReasonBytes> reason;  // why it was refused or lost
  // Shown to nobody before kFinished, and erased once the source has said that its image is gone.
  StoredBytes<wire::kProofBytes> secret;
  // The source commits only after we have acted on its Proceed.
  uint32_t may_be_committed : 31;
  // Every page is held since the commit, and the guest's state is in the control block.
  uint32_t arrived_whole : 1;
  std::atomic<uint32_t> seen_running;  // the source may not free its image before this
  uint32_t bandwidth_mbit;             // the operator's cap, which starts as the spec's
  // Set when a controller says that the source is dead, after the guest was started or refused. The
  // controller may be wrong, so everything is kept in case the source returns.
  std::atomic<uint32_t> orphaned;
  // Of `reason`. It took the padding at the end, so that the block's format did not change.
  int32_t cause;

  wire::Reason why() const;
  void set_why(const wire::Reason& why);

  // The earlier proofs, and this migration's own once it has finished, concatenated. Empty
  // while kPrepared, when the source's copy of the guest still reports the earlier ones.
  // Thread-safe.
  std::string proofs() const;
  // In `seen_running`: the move ended before the guest's files were on this host's disk. Its proof
  // would let the source erase its own, so only a later host that has them may show that.
  static constexpr uint32_t kWithholdsProof = 2;
};

}  // namespace ferry::migration
