// A Domain's definition: what may make way for it, and when libvirt gets it and loses it.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/files.h"
#include "programs/qemu/domain/autostart_watch.h"
#include "programs/qemu/domain/checkpoints.h"
#include "programs/qemu/domain/domain.h"
#include "programs/qemu/domain/leftovers.h"

namespace ferry::qemu {
namespace {

constexpr Duration kLongestShortJob = 1s;
constexpr Duration kTimeToSaveOffer = 15s;
// In the guest's folder, from a define until autostart is on. Only this tells the next process of
// an enrolled VM that nobody has turned it off.
constexpr const char* kOwesAutostart = "owes-autostart";
constexpr const char* kTakesSnapshot = "libvirt is taking a snapshot of it";

bool goes_on(bool (*is_so)(const libvirt::Handle&), const libvirt::Handle& domain) {
  for (const Time give_up_at = now() + kLongestShortJob; is_so(domain);) {
    if (now() > give_up_at) return true;
    std::this_thread::sleep_for(2ms);
  }
  return false;
}

bool is_taking_snapshot(const libvirt::Handle& domain) {
  return libvirt::job_operation(domain) == VIR_DOMAIN_JOB_OPERATION_SNAPSHOT;
}

// libvirt names that file after the domain, and a domain that is renamed keeps its file.
Result<> check_variables_are_its_own(virConnect* connection, const Description& description) {
  const std::vector<std::string> files = uefi_variables_of(description.text());
  if (files.empty()) return {};
  const Result<std::vector<libvirt::Handle>> domains = libvirt::list(connection);
  if (!domains) return fail(domains.error());
  for (const libvirt::Handle& domain : *domains) {
    const std::string name = ::virDomainGetName(domain.get());
    for (const auto& xml : {libvirt::live_xml(domain), libvirt::defined_xml(domain)}) {
      if (!xml) {
        if (libvirt::is_absent(libvirt::look_up(connection, name))) break;
        return fail(xml.error());
      }
      const auto shared = std::ranges::find_first_of(files, uefi_variables_of(*xml));
      if (shared == files.end() || uuid_of(*xml) == uuid_of(description.live)) continue;
      return fail(
          fmt::format("{} has the UEFI variables of this host's domain '{}'", *shared, name));
    }
  }
  return {};
}

}  // namespace

Result<> Domain::make_way(const libvirt::Connection& connection,
                          const Description& description) const {
  for (const Time give_up_at = now() + kPatience;; std::this_thread::sleep_for(50ms)) {
    const bool was_leaving = guard_.is_aside();
    const libvirt::Lookup found = libvirt::look_up(connection.get(), identity_.vm.value);
    if (!found) return fail(found.error());
    if (!*found) break;
    // libvirt may have yet to notice that an earlier copy has ended, or its keeper to clear it
    // away.
    const bool is_off = ::virDomainIsActive((*found)->get()) == 0;
    if (is_off && guard_.finish_departure(**found)) break;
    Result<> replaced = is_off ? replace(**found, uuid_of(description.live))
                               : fail("this host already runs a domain of that name");
    if (replaced) break;
    if ((is_off && !was_leaving) || now() > give_up_at) return replaced;
  }
  const Result<> erased = finish_erasing_tpm(connection.get(), uuid_of(description.live));
  return erased ? check_variables_are_its_own(connection.get(), description) : erased;
}

// For a domain of our name that is off. Only an earlier definition of this very VM gives way.
Result<> Domain::replace(const libvirt::Handle& old, const std::string& uuid) const {
  const int has_save = ::virDomainHasManagedSaveImage(old.get(), 0);
  if (has_save < 0) return libvirt::check(has_save);
  // The domain's next start would restore that memory, over disks that have changed since.
  if (has_save > 0) {
    return fail("libvirt keeps a managed save of it here: see `virsh managedsave-remove`");
  }
  const Result<std::string> xml = libvirt::defined_xml(old);
  if (!xml) return fail(xml.error());
  if (uuid_of(*xml) != uuid) {
    return fail(fmt::format(
        "this host has another domain of that name, with the UUID {}: see `virsh undefine`",
        uuid_of(*xml)));
  }
  // A creation is a `virsh define`. But a VM that arrives must not gain its autostart or snapshots.
  const Result<> gone = identity_.incoming ? undefine(old, *xml) : Result<>();
  if (gone) return {};
  return fail("this host has an old definition of it, which can't be removed: " + gone.error());
}

// The source may forget the domain before this host's libvirt has it, since that may be down.
Result<> Domain::prepare_for_early_end(const libvirt::Handle& copy, const std::string& xml,
                                       const Fd& turn) {
  Leftovers left{.domain = identity_.vm.value,
                 .id = ::virDomainGetID(copy.get()),
                 .uuid = uuid_of(xml),
                 .has_tpm = !tpm_folder_of(xml).empty(),
                 .has_autostart = owes_autostart_,
                 .late_definition = file_for(xml, fmt::format("late-{}.xml", unix_time() / 1s))};
  if (!undefined_.empty()) {
    left.definition = file_for(undefined_, "offered.xml");
    auto saving = libvirt::in_background([this, xml = undefined_, autostart = owes_autostart_] {
      return save(xml, autostart, "offered.xml");
    });
    if (saving.wait_for(kTimeToSaveOffer) != std::future_status::ready) {
      return fail("can't save its definition: the disk of the data folder does not answer");
    }
    if (Result<> saved = saving.get(); !saved) return saved;
  }
  return left.entrust_to(arrivals_keeper_, turn, host_);
}

void Domain::follow_ended_process(const std::string& description) {
  guard_.lift_for_ended_process();
  owes_autostart_ = ::access((folder_ / kOwesAutostart).c_str(), F_OK) == 0;
  const Result<Description> last = Description::parse(description);
  if (!last || last->definition.empty()) return;
  offered_outside_ = last->outside;
  aside_ = {last->definition, last->live, was_offered_with("autostart")};
}

// Has libvirt hold the definition if the VM is ours, and not otherwise. Returns that definition. It
// always names ferry-emulator, which is what keeps `virsh start` from running a second copy.
Result<std::string> Domain::settle_definition(const libvirt::Handle& domain, bool ours) {
  was_ours_ |= ours;
  const int persistent = ::virDomainIsPersistent(domain.get());
  if (const Result<> known = libvirt::check(persistent); !known) return fail(known.error());
  if (persistent == 0) owe_what_was_set_aside();
  if (ours) aside_.reset();
  if (persistent != 0) {
    // The definition may change during the sync, so that comes before the look that counts.
    if (!ours) {
      if (const Result<std::string> early = libvirt::defined_xml(domain)) save_definition(*early);
    }
    if (may_lack_disks_) {
      if (const Result<> added = add_late_disks(domain); !added) return fail(added.error());
    }
    const Result<std::string> live = libvirt::live_xml(domain);
    if (!live) return live;
    const Result<std::string> defined = libvirt::defined_xml(domain);
    if (!defined) return defined;
    // An undefine would wait for the copy's job, like any other change.
    if (!was_ours_ && identity_.incoming) return defined;
    // A snapshot that met the pin has changed only libvirt's memory, so its file is written anew.
    const bool is_unwritten = ours && std::exchange(was_pinned_, false) &&
                              with_changed_disks(unpinned_, unpinned_, *defined) != unpinned_;
    if (ours) unpinned_ = *defined;
    if (ours && undefined_.empty() && is_under_ferry(*defined) && !is_unwritten) {
      const Result<> restored = restore_autostart(domain);
      return restored ? defined : fail(restored.error());
    }
    const bool gives_up = was_ours_ && !ours;
    if (gives_up && guard_.can_set_definition_aside()) return defined;
    std::optional<AutostartWatch> late_autostart;
    if (gives_up) {
      // An undefine would wait for a save, and then remove a domain that is off.
      if (libvirt::has_job(domain)) return fail(kHasJob);
      late_autostart.emplace(host_, identity_.vm.value);
      const Result<bool> autostart = libvirt::has_autostart(domain);
      if (!autostart) return fail(autostart.error());
      owes_autostart_ |= *autostart;
    }
    // One that has appeared since we took the last away is newer than that.
    if (undefined_.empty() || has_taken_definition_) {
      undefined_ = *defined;
      live_at_definition_ = *live;
    }
    const Result<> gone = ours ? Result<>() : undefine(domain, *defined);
    if (!gone) return fail(gone.error());
    owes_autostart_ |= late_autostart && late_autostart->was_turned_on();
    has_taken_definition_ = gives_up;
    virConnect* connection = ::virDomainGetConnect(domain.get());
    if (gives_up && libvirt::is_absent(libvirt::look_up(connection, identity_.vm.value))) {
      std::ignore = define(connection);  // a save got in all the same
      return fail("the VM has shut down");
    }
  }
  // What an earlier guest left is gone now, so a definition that appears later is the newest.
  if (!was_ours_) has_taken_definition_ = true;
  if (!ours || undefined_.empty()) return undefined_;
  const bool is_arriving = identity_.incoming && !arrival_.is_ending();
  const Result<> defined = is_arriving && libvirt::is_migrating_in(domain)
                               ? define(::virDomainGetConnect(domain.get()))
                               : define_beside_commands(domain);
  return defined ? libvirt::defined_xml(domain) : fail(defined.error());
}

// For a domain that no job of ours has held since its definition was taken. A snapshot of a
// transient domain changes only the live one, and the next start would use the disk beneath.
Result<> Domain::define_beside_commands(const libvirt::Handle& domain) {
  if (Result<> followed = follow_disks(domain); !followed) return followed;
  // libvirtd crashes if a domain gets its definition in the middle of a snapshot.
  if (is_taking_snapshot(domain)) return fail(kTakesSnapshot);
  // A define passes a job, but setting the flag waits for it. libvirt would confirm a `--disable`
  // for all that time, and leave no trace of it.
  if (owes_autostart_ && goes_on(libvirt::has_job, domain)) return fail(kHasJob);
  may_lack_disks_ = true;
  if (Result<> defined = define(::virDomainGetConnect(domain.get())); !defined) return defined;
  return add_late_disks(domain);
}

Result<> Domain::follow_disks(const libvirt::Handle& domain) {
  Result<std::string> live = libvirt::live_xml(domain);
  if (!live) return fail(live.error());
  undefined_ = with_changed_disks(undefined_, live_at_definition_, *live);
  live_at_definition_ = std::move(*live);
  return {};
}

// For a snapshot that got in just before that define. This is done once, and at once: any later
// difference between the two is an operator's, such as a rollback.
Result<> Domain::add_late_disks(const libvirt::Handle& domain) {
  if (goes_on(is_taking_snapshot, domain)) return fail(kTakesSnapshot);
  const Result<std::string> live = libvirt::live_xml(domain);
  if (!live) return fail(live.error());
  const Result<std::string> defined = libvirt::defined_xml(domain);
  if (!defined) return fail(defined.error());
  may_lack_disks_ = false;
  std::string followed = with_changed_disks(*defined, live_at_definition_, *live);
  if (followed == *defined || !undefined_.empty()) return {};
  undefined_ = std::move(followed);
  live_at_definition_ = *live;
  return define_beside_commands(domain);
}

// Gives libvirt the definition that it lacks.
Result<> Domain::define(virConnect* connection) {
  if (owes_autostart_) std::ignore = write_file(folder_ / kOwesAutostart, "", Readers::kOwner);
  const Result<libvirt::Handle> defined =
      libvirt::take(::virDomainDefineXML(connection, under_ferry(undefined_).c_str()));
  if (!defined) return fail(defined.error());
  undefined_.clear();
  has_taken_definition_ = false;
  Result<> restored = restore_autostart(*defined);
  std::ignore = sync_to_disk({host_.libvirt_definitions});  // libvirt syncs only the file
  return restored;
}

Result<> Domain::restore_autostart(const libvirt::Handle& domain) {
  if (!owes_autostart_) return {};
  Result<> set = libvirt::check(::virDomainSetAutostart(domain.get(), 1));
  owes_autostart_ = !set;
  if (set) ::unlink((folder_ / kOwesAutostart).c_str());
  std::ignore = sync_to_disk({host_.libvirt_definitions + "/autostart"});
  return set;
}

// Returns the VM's checkpoints, whether or not this host's libvirt has them yet. So a failure to
// give them loses none: the next look tries again, and a move takes them along.
Result<std::string> Domain::settle_checkpoints(const libvirt::Handle& domain, bool ours) {
  if (ours && !owed_checkpoints_.empty() && !libvirt::has_job(domain) &&
      checkpoints::redefine(domain, owed_checkpoints_)) {
    owed_checkpoints_.clear();
  }
  return owed_checkpoints_.empty() ? checkpoints::describe(domain) : owed_checkpoints_;
}

// libvirt forgets a domain that ends while it is transient. It forgets even a running one if it
// fails to define it, as under a pin, and has had no definition of it since libvirtd started.
void Domain::act_as_forgotten() {
  owe_what_was_set_aside();
  aside_.reset();
  if (has_ended_ && !undefined_.empty()) {
    const Result<libvirt::Connection> connection = libvirt::connect(host_.libvirt);
    if (connection) std::ignore = define(connection->get());  // the next look tries again
  }
  const MutexLock lock(mutex_);
  obstacles_ = has_ended_ ? "" : kDropped;
}

std::filesystem::path Domain::file_for(const std::string& xml, std::string_view suffix) const {
  return definitions_ / fmt::format("{}.{}.{}", identity_.vm.value, uuid_of(xml), suffix);
}

// The copy is for an operator, should a host fail in mid-move.
Result<> Domain::save(const std::string& definition, bool autostart,
                      std::string_view suffix) const {
  const std::filesystem::path file = file_for(definition, suffix);
  const std::string text = definition + (autostart ? "<!-- It had autostart. -->\n" : "");
  if (read_file(file).value_or("") == text) return {};
  if (Result<> written = write_file(file, text, Readers::kOwner); !written) return written;
  return sync_to_disk({file, definitions_, definitions_.parent_path()});
}

// A full or hung disk must not hold up an evacuation, and the destination has saved its own copy.
void Domain::save_definition(const std::string& definition) const {
  constexpr Duration kPatienceForDisk = 1s;
  if (saving_.valid() && saving_.wait_for(0s) != std::future_status::ready) return;
  saving_ = libvirt::in_background([this, definition, autostart = was_offered_with("autostart")] {
    std::ignore = save(definition, autostart, "xml");
  });
  saving_.wait_for(kPatienceForDisk);
}

Result<> Domain::undefine(const libvirt::Handle& domain, const std::string& definition) const {
  save_definition(definition);
  return libvirt::undefine(domain);
}

Result<> Domain::set_aside(const libvirt::Handle& domain, const std::string& definition,
                           const std::string& live) {
  const Result<bool> autostart = libvirt::has_autostart(domain);
  if (!autostart) return fail(autostart.error());
  aside_ = {definition, live, *autostart};
  return guard_.set_definition_aside();
}

// For a domain that libvirt has no definition of. If the file is back, libvirtd has started while
// it was aside. If not, somebody has undefined the domain since.
void Domain::owe_what_was_set_aside() {
  if (!aside_ || ::access(host_.definition_of(identity_.vm.value).c_str(), F_OK) != 0) return;
  undefined_ = aside_->definition;
  owes_autostart_ |= aside_->autostart;
  has_taken_definition_ = true;
  aside_.reset();
}

}  // namespace ferry::qemu
