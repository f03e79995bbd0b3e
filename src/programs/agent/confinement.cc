#include "programs/agent/confinement.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <linux/sockios.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <memory>
#include <set>

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// From newer kernels' <linux/landlock.h>. Debian 12's is of version 2.
constexpr uint64_t kTruncate = 1 << 14;
constexpr uint64_t kConnectToSocket = 1 << 16;
constexpr uint64_t kScopeSignals = 1 << 1;

// System calls that are newer than Debian 12. They have these numbers on every architecture.
constexpr int kFchmodat2 = 452;
constexpr int kSetxattrat = 463;

constexpr const char* kNoLandlock =
    "this kernel has no Landlock to confine a model guest: turn it on, or set "
    "unconfined-guests for the agent";

struct Ruleset {
  uint64_t files;
  uint64_t network;
  uint64_t scopes;
};

constexpr uint64_t kRightsToAFile =
    LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE | kTruncate | kConnectToSocket;

long landlock_version() {
  return ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
}

Ruleset ruleset_for(long version) {
  // Every right of version 1, but that to run a program.
  Ruleset rules{.files = (2 * LANDLOCK_ACCESS_FS_MAKE_SYM - 1) & ~LANDLOCK_ACCESS_FS_EXECUTE};
  if (version >= 2) rules.files |= LANDLOCK_ACCESS_FS_REFER;
  if (version >= 3) rules.files |= kTruncate;
  if (version >= 6) rules.scopes |= kScopeSignals;
  if (version >= 9) rules.files |= kConnectToSocket;
  return rules;
}

// False if we ran out of descriptors. Whatever else can't be opened simply stays forbidden.
bool allow(const Fd& ruleset, const fs::path& path, uint64_t rights) {
  const Fd file(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!file) return errno != EMFILE && errno != ENFILE;
  // It may be a mount whose server hangs, so that server is not asked.
  struct statx status{};
  if (::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
      S_ISLNK(status.stx_mode)) {
    return true;
  }
  const landlock_path_beneath_attr rule{
      .allowed_access = S_ISDIR(status.stx_mode) ? rights : rights & kRightsToAFile,
      .parent_fd = file.get()};
  ::syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  return true;
}

fs::path real_path(const fs::path& path) {
  std::error_code gives_nothing;
  return path.empty() ? path : fs::canonical(path, gives_nothing);
}

}  // namespace

std::string why_no_model_guests(const Options& options) {
  return options.unconfined_guests || landlock_version() >= 1 ? "" : kNoLandlock;
}

// Landlock has only rules that allow. So this allows all that lies beside the way to the agent's
// folders.
Result<Fd> make_confinement(const Options& options) {
  const long version = landlock_version();
  if (version < 1) {
    if (options.unconfined_guests) return Fd();
    return fail(kNoLandlock);
  }
  const Ruleset rules = ruleset_for(version);
  Fd ruleset(static_cast<int>(::syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0)));
  if (!ruleset) return fail_with_errno("can't confine the guest");

  std::set<fs::path> hidden;
  for (const fs::path& path : {options.tls_dir, options.tls_dir / "key.pem", options.run_dir,
                               options.huge_dir, options.data_dir}) {
    if (const fs::path real = real_path(path); !real.empty()) hidden.insert(real);
  }
  for (const auto& [name, pool] : options.pools) {
    if (const fs::path real = real_path(pool); !real.empty()) hidden.insert(real);
  }
  std::set<fs::path> on_the_way;
  for (const fs::path& path : hidden) {
    fs::path above;
    for (const fs::path& part : path) {
      above /= part;
      if (hidden.contains(above)) break;
      on_the_way.insert(above);
    }
  }

  bool complete = allow(ruleset, real_path(options.guest_program), LANDLOCK_ACCESS_FS_READ_FILE);
  if (const fs::path records = real_path(options.record_dir);
      !hidden.contains(records) && !on_the_way.contains(records)) {
    complete &= allow(ruleset, records, rules.files);
  }
  for (const fs::path& folder : on_the_way) {
    std::error_code error;
    for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
         entry.increment(error)) {
      if (hidden.contains(*entry) || on_the_way.contains(*entry)) continue;
      complete &= allow(ruleset, *entry, rules.files);
    }
    complete &= error != std::errc::too_many_files_open;
  }
  if (!complete) return fail("can't confine the guest: too many open files");
  return ruleset;
}

