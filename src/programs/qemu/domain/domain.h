#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"
#include "programs/guest/record.h"
#include "programs/qemu/checks/host_cpu.h"
#include "programs/qemu/checks/source_facts.h"
#include "programs/qemu/disks/arrival_flush.h"
#include "programs/qemu/disks/disk_watch.h"
#include "programs/qemu/domain/arrival_job.h"
#include "programs/qemu/domain/change_guard.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/host_settings.h"
#include "programs/qemu/links/libvirt.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

constexpr const char* kDropped = "libvirt has dropped it from its list: restart libvirtd";
constexpr const char* kChangedSinceOffer = "the domain has changed since the move was offered";

// One copy of a real VM, as libvirt sees it. The two hosts' libvirts never meet: on the destination
// a domain migrates in, sleeps and later wakes, and on the source a sleeping domain ends.
//
// libvirt's folder has its definition only while the VM is this copy's to run. Before and after
// that, libvirt forgets the domain when its QEMU ends, however that comes about.
//
// libvirtd may be down or hung, so a thread of its own makes the calls, and repeats those that
// fail. Only a release ends that thread, so the object must last as long as the process.
class Domain {
 public:
  static constexpr Duration kPatience = 4s;  // an agent gives a Describe five, and a Stop nine

  // A definition is saved in `definitions` before libvirt is told to forget it. `folder` is the
  // guest's.
  Domain(HostSettings host, guest::Identity identity, std::filesystem::path definitions,
         std::filesystem::path folder);

  // Fails, with every reason, unless this host may run that domain, and can.
  Result<> check(const Description& description);
  // Before that, for a destination. If the VM has local disks, this waits until they have come,
  // which may take hours. So it first fails for whatever it can tell without them.
  Result<> await_local_files(const Description& description);
  // Has libvirt start QEMU. Returns once it has, which needs Process::equip() meanwhile. For a new
  // VM the library in QEMU must fake the `cont` of that start. A destination's has none.
  Result<> start(const Description& description);
  // Whether libvirt has given that QEMU one. Fails if the VM would lose its source's.
  Result<> note_lock_manager(bool has_one);
  bool has_lock_manager() const { return has_lock_manager_; }
  // Whether libvirt's resume of a destination's copy would take what the source still uses.
  bool claims_at_load() const { return has_lock_manager_ || has_macvtap_ || has_bridge_entry_; }
  // Whether that resume tells a bridge where the VM is, which fails if the bridge knows already.
  bool has_bridge_entry() const { return has_bridge_entry_; }
  // For a destination, from start() on. keep() ends it.
  ArrivalJob& arrival() { return arrival_; }
  ArrivalFlush& flush() { return flush_; }
  // One of version 0.3 keeps them until its copy ends.
  bool source_releases_leases() const { return !offered_outside_.empty(); }
  // Starts the thread. Call it after start(), or instead if somebody else is to start the domain.
  void begin_watching();
  // Before that, for a VM that has outlived its last ferry-qemu and is ours: undoes that one's
  // handover, in which the domain had this description.
  void follow_ended_process(const std::string& description);
  // For an enrolment, until its domain has come under Ferry.
  void set_awaited(bool awaited) { awaited_ = awaited; }

  // The rest is for one thread at a time, and never waits more than a few seconds.

