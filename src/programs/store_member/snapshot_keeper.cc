#include "programs/store_member/snapshot_keeper.h"

#include <google/protobuf/wrappers.pb.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <memory>

#include "base/log.h"
#include "programs/store_member/checkpoint.h"
#include "wire/packet.h"

namespace ferry::store_member {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kKeeperFlag = "--become-etcd";

// Each fsync() of this process then waits for an answer on the descriptor. Once that has been
// closed, each fails.
Result<Fd> hold_back_syncs() {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                      seccomp_release);
  if (!filter || seccomp_rule_add(filter.get(), SCMP_ACT_NOTIFY, SCMP_SYS(fsync), 0) != 0 ||
      seccomp_load(filter.get()) != 0) {
    return fail("this system does not allow a seccomp filter that notifies another process");
  }
  return Fd(seccomp_notify_fd(filter.get()));
}

void answer_syncs(const Fd& syncs, const fs::path& memory, const fs::path& disk) {
  while (true) {
    seccomp_notif call{};
    if (::ioctl(syncs.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
      if (errno == EINTR || errno == ENOENT) continue;
      return;
    }
    seccomp_notif_resp answer{.id = call.id};
    if (const Result<> saved = save_sent_snapshots(memory, disk)) {
      answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
    } else {
      log_error("snapshot_not_saved", {{"reason", saved.error()}});
      answer.error = -EIO;
    }
    // It fails for good only if a signal has interrupted the call, and etcd then makes that again.
    while (::ioctl(syncs.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer) != 0 && errno == EINTR) {
    }
  }
}

// The keeper is this process's child, and dies with it.
Result<> start_keeper(const fs::path& memory, const fs::path& disk) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  Fd sender(ends[0]);
  const Fd receiver(ends[1]);
  google::protobuf::BoolValue message;  // descriptors can't be sent without one
  message.set_value(true);

  const pid_t etcd = ::getpid(), keeper = ::fork();
  if (keeper < 0) return fail_with_errno("can't start a process");
  if (keeper == 0) {
    sender = {};
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::prctl(PR_SET_NAME, "snapshot-keeper");
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, SIG_IGN);
    std::vector<Fd> syncs;
    const bool has_syncs = wire::receive_packet(receiver.get(), message, &syncs) && !syncs.empty();
    if (has_syncs && ::getppid() == etcd) answer_syncs(syncs[0], memory, disk);
    ::_exit(0);
  }
  const Result<Fd> syncs = hold_back_syncs();
  if (!syncs) return fail(syncs.error());
  const auto sent = wire::send_packet(sender.get(), message, std::array{syncs->get()});
  if (!sent) return fail(sent.error());
  return {};
}

// Lets a member run where seccomp filters are forbidden. Off because its disk is then damaged by a
// power cut between a snapshot and the next checkpoint. See journal/bugs/store-no-keeper.md.
bool may_do_without() {
  const char* word = std::getenv("FERRY_STORE_WITHOUT_KEEPER");
  return word != nullptr && std::string_view(word) == "true";
}

}  // namespace

std::vector<std::string> with_snapshot_keeper(std::vector<std::string> etcd, const fs::path& memory,
                                              const fs::path& disk) {
  etcd.insert(etcd.begin(), {"/proc/self/exe", std::string(kKeeperFlag), memory, disk});
  return etcd;
}

Result<> check_snapshot_keeper() {
  if (may_do_without()) return {};
  const pid_t trial = ::fork();
  if (trial == 0) ::_exit(hold_back_syncs() ? 0 : 1);
  int status = 0;
  if (trial < 0 || ::waitpid(trial, &status, 0) < 0)
    return fail_with_errno("can't start a process");
  if (status == 0) return {};
  return fail(
      "this system forbids the seccomp filter that keeps a power cut from damaging the store's "
      "disk; allow it, or set FERRY_STORE_WITHOUT_KEEPER=true");
}

void become_etcd_if_asked(std::span<char*> arguments) {
  if (arguments.size() < 5 || arguments[1] != kKeeperFlag) return;
  if (const Result<> started = start_keeper(arguments[2], arguments[3]); !started) {
    log_warning("no_snapshot_keeper", {{"reason", started.error()}});
    if (!may_do_without()) ::_exit(1);
  }
  ::execv(arguments[4], &arguments[4]);
  ::_exit(127);
}

}  // namespace ferry::store_member
