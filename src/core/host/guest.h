#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/result.h"
#include "core/host/migration.h"
#include "core/host/seating.h"
#include "core/migration/record.h"

namespace ferry::host {

// One copy of a VM on this host: its image, its control block and its process. All three survive an
// agent's restart, and the first two survive the process. The Host decides what happens to it; a
// subclass carries that out.
//
// The control block records who owns the VM. The stage records how far this agent has got in taking
// charge of the guest:
//
//     kNew ──▶ kFound ──────────┬───────┬──▶ kAttached ◀──▶ kVerifying
//       │                       ▼       │
//       └────▶ kAdmitted ──▶ kLaunched ─┘        ▲
//                                                └───────▶ kKept     and from any of them, kGone
class Guest {
 public:
  using Key = std::pair<VmId, Generation>;
  using OnVerified = std::function<void(wire::Outcome::Result, std::string reason)>;

  enum class Stage {
    kNew,       // not yet registered with the Host
    kFound,     // left by an earlier agent; has not handed back its control block yet
    kAdmitted,  // promised room, which may not be free yet; has no process
    kLaunched,  // started, and has never answered any agent
    kAttached,
    kVerifying,
    kKept,  // committed to a destination that was declared dead; the image is kept in case it isn't
    kGone,
  };

  virtual ~Guest() = default;

  const wire::VmSpec& spec() const { return spec_; }
  Generation generation() const { return generation_; }
  Key key() const { return {VmId(spec_.vm()), generation_}; }
  const std::string& arrived_by() const { return arrived_by_; }
  Stage stage() const { return stage_; }
  bool is_ours() const { return stage_ != Stage::kNew && stage_ != Stage::kGone; }
  // True if the guest has all of its pages, and is neither migrating away nor being verified.
  bool is_at_rest() const;
  wire::GuestReport::State state() const;
  wire::GuestReport report() const;

  // True if its source has committed, so that all that matters of it is its image. It reads
  // the control block.
  bool is_handed_over() const;
  // True if it has never started here, and its source may need to hear so before it can run the
  // guest again. It reads the control block.
  bool may_owe_refusal() const;
  // Only those two kinds of guest are kept once their process has ended.
  bool has_process() const { return !cause_of_exit_; }
  const std::string& cause_of_exit() const { return *cause_of_exit_; }
  void outlive_process(std::string cause) { cause_of_exit_ = std::move(cause); }

  // What it will run once it is launched. A real VM's XML; or a model's JSON, unless it arrives by
  // migration.
  const std::string& workload() const { return workload_; }
  void set_workload(std::string workload) { workload_ = std::move(workload); }
  // It enrols a domain that runs on this host, and needs only the memory which that will give up.
  bool inherits_memory() const { return inherits_memory_; }
  void inherit_memory() { inherits_memory_ = true; }
  const Seating& seating() const { return seating_; }
  void set_seating(Seating seating) { seating_ = std::move(seating); }
  // Its operator may have changed them since its launch.
  wire::Pins pins() const;
  void share_cpus();

  // Set while a deletion waits for its hypervisor to close its disks.
  const std::optional<Time>& delete_by() const { return delete_by_; }
  void set_delete_by(std::optional<Time> time) { delete_by_ = time; }

  // Moves to the next stage. The move must follow an arrow in the diagram above.
  void enter(Stage next);

  // The guest's active migrations. Both can be set: the next move may begin before the last one's
  // outcome has been taken.
  const MigrationPtr& inbound() const { return inbound_; }
  const MigrationPtr& outbound() const { return outbound_; }
  // Each starts or resumes the migration that the control block records, in whatever phase it is.
  const MigrationPtr& begin_inbound();
  const MigrationPtr& begin_outbound();
  // Returns false if the migration does not belong to this guest.
  bool end_migration(const MigrationPtr& migration);

