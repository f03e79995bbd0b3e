#pragma once

#include "io/memory/page_log.h"
#include "programs/qemu/disks/disk_covers.h"
#include "programs/qemu/writes/write_log.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

// Keeps a VM's dirty bits by QEMU's log, by the rules of `sweeps` in guest.proto.
//
// Until a Track protects pages, every page counts as written, and the agent goes by digests. So
// QEMU's log runs only at the end of a move. A log that breaks is replaced by another, whose first
// pass lists every page.
//
// Promise 2: bits are set only while a Track or a Stop is obeyed, so never between the agent's
// comparison of a page and its clearing of that bit. A Stop with no finished log sets them all.
class Tracking {
 public:
  // How finish() begins its reason. QEMU can't save a VM twice without running it, so the driver
  // must then run it, and stop it afresh.
  static constexpr const char* kLogFailed = "its last writes are unknown: ";

  // Keeps QEMU's own MigrationSettings while a log has others. Both steps may be repeated, and need
  // a QEMU that is not migrating.
  class Loan {
   public:
    virtual ~Loan() = default;
    virtual bool is_out() const = 0;
    virtual Result<> take_out() = 0;
    virtual Result<> repay() = 0;
  };

  // What libvirt shows. The question fails while libvirt has a job for the domain.
  struct IdleDomain {
    std::string xml;
    bool is_asleep = false;
    bool is_paused_for_no_reason = false;
  };
  using AskLibvirt = std::function<Result<IdleDomain>()>;

  // The driver's, and they must outlive this.
  struct Parts {
    Qmp& monitor;
    const LogKind& kind;
    Loan& loan;
    DiskCovers& covers;
    AskLibvirt ask_libvirt;
    std::function<Result<>()> resume;  // a VM that libvirt has as paused
    int page_log_fd;
    uint64_t pages;
  };

  // What each new log needs of its driver.
  struct Source {
    std::function<Result<>()> check_fit;  // the VM runs and could move, and its storage answers
    std::function<Result<BlockPlaces>()> find_places;
    KeepsBlock keeps;
  };

  explicit Tracking(Parts parts);

  Result<> obey(const wire::GuestCommand::Track& command, const Source& source);
  void turn_off();
  bool is_on() const { return page_log_.has_value(); }
  // An agent that asks for an offer begins again with digests.
  void begin_move();
  void tell(wire::GuestStatus& status) const;

  // The steps of a Stop. The first says whether there is a log to stop the VM by. If finish()
  // fails, that log is gone.
  bool hurry();
  Result<WriteLog::Ending> finish();
  void collect_writes() { collect({0, pages_}); }

  void end_log();
  // Whether QEMU may have given the disks up at the end of a log.
  bool may_lack_disks();

  // Both are for a VM that is in no handover. tidy() leaves QEMU as it was before its last log, and
  // is due again if it fails.
  bool is_tidying_due() const;
  Result<> tidy();
  // The same for a handover in which QEMU reads none of libvirt's commands, so that the disks need
  // no covers. A log that still runs keeps its settings.
  Result<> tidy_in_handover();

 private:
  std::string why_no_log() const;
  void count_failure(const std::string& why);
  void collect(migration::PageRange range);
  Result<bool> catch_up(const Source& source);
  Result<> start_log(const Source& source);
  Result<> await_idle_domain();
  Result<> take_disks_back();

  Qmp& monitor_;
  const LogKind& kind_;
  Loan& loan_;
  DiskCovers& covers_;
  const AskLibvirt ask_libvirt_;
  const std::function<Result<>()> resume_;
  const int page_log_fd_;
  const uint64_t pages_;

  std::optional<memory::PageLog> page_log_;  // while the agent wants the bits kept
  bool has_protected_ = false;               // a Track of this move has asked for that
  std::unique_ptr<WriteLog> log_;
  bool is_finished_ = false;  // that log. QEMU may be frozen by now, and must be asked nothing
  bool is_behind_ = false;    // the latest Track has to be repeated
  std::optional<Time> hindered_since_;  // since then, each Track has found no working log
  Time tidy_at_;

  // Of the logs that failed through no act of the VM's owner, each soon after the one before.
  struct {
    uint32_t count = 0;
    Time forgotten_at;
    std::string latest;
  } failures_;
};

}  // namespace ferry::qemu
