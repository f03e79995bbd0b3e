#include "programs/qemu/confinement.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <pwd.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>

#include "base/fd.h"

namespace ferry::qemu {
namespace {

constexpr int kMostGroups = 256;
constexpr uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE;
constexpr uint64_t kReadAndWrite = kRead | LANDLOCK_ACCESS_FS_WRITE_FILE;
constexpr uint64_t kReadTree = kRead | LANDLOCK_ACCESS_FS_READ_DIR | LANDLOCK_ACCESS_FS_EXECUTE;
constexpr uint64_t kEveryAccess =
    (LANDLOCK_ACCESS_FS_MAKE_SYM << 1) - 1;  // of Landlock's version 1

Result<> become(const User& user) {
  if (user.uid == ::geteuid()) return {};
  if (::setgroups(user.groups.size(), user.groups.data()) != 0 || ::setgid(user.gid) != 0 ||
      ::setuid(user.uid) != 0) {
    return fail_with_errno("only an agent that runs as root can run QEMU as --vm-user");
  }
  return {};
}

// With no new privileges, even root gets no capability back at exec.
Result<> drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::syscall(SYS_capset, &header, none.data()) != 0) {
    return fail_with_errno("can't drop QEMU's capabilities");
  }
  return {};
}

// The agent ends a guest by killing ferry-qemu, and then assumes that QEMU is gone too.
Result<> die_with(pid_t parent) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
    return fail("QEMU's parent has ended");
  }
  scmp_filter_ctx filter = ::seccomp_init(SCMP_ACT_ALLOW);
  const scmp_arg_cmp undoing{0, SCMP_CMP_MASKED_EQ, UINT32_MAX, PR_SET_PDEATHSIG};
  const bool locked =
      ::seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(EPERM), SCMP_SYS(prctl), 1, &undoing) == 0 &&
      ::seccomp_load(filter) == 0;
  ::seccomp_release(filter);
  return locked ? Result<>() : fail("can't load a seccomp filter for QEMU");
}

Result<> limit_files(const std::string& program, std::span<const int> named_fds) {
  const landlock_ruleset_attr handled{.handled_access_fs = kEveryAccess};
  const Fd rules(
      static_cast<int>(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0)));
  if (!rules) return {};
  // A file that this host lacks needs no rule, and neither does a memfd.
  const auto allow = [&](int fd, uint64_t access) {
    const landlock_path_beneath_attr rule{.allowed_access = access, .parent_fd = fd};
    ::syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  };
  const auto allow_path = [&](const char* path, uint64_t access) {
    allow(Fd(::open(path, O_PATH | O_CLOEXEC)).get(), access);
  };
  for (const char* tree : {"/usr", "/lib", "/lib64", "/proc", "/sys"}) allow_path(tree, kReadTree);
  // A QEMU that was built by hand has its firmware and modules beside its bin folder.
  const std::filesystem::path prefix = std::filesystem::path(program).parent_path().parent_path();
  for (const char* tree : {"lib", "share"}) allow_path((prefix / tree).c_str(), kReadTree);
  allow_path(program.c_str(), kRead | LANDLOCK_ACCESS_FS_EXECUTE);
  for (const char* file : {"/etc/ld.so.cache", "/etc/localtime", "/dev/urandom"}) {
    allow_path(file, kRead);
  }
  for (const char* device : {"/dev/null", "/dev/kvm"}) allow_path(device, kReadAndWrite);
  for (const int fd : named_fds) {
    allow(fd, (::fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY ? kRead : kReadAndWrite);
  }
  if (::syscall(SYS_landlock_restrict_self, rules.get(), 0) != 0) {
    return fail_with_errno("can't limit QEMU's files");
  }
  return {};
}

}  // namespace

Result<User> find_user(const std::string& name) {
  if (name.empty()) return User{::geteuid(), ::getegid()};
  const passwd* entry = ::getpwnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): one thread
  if (entry == nullptr) return fail("--vm-user: there is no user " + name);
  User user{entry->pw_uid, entry->pw_gid, std::vector<gid_t>(kMostGroups)};
  int count = kMostGroups;
  ::getgrouplist(name.c_str(), user.gid, user.groups.data(), &count);
  user.groups.resize(std::min(count, kMostGroups));
  return user;
}

Result<> confine(const User& user, pid_t parent, const std::string& program,
                 std::span<const int> named_fds) {
  // The only file that QEMU opens by name for writing is its image, which the agent made.
  for (const int fd : named_fds) {
    if (user.uid != ::geteuid() && (::fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR &&
        ::fchown(fd, user.uid, user.gid) != 0) {
      return fail_with_errno("only an agent that runs as root can run QEMU as --vm-user");
    }
  }
  if (const Result<> changed = become(user); !changed) return changed;
  if (const Result<> dropped = drop_capabilities(); !dropped) return dropped;
  if (const Result<> tied = die_with(parent); !tied) return tied;  // a change of user undoes this
  return limit_files(program, named_fds);
}

}  // namespace ferry::qemu
