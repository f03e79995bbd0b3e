#include "programs/qemu/handover/participants.h"

#include <fcntl.h>

#include <algorithm>

#include "io/memory/control_block.h"
#include "programs/guest/server.h"
#include "programs/qemu/disks/bitmap_copies.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/disks/host_cache.h"

namespace ferry::qemu {
namespace {

class OfDriver : public Participant {
 public:
  explicit OfDriver(DriversParts parts) : parts_(std::move(parts)) {}

 protected:
  const DriversParts& parts() const { return parts_; }
  Domain& domain() const { return parts_.domain; }
  Qmp& monitor() const { return parts_.monitor; }

 private:
  const DriversParts parts_;
};

Result<> take(Result<Description> found, Description& description) {
  if (!found) return fail(found.error());
  description = std::move(*found);
  return {};
}

// libvirt has it on at most one host, and the VM arrives only as it was offered.
class Definition final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  Result<> offer(Offer step, Description& description) override {
    if (step != Offer::kDescribe) return {};
    return take(domain().offer(parts().qemu(), parts().opened), description);
  }
  Result<> stop(Stop step, Description& description) override {
    return step == Stop::kGiveUp ? take(domain().give_up(), description) : Result<>();
  }
  Result<> undo(Undo step) override {
    if (step == Undo::kKeep) domain().keep();
    return {};
  }
  Result<> finish(Finish step, const Trailer& trailer) override {
    if (step == Finish::kCompare && trailer.domain_digest() != domain().offered_digest()) {
      return fail(kChangedSinceOffer);
    }
    return step == Finish::kLoad ? domain().check_bridges() : Result<>();
  }
  void pack(Trailer& trailer) const override {
    trailer.set_domain_digest(domain().offered_digest());
  }
};

// They travel in the VM's state, and each host may have its own file for them.
class UefiVariables final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  // QEMU flushes that file once it has stopped the VM, and waits for as long as its disk hangs. So
  // we try it first. Only a hang fails: after an error QEMU runs the VM again.
  Result<> stop(Stop step, Description& description) override {
    if (step != Stop::kGiveUp) return {};
    const std::vector<std::string> files = uefi_variables_of(description.live);
    if (files.empty()) return {};
    const auto flushed = libvirt::in_background([path = files.front()] {
      const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (file) ::fdatasync(file.get());
    });
    if (flushed.wait_for(Domain::kPatience) == std::future_status::ready) return {};
    return fail("the disk of its UEFI variables does not answer");
  }
  // QEMU writes them as the VM first runs. This flush takes the TPM's state with it.
  Result<> finish(Finish step, const Trailer& /*trailer*/) override {
    if (step == Finish::kRunning) domain().flush().begin(parts().check_flash);
    return {};
  }
};

// Its state travels with the VM's, and the destination's swtpm must be seen to write it.
class Tpm final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  Result<> finish(Finish step, const Trailer& /*trailer*/) override {
    if (step == Finish::kPrepare) return domain().flush().note_tpm_file(parts().qemu());
    return step == Finish::kLoaded ? domain().flush().check_tpm_file() : Result<>();
  }
};

// Both hosts open the same files, and only one QEMU at a time may write them. QEMU opens each again
// by its path whenever it gives it up or takes it over. To QEMU, a local disk's copy is such a
// file.
class SharedDisks final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  Result<> offer(Offer step, Description& /*description*/) override {
    if (step == Offer::kLook) return drives::check_storage_answers(parts().opened);
    return step == Offer::kRemember ? remember() : Result<>();
  }

  Result<> stop(Stop step, Description& /*description*/) override {
    if (step == Stop::kLock) return domain().disks().check_paths();
    if (step != Stop::kCompare) return {};
    if (Result<> same = check_nodes(); !same) return same;
    return drives::sizes(monitor()) == sizes_ ? Result<>() : fail(parts().if_resized);
  }

  Result<> undo(Undo step) override {
    if (step == Undo::kThaw) return domain().disks().check_paths();
    if (step != Undo::kRun) return {};
    const std::optional<std::string> xml = parts().xml_while_without_disks();
    return xml ? drives::check_fit_to_take_back(monitor(), *xml) : Result<>();
  }

  Result<> finish(Finish step, const Trailer& trailer) override {
    if (step == Finish::kPrepare) return remember();
    if (step == Finish::kCompare) {
      return std::ranges::equal(trailer.disk_sizes(), sizes_) ? check_nodes()
                                                              : fail(kResizedSinceOffer);
    }
    if (step == Finish::kLoad) return check_free();
    return step == Finish::kLoaded ? check_taken_over() : Result<>();
  }

  void pack(Trailer& trailer) const override {
    trailer.mutable_disk_sizes()->Assign(sizes_.begin(), sizes_.end());
  }

 private:
  Result<> remember() {
    sizes_ = drives::sizes(monitor());
    Result<std::vector<std::string>> nodes = drives::top_nodes(monitor());
    if (!nodes) return fail(parts().explain(nodes.error()));
    nodes_ = std::move(*nodes);
    return {};
  }

  Result<> check_nodes() const {
    const Result<std::vector<std::string>> nodes = drives::top_nodes(monitor());
    if (!nodes) return fail(parts().explain(nodes.error()));
    return *nodes == nodes_ ? Result<>() : fail(kChangedSinceOffer);
  }

  Result<> check_free() const {
    const std::string disk = domain().disks().find_locked(true);
    return disk.empty() ? Result<>() : fail(disk + " is being written by another VM");
  }

  // QEMU only logs a lock that it can't get.
  Result<> check_taken_over() const {
    if (Result<> same = domain().disks().check_paths(); !same) return same;
    const std::string disk = domain().disks().find_locked(false);
    return disk.empty() ? Result<>() : fail("QEMU can't take over " + disk);
  }

  // At the last offer, or at an incoming QEMU's start.
  std::vector<int64_t> sizes_;
  std::vector<std::string> nodes_;
};

