#include "programs/qemu/domain/change_guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/files.h"
#include "io/memory/control_block.h"
#include "programs/qemu/domain/departed_tpms.h"
#include "programs/qemu/domain/leftovers.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/rendezvous.h"

namespace ferry::qemu {
namespace {

constexpr Duration kTimeToWriteDefinition = 2s;
constexpr Duration kTimeToLock = 3s;

bool has_event(int fd, short event, int timeout_ms) {
  pollfd wanted{fd, event};
  return ::poll(&wanted, 1, timeout_ms) == 1;
}

// ferry-qemu and its keeper each hold a shared lock on the pin, so one without any is abandoned.
Fd lock_pin(const std::filesystem::path& path, int how) {
  Fd pin(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return pin && ::flock(pin.get(), how) == 0 ? std::move(pin) : Fd();
}

// A domain with a TPM can be forgotten under the lock only with its state, so it stays locked until
// its VM is known to have arrived, or not to.
bool is_on_its_way(int block) {
  return memory::ControlBlock::read_source_phase(block) == migration::SourcePhase::kCommitted &&
         Keeper::has_named_block(block);
}

bool may_have_tpm(const libvirt::Handle& domain) {
  const Result<std::string> xml = libvirt::defined_xml(domain);
  return !xml || parse_xml(*xml).select_node("domain/devices/tpm");
}

// For every process that has that connection.
void hang_up(const Fd& connection) { ::shutdown(connection.get(), SHUT_RDWR); }

}  // namespace

Result<> ChangeGuard::pin(const libvirt::Handle& domain, const std::string& tpm) {
  if (!keeper_.is_running()) {
    const std::string id = std::to_string(::virDomainGetID(domain.get()));
    std::vector<std::string> words{kKeepersCommand, domain_, id};
    if (!tpm.empty()) {
      words.insert(words.end(), {"--tpm=" + tpm, "--folder=" + folder_.string()});
      // A full run folder must not hold up an evacuation.
      std::ignore = write_file(tpm_note_in(folder_), tpm, Readers::kOwner);
    }
    if (Result<> started = keeper_.start(std::move(words), host_); !started) return started;
    if (Result<> shared = peer_ ? keeper_.share(peer_) : Result<>(); !shared) return shared;
  }
  if (!host_.can_pin()) return {};
  const std::filesystem::path path = host_.pin_of(domain_);
  // A file of that name is a definition that libvirt is writing, or was when it crashed.
  for (const Time stale_at = now() + kTimeToWriteDefinition; ::mkdir(path.c_str(), 0700) != 0;) {
    if (errno != EEXIST) return fail_with_errno("can't make " + path.string());
    if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) break;
    if (now() > stale_at && ::unlink(path.c_str()) != 0) {
      return fail_with_errno("can't remove " + path.string());
    }
    std::this_thread::sleep_for(2ms);
  }
  pin_ = lock_pin(path, LOCK_SH);
  return {};
}

// Begins a migration to a peer that never answers. A libvirtd that restarts forgets it, but then
// holds the lock itself, for as long as QEMU does not answer it.
Result<> ChangeGuard::lock() {
  if (peer_) SpareLocks::deposit(domain_, peer_);  // again, in case the agent has restarted
  if (peer_) return has_event(peer_.get(), POLLHUP, 0) ? fail("libvirtd has ended") : Result<>();
  const Fd listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_un address = rendezvous_for(fmt::format("lock/{}", ::getpid()));
  if (::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), 1) != 0) {
    return fail_with_errno("can't make a socket");
  }
  const std::string peer = fmt::format("qemu+unix:///system?socket=@{}", &address.sun_path[1]);
  migration_ = libvirt::in_background([this, peer]() -> Result<> {
    const Result<libvirt::Handle> domain = libvirt::find(host_.libvirt, domain_);
    if (!domain) return fail(domain.error());
    constexpr unsigned kHow = VIR_MIGRATE_PEER2PEER | libvirt::kOffline;
    return libvirt::check(::virDomainMigrateToURI3(domain->get(), peer.c_str(), nullptr, 0, kHow));
  });
  for (const Time give_up_at = now() + kTimeToLock; now() < give_up_at;) {
    if (migration_.wait_for(0s) == std::future_status::ready) {
      const Result<> ended = migration_.get();
      return fail(ended ? "libvirt did not lock the domain" : ended.error());
    }
    if (!has_event(listener.get(), POLLIN, 10)) continue;
    Fd caller(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!caller || peer_of(caller.get()).uid != 0) continue;
    if (!has_a_worker_left(give_up_at)) {
      return fail("libvirtd has no worker to spare: raise its max_workers");
    }
    if (const Result<> shared = keeper_.share(caller); !shared) return shared;
    peer_ = std::move(caller);
    SpareLocks::deposit(domain_, peer_);
    return {};
  }
  return fail("libvirt is busy with the domain");
}

// Each lock takes one of libvirtd's workers. Whoever has taken the last must give it back, or
// libvirtd would answer nobody, and that includes the calls that come before lift().
bool ChangeGuard::has_a_worker_left(Time give_up_at) const {
  const auto answer = libvirt::in_background([uri = host_.libvirt, name = domain_] {
    const Result<libvirt::Handle> domain = libvirt::find(uri, name);
    if (domain) std::ignore = libvirt::local_xml(*domain);
  });
  return answer.wait_for(give_up_at - now()) == std::future_status::ready;
}