  // The tombstone is the outcome that an agent reports if it finds the guest's process gone.
  const wire::Outcome& tombstone() const { return tombstone_; }
  void inherit_tombstone(wire::Outcome tombstone) { tombstone_ = std::move(tombstone); }
  void replace_tombstone(wire::Outcome tombstone);

  // The Supervisor's view of the guest. An adopted guest has no Supervisor until it answers, and is
  // reported as unresponsive if that takes too long.
  wire::GuestCondition condition() const;
  void tick();
  // Stores the condition and returns the previous one, so that the Host can log changes.
  std::optional<wire::GuestCondition> exchange_condition(const wire::GuestCondition& condition) {
    return std::exchange(last_condition_, condition);
  }

  // The subclass implements the rest.

  // The two records in the control block. Don't call these in kFound: the guest holds the block,
  // and has not handed it back yet.
  virtual migration::DestinationRecord& inbound_record() const = 0;
  virtual migration::SourceRecord& outbound_record() const = 0;
  // Forgets which pages an earlier destination was given provisional copies of.
  virtual void clear_copied() = 0;
  // False if the guest has destroyed its own memory.
  virtual bool image_is_intact() const { return true; }
  // See SourceMemory::has_run().
  virtual bool has_run_mark() const { return false; }

  // In kFound, once the process has ended: opens the image and the control block without it, so
  // that the records can be read. False if they are gone. The dirty bits always are.
  virtual bool open_image() { return false; }

  // Sets real memory aside for the image, which takes it from its launch on.
  virtual Result<> promise_memory() { return {}; }
  // False while launch() would have to wait for a disk.
  virtual bool can_launch_at_once() { return true; }
  // Starts the guest's process; its exit leads to Host::on_exit().
  virtual Result<> launch() = 0;
  // Connects to the process, which leads to Host::on_attached() or Host::on_unreachable(). Once
  // attached, a Supervisor keeps the process doing what the control block says.
  virtual void attach() = 0;
  // Starts a check of the guest's memory. `on_verified` is called later with the result.
  virtual Result<> verify(OnVerified on_verified) = 0;
  virtual void kill() = 0;
  // Asks its process to leave its VM to libvirt. Once that says that it has, let_go() ends the
  // process and spares the VM.
  virtual void ask_to_release() {}
  virtual void let_go() {}
  // Asks its hypervisor to close its disks and end. False if there is none that could.
  virtual bool ask_to_end() { return false; }
  virtual bool has_hypervisor() const { return false; }
  // Removes the guest's files, so that no later agent adopts it, and begins to free its memory.
  virtual void erase() = 0;
  // Tells the inbound migration that the guest has attached, and can now be sent requests.
  virtual void introduce_to(Migration& inbound) = 0;

 protected:
  Guest(wire::VmSpec spec, Generation generation)
      : spec_(std::move(spec)), generation_(generation) {}

  [[nodiscard]] virtual bool save_tombstone(const wire::Outcome& tombstone) = 0;
  virtual void erase_tombstone() = 0;
  // For the next agent, which may find that the other sharers have left.
  virtual void save_sharing() {}
  // These forward to the Supervisor's tick() and condition(). Called only after attaching.
  virtual void supervise() = 0;
  virtual wire::GuestCondition supervised_condition() const = 0;
  virtual MigrationPtr make_outbound() = 0;
  virtual MigrationPtr make_inbound() = 0;

 private:
  const wire::VmSpec spec_;
  const Generation generation_;
  Stage stage_ = Stage::kNew;
  bool inherits_memory_ = false;
  uint32_t ticks_unheard_ = 0;  // since it was found, until it answers
  std::string arrived_by_;      // the migration that made this copy, if one did
  std::string workload_;
  Seating seating_;
  std::optional<std::string> cause_of_exit_;
  std::optional<Time> delete_by_;
  wire::Outcome tombstone_;
  std::optional<wire::GuestCondition> last_condition_;
  MigrationPtr inbound_;
  MigrationPtr outbound_;
};

using GuestPtr = std::shared_ptr<Guest>;

}  // namespace ferry::host