  // Asks libvirt afresh. Fails if the VM can't move now.
  Result<Description> describe();
  // The same, and marks its disks for the destination.
  Result<Description> offer(pid_t qemu, const OpenedFiles& opened);
  // Has libvirt refuse to define the domain, until keep(). Fails unless it is as it was offered.
  Result<Description> give_up();
  // The same, and has libvirt hold back every other change too, so it shows all that were
  // confirmed. It also takes the definition out of libvirt's folder.
  Result<Description> lock();
  Result<> await_state(virDomainState state) const;
  Result<> suspend() const;
  Result<> resume_paused() const;
  // Has libvirt do its part of a resume, for a domain that it takes for running once `wake` has
  // been called. Only its `cont` shows that it has. Returns the reason, in case that did not come.
  std::string resume(const std::function<void()>& wake) const;
  // Has libvirt ask QEMU something, which is a job until QEMU answers. Does not wait.
  void begin_query() const;
  // Has the domain defined here soon, unless it was transient to begin with.
  void keep();
  // The same for a VM that has ended here, but waits a few seconds for it if need be.
  void leave_defined();
  // See release.h. The thread then ends. This waits if libvirtd begins to hang meanwhile.
  Result<> release();
  // Looks the domain up, on any thread. That waits for as long as libvirtd hangs.
  std::function<Result<libvirt::Handle>()> finder() const;
  // Whether libvirt says that it has no such domain. That waits likewise.
  bool is_absent() const;
  // Why the VM could not move when the thread last looked, or nothing. Thread-safe.
  std::string obstacles() const;
  // It is ours, and libvirt has all of it, so nothing would end with this process. Thread-safe.
  bool is_settled() const;
  // Adds what it needed of a host when the thread last looked. Thread-safe.
  void tell_needs(wire::GuestStatus& status) const;
  const HostSettings& host() const { return host_; }
  const std::filesystem::path& folder() const { return folder_; }
  // Those that it had when the thread last looked. Thread-safe.
  wire::LocalDisks local_files() const;
  DiskWatch& disk_watch() { return disk_watch_; }
  // Of the description when the thread last found the VM fit to move. Thread-safe.
  uint64_t latest_digest() const { return latest_digest_; }
  // Whether the thread's last look found it `pmsuspended` while it was ours. Says so only once.
  bool take_seen_asleep() { return seen_asleep_.exchange(false); }
  // From now until a look finds that libvirt has the domain as running, and has no job for it.
  // Both are thread-safe.
  void await_idle_run() { idle_run_asked_at_ = now(); }
  bool awaits_idle_run() const { return idle_run_seen_at_.load() < idle_run_asked_at_.load(); }
  // While it is awaited: when the last look began that found it active, and libvirt doing nothing
  // with it. Thread-safe.
  Time seen_at_rest() const { return seen_at_rest_; }
  // Whether the thread last saw it run on this host under a QEMU that is not Ferry's. Thread-safe.
  bool runs_outside_ferry() const { return runs_outside_ferry_; }

  // Those of an arriving VM of which this host's cache may have old pages.
  const std::vector<std::string>& files_to_forget() const { return files_to_forget_; }
  // Of the description that was last checked or given out.
  uint64_t offered_digest() const { return offered_digest_; }
  Result<> check_tracking() const;
  // What check() or offer() last found.
  const Disks& disks() const { return disks_; }
  // For a destination: those of the offer that was checked.
  const SourceFacts& source_facts() const { return source_facts_; }
  // For a destination: whether its bridges are still the same.
  Result<> check_bridges() const;
  bool allows_file(const std::string& path) const;

 private:
  static constexpr const char* kHasJob = "libvirt is saving, dumping or migrating it";

  Result<Description> describe_for_handover(bool is_locked);
  std::vector<std::string> find_strangers(const Description& description) const;
  bool was_offered_with(const char* flag) const;
  void watch();
  Result<> end_arrival();
  Result<Description> look(bool ours, bool is_locked);

  // domain_definition.cc
  Result<> make_way(const libvirt::Connection& connection, const Description& description) const;
  Result<> replace(const libvirt::Handle& old, const std::string& uuid) const;
  Result<std::string> settle_definition(const libvirt::Handle& domain, bool ours);
  Result<> define_beside_commands(const libvirt::Handle& domain);
  Result<> follow_disks(const libvirt::Handle& domain);
  Result<> add_late_disks(const libvirt::Handle& domain);
  Result<> define(virConnect* connection);
  Result<> restore_autostart(const libvirt::Handle& domain);
  Result<std::string> settle_checkpoints(const libvirt::Handle& domain, bool ours);
  void act_as_forgotten();
  Result<> prepare_for_early_end(const libvirt::Handle& copy, const std::string& xml,
                                 const Fd& turn);
  std::filesystem::path file_for(const std::string& xml, std::string_view suffix) const;
  Result<> save(const std::string& definition, bool autostart, std::string_view suffix) const;
  void save_definition(const std::string& definition) const;
  Result<> undefine(const libvirt::Handle& domain, const std::string& definition) const;
  Result<> set_aside(const libvirt::Handle& domain, const std::string& definition,
                     const std::string& live);
  void owe_what_was_set_aside();

