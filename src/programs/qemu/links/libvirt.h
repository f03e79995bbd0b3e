#pragma once

#include <libvirt/libvirt.h>

#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"

// Owners for libvirt's objects. Any call to libvirt may wait for as long as libvirtd hangs.
namespace ferry::qemu::libvirt {

constexpr const char* kDoesNotAnswer = "libvirt does not answer";

struct Release {
  void operator()(virConnect* connection) const { ::virConnectClose(connection); }
  void operator()(virDomain* domain) const { ::virDomainFree(domain); }
  void operator()(virStream* stream) const { ::virStreamFree(stream); }
};
using Connection = std::unique_ptr<virConnect, Release>;
using Handle = std::unique_ptr<virDomain, Release>;

// Each task makes a connection of its own, so a restart of libvirtd needs no handling.
Result<Connection> connect(const std::string& uri);
// Gives the domain, or nothing if libvirt says that it has none. A failure leaves that unknown, so
// nothing may be removed or replaced on it. The handle keeps its connection open.
using Lookup = Result<std::optional<Handle>>;
Lookup look_up(virConnect* connection, const std::string& name);
Lookup look_up(const std::string& uri, const std::string& name);
inline bool is_absent(const Lookup& lookup) { return lookup && !*lookup; }
// For a caller that needs the domain, and so draws no conclusion from a failure.
Result<Handle> needed(Lookup lookup);
Result<Handle> find(const std::string& uri, const std::string& name);
// Sorted by name. The flags are those of virConnectListAllDomains().
Result<std::vector<Handle>> list(virConnect* connection, unsigned flags = 0);

// Makes the call on a thread of its own. Nobody need wait for it, so it must own all that it uses.
template <typename Call>
auto in_background(Call call) {
  std::packaged_task<decltype(call())()> task(std::move(call));
  auto answer = task.get_future();
  std::thread(std::move(task)).detach();
  return answer;
}

// These turn what a call has just returned into a result, with libvirt's reason for a failure.
Result<> check(int returned);
Result<Handle> take(virDomain* returned);
Result<std::string> take(char* returned);

// For an offline migration libvirt asks nothing of QEMU, and does not judge the devices. It needs
// no certificate either, but under `migrate_tls_force` it demands the flag.
constexpr unsigned kOffline = VIR_MIGRATE_OFFLINE | VIR_MIGRATE_PERSIST_DEST | VIR_MIGRATE_TLS;

// `virsh migrate` makes the calls below, and the library exports them, but no header declares
// them. This fails, and names the call, if this libvirt lacks one.
Result<> check_migration_calls();

// What its job does, or UNKNOWN if it has none. The flags are those of virDomainGetJobStats().
int job_operation(const Handle& domain, unsigned flags = 0);

// Begins an offline migration, whose job lasts until the connection closes.
Result<> begin_migration(const Handle& domain);
// Ends the job of an offline migration. If the domain is off, libvirt forgets it in the same step,
// so every command that waits for that job fails.
Result<> confirm_migration(const Handle& domain);

// The destination's steps of a post-copy migration. The library in QEMU must fake its stream.
struct Migration {
  std::string name;
  std::string uuid;
  std::string xml;

  // Begins the job and starts QEMU, but takes no lease and connects no card.
  Result<> prepare(virConnect* connection) const;
  // Waits for post-copy to begin, resumes the domain, and waits for post-copy to end or break.
  Result<> finish(virConnect* connection) const;
  // The same in the older protocol, in which libvirt keeps a domain that it can't resume.
  Result<> finish_despite_errors(virConnect* connection) const;
  // Completes a post-copy that broke, which ends the job.
  Result<> recover(virConnect* connection) const;
  // Ends the job and the domain, without a word to QEMU.
  Result<> discard(virConnect* connection) const;
};
bool is_migrating_in(const Handle& domain);
// A long one, such as a dump or a migration in either direction.
bool has_job(const Handle& domain);
Result<bool> has_autostart(const Handle& domain);
// Keeps its UEFI variables and its TPM's state.
Result<> undefine(const Handle& domain);

// With its secrets, and without what is true only on this host.
Result<std::string> live_xml(const Handle& domain);
Result<std::string> defined_xml(const Handle& domain);
// The live XML with all that libvirt has found out on this host, such as backing chains.
Result<std::string> local_xml(const Handle& domain);

}  // namespace ferry::qemu::libvirt
