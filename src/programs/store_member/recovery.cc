#include "programs/store_member/recovery.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/files.h"
#include "programs/cli/child.h"
#include "programs/store_member/disk.h"
#include "programs/store_member/etcd.h"
#include "programs/store_member/member.h"
#include "programs/store_member/status_server.h"

namespace ferry::store_member {
namespace {

using cli::Child;
using cli::find_program;

const Server* member_of_majority(const StoreSettings& settings) {
  for (const auto& member : settings.members) {
    if (Etcd(settings, member).current_members()) return &member;
  }
  return nullptr;
}

Result<> etcdctl_snapshot(std::vector<std::string> arguments) {
  const auto program = find_program("etcdctl", "etcd-client");
  if (!program) return fail(program.error());
  arguments.insert(arguments.begin(), {*program, "snapshot"});
  const Fd output(::memfd_create("etcdctl", MFD_CLOEXEC));
  if (Child(arguments, output.get()).succeeds()) return {};
  // etcdctl logs every step, so only its last line is the reason for a failure.
  std::string said = read_file("/proc/self/fd/" + std::to_string(output.get())).value_or("");
  if (said.ends_with('\n')) said.pop_back();
  const size_t reason = said.rfind("Error: ");
  return fail("etcdctl failed: " + said.substr(reason == std::string::npos ? 0 : reason));
}

}  // namespace

Result<> back_up_store(const StoreSettings& settings, const std::filesystem::path& file) {
  const Server* member = member_of_majority(settings);
  if (member == nullptr) return fail("the store has no majority");
  return etcdctl_snapshot({"save", file, "--endpoints", member->url(),  //
                           "--cacert", settings.tls_dir / "ca.pem",     //
                           "--cert", settings.tls_dir / "cert.pem",     //
                           "--key", settings.tls_dir / "key.pem"});
}

Result<std::string> recover_store(const StoreSettings& settings, std::filesystem::path backup) {
  auto disk = Disk::open(settings.data_dir);
  if (!disk) return fail(disk.error());
  if (const Server* member = member_of_majority(settings)) {
    return fail("the store works at " + member->name +
                ", and this member can simply start; to replace the store, stop all members first");
  }
  uint64_t highest = disk->store();
  for (const auto& reported : ask_for_statuses(settings, Detail::kBrief)) {
    highest = std::max(highest, reported.store());
  }
  const uint64_t store = new_store_number(highest);

  std::string contents = backup.empty() ? "nothing" : "the backup";
  auto arguments = founding_flags(settings.self, store);
  const auto database = disk->etcd_folder() / "member/snap/db";
  if (backup.empty() && std::filesystem::exists(database)) {
    contents = "what this member's disk held";
    backup = database;
    arguments.push_back("--skip-hash-check");  // only backups carry one
  }
  if (!backup.empty()) {
    arguments.insert(arguments.begin(),
                     {"restore", backup, "--name", settings.self.name,  //
                      "--data-dir", disk->scratch_folder(),             //
                      "--initial-advertise-peer-urls", settings.self.url(kRaftPortOffset)});
    if (auto restored = etcdctl_snapshot(arguments); !restored) return fail(restored.error());
  }
  if (auto replaced = disk->replace(store); !replaced) return fail(replaced.error());
  if (auto marked = disk->mark_as_founder(); !marked) return fail(marked.error());
  return contents;
}

}  // namespace ferry::store_member
