// What a Vm knows of its disks, and how a suspended one gives them up and takes them back.
#include <fmt/format.h>
#include "programs/guest/server.h"
#include "programs/qemu/disks/drives.h"
#include "programs/qemu/started/vm.h"

namespace ferry::qemu {

DiskRounds::Parts Vm::parts_for_rounds() {
  const auto qemu = [this] {
    if (state_ == State::kHeld) return DiskRounds::Qemu::kHoldsVm;
    const bool is_at_home = state_ == State::kRunning || state_ == State::kStopped;
    return is_at_home && !halted_ && !ending_ ? DiskRounds::Qemu::kAnswers
                                              : DiskRounds::Qemu::kMustNotBeAsked;
  };
  return {.monitor = qmp_,
          .opened = opened_,
          .qemu = qemu,
          .local_files = [this] { return domain_.local_files(); },
          .folder = domain_.folder(),
          .control_block_fd = guest::kControlBlockFd};
}

bool Vm::has_writable_flash() {
  const Json drives = qmp_.call("query-block").value_or(nullptr);
  for (const Json& drive : items_at(drives, "")) {
    const std::string device = text_at(drive, "/qdev");
    if ((device.ends_with(".flash0") || device.ends_with(".flash1")) &&
        !text_at(drive, "/inserted/file").empty() && !flag_at(drive, "/inserted/ro")) {
      return true;
    }
  }
  return false;
}

// As soon as it can: at QEMU's start, or a second after a hot-plug.
Result<> Vm::note_opened_files() {
  Result<OpenedFiles> opened = drives::opened_files(qmp_, opened_);
  if (!opened && opened.error() == drives::kHasBlockJob) {
    drives_.clear();
    return {};
  }
  if (!opened) return fail(opened.error());
  opened_ = std::move(*opened);
  domain_.disk_watch().set_opened(opened_);
  return {};
}

// A disk image can name other files, which the XML need not show. QEMU knows them all.
Result<> Vm::check_files() {
  for (const auto& [node, seen] : opened_) {
    if (domain_.allows_file(seen.path)) continue;
    return fail(fmt::format("a disk uses {}, which is not under the host's vm-folders", seen.path));
  }
  return domain_.disks().check_opened(opened_);
}

// For a VM that was saved, and must not run.
Result<> Vm::take_disks_back() {
  if (!saved_state_ || taken_back_ == TakenBack::kAll) return {};
  if (const std::string disk = domain_.disks().find_locked(true);
      !disk.empty() && taken_back_ == TakenBack::kNone) {
    return fail(disk + " is being written by another VM");
  }
  if (Result<> fit = drives::check_fit_to_take_back(qmp_, saved_xml_); !fit) return fit;
  taken_back_ = TakenBack::kSome;
  const auto export_node = [&](const std::string& name) {
    return qmp_.order("nbd-server-add", {{"device", name}});
  };
  Result<> done = drives::with_exports(qmp_, [&]() -> Result<> {
    const Json listed = qmp_.call("query-block").value_or(nullptr);
    for (const Json& drive : items_at(listed, "")) {
      const std::string name = text_at(drive, "/inserted/node-name");
      if (name.empty()) continue;
      if (Result<> exported = export_node(name); !exported) return exported;
    }
    // For nodes that belong to no drive. Those that do may refuse, but are back already.
    const Json nodes = drives::list_nodes(qmp_).value_or(nullptr);
    for (const Json& node : items_at(nodes, "")) {
      std::ignore = export_node(text_at(node, "/node-name"));
    }
    return {};
  });
  if (done) done = drives::check_fit_to_run(qmp_, saved_xml_);
  if (!done) return done;
  if (const std::string disk = domain_.disks().find_locked(false); !disk.empty()) {
    return fail("QEMU can't take back " + disk);
  }
  taken_back_ = TakenBack::kAll;
  return {};
}

// The reverse. Despite its name this command needs no Xen, and we have no use for what it writes.
Result<> Vm::give_disks_up() {
  if (taken_back_ == TakenBack::kNone) return {};
  // QEMU ends if it is asked to give up a disk that it does not have.
  if (std::exchange(taken_back_, TakenBack::kSome) == TakenBack::kSome) {
    return fail("QEMU has only some of its disks");
  }
  Result<> given =
      qmp_.order("xen-save-devices-state", {{"filename", "/dev/null"}, {"live", true}});
  if (given) taken_back_ = TakenBack::kNone;
  return given;
}

// A VM that is halted may never run again, and its frozen QEMU can then only be killed. So what
// QEMU has cached goes to the disks first, unless QEMU itself waits for a page.
void Vm::await_last_flush() {
  constexpr Duration kPatience = 1s;
  if (state_ != State::kRunning || qemu_.is_frozen()) return;
  wants_flush_ = true;
  for (const Time asked = now();
       wants_flush_ && now() < std::min(asked, unanswered_since_.load()) + kPatience;) {
    std::this_thread::sleep_for(200us);
  }
  wants_flush_ = false;
}

// One disk's failure must not keep the others from being flushed.
void Vm::flush_if_wanted() {
  if (!wants_flush_) return;
  const auto nodes = drives::writable_nodes(qmp_).value_or(std::vector<std::string>());
  for (const std::string& node : nodes) std::ignore = drives::flush(qmp_, {node});
  wants_flush_ = false;
}

}  // namespace ferry::qemu
