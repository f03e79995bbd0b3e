#include "programs/qemu/domain/leftovers.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/clock.h"
#include "base/files.h"
#include "io/memory/control_block.h"
#include "programs/qemu/domain/departed_tpms.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/rendezvous.h"

namespace ferry::qemu {
namespace {

using Arrival = memory::ControlBlock::Arrival;

constexpr Duration kTimeForLastKeeper = 10s;
constexpr Duration kTimeToHearOfAbort = 60s;

std::string eraser_of(const std::string& uuid) { return "ferry-erases-" + uuid; }

// Tries again only if libvirtd has failed meanwhile.
void outlast_libvirtd(const HostSettings& host, const std::function<Result<>(virConnect*)>& task) {
  for (;; std::this_thread::sleep_for(200ms)) {
    const Result<libvirt::Connection> connection = libvirt::connect(host.libvirt);
    if (connection &&
        (task(connection->get()) || ::virConnectNumOfDomains(connection->get()) >= 0)) {
      return;
    }
  }
}

// The agent keeps a copy that has refused until its source is heard, however long that takes.
Arrival await_verdict() {
  for (Time give_up_at = now() + kTimeToHearOfAbort;; std::this_thread::sleep_for(10ms)) {
    if (Keeper::has_named_block()) give_up_at = now() + kTimeToHearOfAbort;
    const Arrival arrival = memory::ControlBlock::judge_arrival(Keeper::kControlBlockFd);
    if (arrival != Arrival::kUndecided || now() > give_up_at) return arrival;
  }
}

Result<> define_if_absent(virConnect* connection, const Leftovers& left) {
  const libvirt::Lookup found = libvirt::look_up(connection, left.domain);
  if (!found) return fail(found.error());
  if (*found || left.definition.empty()) return {};
  const Result<std::string> xml = read_file(left.definition);
  if (!xml) return fail(xml.error());
  const Result<libvirt::Handle> defined =
      libvirt::take(::virDomainDefineXML(connection, under_ferry(*xml).c_str()));
  if (!defined) return fail(defined.error());
  return libvirt::check(::virDomainSetAutostart(defined->get(), left.has_autostart ? 1 : 0));
}

// The waiting copy was transient, so a definition that outlasts it was given to it as it waited.
Result<> remove_definition(const libvirt::Handle& domain, const Leftovers& left) {
  const Result<std::string> xml = libvirt::defined_xml(domain);
  if (!xml) return fail(xml.error());
  if (uuid_of(*xml) != left.uuid || ::virDomainIsActive(domain.get()) != 0) return {};
  const Result<> saved = write_file_durably(left.late_definition, *xml, Readers::kOwner);
  return saved ? libvirt::undefine(domain) : saved;
}

}  // namespace

// libvirt erases the state only with a definition, so it gets one that has nothing but a TPM. That
// has another name, so libvirt refuses it if the UUID is in use.
void erase_tpm(const HostSettings& host, const std::string& uuid) {
  const std::string xml = under_ferry(
      fmt::format("<domain type='qemu'><name>{}</name><uuid>{}</uuid><memory>2048</memory>"
                  "<os><type arch='x86_64'>hvm</type></os>"
                  "<devices><tpm><backend type='emulator' version='2.0'/></tpm></devices></domain>",
                  eraser_of(uuid), uuid));
  outlast_libvirtd(host, [&](virConnect* connection) -> Result<> {
    const auto defined = libvirt::take(::virDomainDefineXML(connection, xml.c_str()));
    return defined ? finish_erasing_tpm(connection, uuid) : fail(defined.error());
  });
}

Result<> finish_erasing_tpm(virConnect* connection, const std::string& uuid) {
  const libvirt::Lookup found = libvirt::look_up(connection, eraser_of(uuid));
  if (!found) return fail(found.error());
  if (!*found) return {};
  return libvirt::check(::virDomainUndefineFlags((*found)->get(), VIR_DOMAIN_UNDEFINE_TPM));
}

void erase_departed_tpm(const HostSettings& host, const std::filesystem::path& note) {
  const Result<std::string> uuid = read_file(note);
  if (!uuid) return;
  erase_tpm(host, *uuid);
  ::unlink(note.c_str());
}

void erase_departed_tpms(const HostSettings& host, const std::filesystem::path& run_dir) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(departed_tpms_in(run_dir), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string domain = entry->path().filename();
    if (::access(host.pin_of(domain).c_str(), F_OK) == 0) continue;
    if (const Result<Fd> turn = Leftovers::take_turn(domain)) erase_departed_tpm(host, *entry);
  }
}

// The turn is the name of a socket, so it is free again however its holder ends.
Result<Fd> Leftovers::take_turn(const std::string& domain) {
  Fd turn(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_un address = rendezvous_for("turn/" + domain);
  for (const Time give_up_at = now() + kTimeForLastKeeper;; std::this_thread::sleep_for(10ms)) {
    if (::bind(turn.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      return turn;
    }
    if (now() > give_up_at) return fail("its last copy on this host has yet to be cleared away");
  }
}

Result<> Leftovers::entrust_to(Keeper& keeper, const Fd& turn, const HostSettings& host) const {
  std::vector<std::string> words{kKeepersCommand, domain, std::to_string(id), uuid,
                                 late_definition};
  if (!definition.empty()) words.push_back("--definition=" + definition.string());
  if (has_tpm) words.emplace_back("--tpm");
  if (has_autostart) words.emplace_back("--autostart");
  const Result<> started = keeper.start(std::move(words), host);
  return started ? keeper.share(turn) : started;
}

void Leftovers::declare_options(CLI::App& app) {
  app.add_option("name", domain)->required();
  app.add_option("id", id)->required();
  app.add_option("uuid", uuid)->required();
  app.add_option("late-definition", late_definition)->required();
  app.add_option("--definition", definition);
  app.add_flag("--tpm", has_tpm);
  app.add_flag("--autostart", has_autostart);
}

void Leftovers::settle(const HostSettings& host) const {
  Keeper::await_end_of_ferry_qemu();
  std::optional<libvirt::Handle> defined = Keeper::await_end(host, domain, id);
  // libvirt lists a transient domain as off for a moment.
  while (defined && ::virDomainIsPersistent(defined->get()) != 1) {
    if (::virDomainIsActive(defined->get()) == 1) return;
    std::this_thread::sleep_for(10ms);
    defined = Keeper::await_end(host, domain, id);
  }
  const Arrival first = memory::ControlBlock::judge_arrival(Keeper::kControlBlockFd);
  const Arrival arrival = defined || has_tpm ? await_verdict() : first;
  if (arrival == Arrival::kStarted) {
    outlast_libvirtd(host, [&](virConnect* each) { return define_if_absent(each, *this); });
    std::ignore = sync_to_disk({host.libvirt_definitions});
  } else if (arrival == Arrival::kWentBack || arrival == Arrival::kNeverStarts) {
    // If this fails the definition stays, and the VM's next arrival replaces it.
    if (defined) std::ignore = remove_definition(*defined, *this);
    if (has_tpm && arrival == Arrival::kWentBack) erase_tpm(host, uuid);
  }
}

}  // namespace ferry::qemu