  const HostSettings host_;
  const guest::Identity identity_;
  const std::filesystem::path definitions_;
  const std::filesystem::path folder_;
  mutable std::future<void> saving_;  // the last save_definition()
  std::string offered_outside_;       // as in Description
  bool has_macvtap_ = false;
  bool has_bridge_entry_ = false;
  std::atomic<bool> has_lock_manager_ = false;
  std::atomic<bool> has_ended_ = false;
  bool kvm_ = false;
  uint64_t offered_digest_ = 0;
  uint64_t offered_hosts_part_ = 0;  // its digest, on a source
  std::atomic<uint64_t> latest_digest_ = 0;
  std::atomic<bool> seen_asleep_ = false;
  std::atomic<bool> awaited_ = false;
  std::atomic<Time> seen_at_rest_ = Time::min();
  std::atomic<Time> idle_run_asked_at_ = Time::min();
  std::atomic<Time> idle_run_seen_at_ = Time::min();
  std::atomic<bool> runs_outside_ferry_ = false;
  Disks disks_;
  wire::LocalDisks arrived_files_;            // on a destination
  std::vector<std::string> files_to_forget_;  // likewise
  DiskWatch disk_watch_;
  SourceFacts source_facts_;
  std::map<std::string, unsigned> bridges_;  // the index of each
  std::string undefined_;  // the domain's definition, while libvirt lacks it. The thread's own
  std::optional<HostCpu> host_cpu_;    // as at the first look, if the VM has that. Likewise
  std::string live_at_definition_;     // the live XML that goes with that definition. Likewise
  bool may_lack_disks_ = false;        // the definition that we have just given. Likewise
  bool was_ours_ = false;              // likewise
  bool has_taken_definition_ = false;  // for a handover, and has yet to put it back. Likewise
  bool owes_autostart_ = false;        // libvirt forgets that with the definition. Likewise
  std::string owed_checkpoints_;       // that came with the VM, until libvirt has them. Likewise
  // What libvirt had at the last handover, until it is seen to have that still. Likewise.
  struct Aside {
    std::string definition;
    std::string live;
    bool autostart;
  };
  std::optional<Aside> aside_;
  std::string tpm_;         // as for ChangeGuard. Likewise
  Keeper arrivals_keeper_;  // until libvirt has the definition. Likewise
  ChangeGuard guard_;       // likewise
  ArrivalJob arrival_;      // the thread only ends it
  ArrivalFlush flush_;

  Mutex looking_;  // held for each look, and taken before `mutex_`
  bool is_released_ FERRY_GUARDED_BY(looking_) = false;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  bool ours_ FERRY_GUARDED_BY(mutex_) = false;
  bool may_owe_definition_ FERRY_GUARDED_BY(mutex_) = true;  // to libvirt
  bool is_locked_ FERRY_GUARDED_BY(mutex_) = false;
  uint64_t asked_ FERRY_GUARDED_BY(mutex_) = 0;
  uint64_t answered_ FERRY_GUARDED_BY(mutex_) = 0;
  Result<Description> answer_ FERRY_GUARDED_BY(mutex_);
  std::string obstacles_ FERRY_GUARDED_BY(mutex_);
  wire::GuestStatus needs_ FERRY_GUARDED_BY(mutex_);

  std::string unpinned_;     // the definition, as last seen without a pin. The thread's own
  bool was_pinned_ = false;  // since then. Likewise
};

}  // namespace ferry::qemu