// QEMU flushes it while the VM is stopped, so little may be left in it by then.
class HostCache final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  Result<> offer(Offer step, Description& description) override {
    if (step == Offer::kRemember) files_ = cached_files_of(description.live);
    return {};
  }

  void tend() override {
    if (files_.empty()) return;
    const auto phase = memory::ControlBlock::read_source_phase(guest::kControlBlockFd);
    if (phase == migration::SourcePhase::kOffered && await_flush(now())) begin_flush();
  }

  // A flush says nothing of what was written after it began, so the last must be a short one.
  Result<> stop(Stop step, Description& /*description*/) override {
    if (step != Stop::kCompare || files_.empty()) return {};
    const Time give_up_at = now() + kTimeToDrain;
    bool has_ended = await_flush(give_up_at);
    for (bool was_short = false; has_ended && !was_short && flushed_;) {
      const Time began = now();
      begin_flush();
      has_ended = await_flush(give_up_at);
      was_short = now() - began < kShortFlush;
    }
    return has_ended ? std::exchange(flushed_, {}) : fail(kStillDirty);
  }

  Result<> finish(Finish step, const Trailer& /*trailer*/) override {
    if (step == Finish::kLoaded && !domain().files_to_forget().empty()) {
      libvirt::in_background([files = domain().files_to_forget()] { drop_host_cache(files); });
    }
    return {};
  }

 private:
  static constexpr Duration kTimeToDrain = 2s;  // of the nine that an agent gives a Stop
  static constexpr Duration kShortFlush = 500ms;
  static constexpr const char* kStillDirty = "its host's cache has yet to be written to its disks";

  void begin_flush() {
    flush_ = libvirt::in_background([files = files_] { return flush_host_cache(files); });
  }

  // False if one is still under way by then.
  bool await_flush(Time deadline) {
    if (!flush_.valid()) return true;
    if (flush_.wait_until(deadline) != std::future_status::ready) return false;
    if (Result<> outcome = flush_.get(); !outcome) flushed_ = std::move(outcome);
    return true;
  }

  std::vector<std::string> files_;  // as at the last offer
  std::future<Result<>> flush_;
  // Some storage tells only one caller of a lost write, so a failure is kept until a stop has it.
  Result<> flushed_;
};

// Those of the disks' backups, which a destination that is ended would spoil.
class Bitmaps final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  Result<> stop(Stop step, Description& /*description*/) override {
    return step == Stop::kSave ? copies_.make(monitor()) : Result<>();
  }
  Result<> undo(Undo step) override {
    if (step == Undo::kDisksBack) copies_.restore(monitor());
    return {};
  }
  void tend() override { copies_.finish_restoring(monitor()); }

 private:
  BitmapCopies copies_{/*may_exist=*/parts().inherits_handover};
};

// The agents copy them. The destination's has all of them, synced, before the Load.
class LocalDisks final : public OfDriver {
 public:
  using OfDriver::OfDriver;

  Result<> stop(Stop step, Description& /*description*/) override {
    if (step == Stop::kCompare) return parts().rounds.check_before_stop();
    return step == Stop::kHold ? parts().rounds.find_last_writes() : Result<>();
  }
};

}  // namespace

Participants list_participants(const DriversParts& parts) {
  Participants all;
  all.push_back(std::make_unique<Definition>(parts));
  all.push_back(std::make_unique<UefiVariables>(parts));
  all.push_back(std::make_unique<Tpm>(parts));
  all.push_back(std::make_unique<SharedDisks>(parts));
  all.push_back(std::make_unique<HostCache>(parts));
  all.push_back(std::make_unique<Bitmaps>(parts));
  all.push_back(std::make_unique<LocalDisks>(parts));
  return all;
}

}  // namespace ferry::qemu