Result<std::vector<sock_filter>> make_outer_filter() {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                      seccomp_release);
  bool complete = filter != nullptr;
  const auto refuse = [&](std::initializer_list<int> calls,
                          std::initializer_list<scmp_arg_cmp> conditions = {}) {
    for (const int call : calls) {
      complete = complete && seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(EPERM), call,
                                                    conditions.size(), conditions.begin()) == 0;
    }
  };
  // The kernel reads only the low half of a command.
  const auto command_is = [](scmp_datum_t command) {
    return scmp_arg_cmp{1, SCMP_CMP_MASKED_EQ, UINT32_MAX, command};
  };

  // An attribute can set a file's mode too, and a ring can make calls that no filter sees.
  refuse({SCMP_SYS(chmod), SCMP_SYS(fchmodat), kFchmodat2, SCMP_SYS(setxattr), SCMP_SYS(lsetxattr),
          kSetxattrat, SCMP_SYS(io_uring_setup), SCMP_SYS(setpriority), SCMP_SYS(ioprio_set)});
  refuse({SCMP_SYS(chown), SCMP_SYS(lchown), SCMP_SYS(fchownat)});
  // The run mark needs fchmod, so the guest must get no descriptor of the agent's files. Landlock
  // does not check an open that is for neither reading nor writing, which can also truncate.
  refuse({SCMP_SYS(open)}, {{1, SCMP_CMP_MASKED_EQ, O_ACCMODE, O_ACCMODE}});
  refuse({SCMP_SYS(openat)}, {{2, SCMP_CMP_MASKED_EQ, O_ACCMODE, O_ACCMODE}});
  refuse({SCMP_SYS(openat2), SCMP_SYS(open_by_handle_at)});
  refuse({SCMP_SYS(prlimit64), SCMP_SYS(sched_setaffinity), SCMP_SYS(sched_setattr),
          SCMP_SYS(sched_setparam), SCMP_SYS(sched_setscheduler)},
         {{0, SCMP_CMP_NE, 0, 0}});
  const Ruleset covered = ruleset_for(landlock_version());
  if ((covered.files & kTruncate) == 0) refuse({SCMP_SYS(truncate)});
  if ((covered.files & kConnectToSocket) == 0) refuse({SCMP_SYS(connect)});
  if ((covered.scopes & kScopeSignals) == 0) {
    refuse({SCMP_SYS(kill), SCMP_SYS(tkill), SCMP_SYS(tgkill), SCMP_SYS(rt_sigqueueinfo),
            SCMP_SYS(rt_tgsigqueueinfo), SCMP_SYS(pidfd_send_signal)});
    for (const int command : {F_SETOWN, F_SETOWN_EX})
      refuse({SCMP_SYS(fcntl)}, {command_is(command)});
    for (const int command : {FIOSETOWN, SIOCSPGRP})
      refuse({SCMP_SYS(ioctl)}, {command_is(command)});
  }

  const Fd file(::memfd_create("ferry-filter", MFD_CLOEXEC));
  if (!file) return fail_with_errno("can't confine the guest");
  std::vector<sock_filter> program(BPF_MAXINSNS);
  const ssize_t bytes =
      complete && seccomp_export_bpf(filter.get(), file.get()) == 0
          ? ::pread(file.get(), program.data(), program.size() * sizeof program[0], 0)
          : 0;
  if (bytes <= 0) return fail("can't make the guest's seccomp filter");
  program.resize(bytes / sizeof program[0]);
  return program;
}

}  // namespace ferry::agent