bool ChangeGuard::can_set_definition_aside() const {
  return has_set_aside_ ||
         (host_.can_pin() && ::access(host_.definition_of(domain_).c_str(), F_OK) == 0);
}

Result<> ChangeGuard::set_definition_aside() {
  if (has_set_aside_) return {};
  const std::filesystem::path file = host_.definition_of(domain_);
  if (::rename(file.c_str(), host_.aside_of(domain_).c_str()) != 0) {
    return fail_with_errno("can't rename " + file.string());
  }
  has_set_aside_ = true;
  return sync_to_disk({file.parent_path()});
}

bool ChangeGuard::is_aside() const { return ::access(host_.aside_of(domain_).c_str(), F_OK) == 0; }

bool ChangeGuard::finish_departure(const libvirt::Handle& domain, bool has_arrived) const {
  if (!is_aside()) return false;
  // To confirm a migration erases a TPM's state, even with persistent_state='yes'.
  if (!has_arrived && may_have_tpm(domain)) return false;
  // libvirt calls a domain inactive before it has cleaned up after it. This waits for that.
  virDomainJobInfo job{};
  ::virDomainGetJobInfo(domain.get(), &job);
  return ::virDomainIsActive(domain.get()) == 0 && libvirt::confirm_migration(domain);
}

void ChangeGuard::lift_for_ended_process() {
  const std::string start =
      fmt::format("ferry-qemu{0}{1}{0}{2}{0}", '\0', kKeepersCommand, domain_);
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    const pid_t pid = std::atoi(entry->path().filename().c_str());
    const std::string words = pid > 0 ? read_file(entry->path() / "cmdline").value_or("") : "";
    if (words.starts_with(start) && words.find(host_.libvirt + '\0') != std::string::npos) {
      ::kill(pid, SIGKILL);
    }
  }
  has_set_aside_ = is_aside() && ::access(host_.definition_of(domain_).c_str(), F_OK) != 0;
  lift();
}

void ChangeGuard::lift() {
  if (std::exchange(has_set_aside_, false)) {
    ::rename(host_.aside_of(domain_).c_str(), host_.definition_of(domain_).c_str());
    std::ignore = sync_to_disk({host_.libvirt_definitions});
  }
  host_.remove_pin(domain_);
  pin_ = Fd();
  hang_up(std::exchange(peer_, Fd()));
  if (!keeper_.dismiss()) return;
  if (migration_.valid()) std::exchange(migration_, {}).wait_for(kTimeToLock);
}

void ChangeGuard::outlast(unsigned id, const std::string& tpm) {
  Keeper::await_end_of_ferry_qemu();
  pin_ = lock_pin(host_.pin_of(domain_), LOCK_SH);
  const std::optional<libvirt::Handle> domain = Keeper::await_end(host_, domain_, id);
  while (domain && !tpm.empty() && is_on_its_way(Keeper::kControlBlockFd)) {
    std::this_thread::sleep_for(20ms);
  }
  const bool has_arrived = memory::ControlBlock::has_completed_its_move(Keeper::kControlBlockFd);
  const bool is_finished = domain && finish_departure(*domain, has_arrived);
  const bool owes_erasure = has_arrived && !tpm.empty();
  const auto remove_note = [this] {
    ::unlink(tpm_note_in(folder_).c_str());
    ::unlink(departed_tpm_of(folder_, domain_).c_str());
  };
  if (owes_erasure && is_finished) remove_note();
  hang_up(Keeper::take_shared());  // the lock's connection
  clear_away(domain);
  if (!owes_erasure || is_finished) return;
  erase_tpm(host_, tpm);
  remove_note();
}

// If libvirt fails meanwhile, the pin stays, and clear_abandoned() tries again.
void ChangeGuard::clear_away(const std::optional<libvirt::Handle>& domain) {
  const auto is_gone = [&] { return libvirt::is_absent(libvirt::look_up(host_.libvirt, domain_)); };
  // If it is active, a later copy has done this, and a pin would now be its own.
  if (domain && ::virDomainIsActive(domain->get()) != 0 && !is_gone()) return;
  // If the lock was lost, there was no migration to confirm.
  if (domain && is_aside() && !libvirt::undefine(*domain) && !is_gone()) return;
  lift();
}

void ChangeGuard::clear_abandoned(const HostSettings& host, SpareLocks& spares) {
  for (const std::string& name : host.pinned_domains()) {
    const auto is_abandoned = [&] { return bool(lock_pin(host.pin_of(name), LOCK_EX | LOCK_NB)); };
    if (!is_abandoned()) continue;
    const libvirt::Lookup found = libvirt::look_up(host.libvirt, name);
    if (!found) return;
    // Again, since libvirtd may have hung for long.
    if (!is_abandoned()) continue;
    if (*found && ::virDomainIsActive((*found)->get()) == 1) continue;
    const Fd block = spares.block_of(name);
    if (*found && is_on_its_way(block.get()) && may_have_tpm(**found)) continue;
    const bool has_arrived = memory::ControlBlock::has_completed_its_move(block.get());
    ChangeGuard guard(host, name);
    if (*found) guard.finish_departure(**found, has_arrived);
    spares.release(name);
    guard.clear_away(*found);
  }
}

}  // namespace ferry::qemu
