#include "programs/agent/confinement.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <set>

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// From newer kernels' <linux/landlock.h>. Debian 12's is of version 2.
constexpr uint64_t kTruncate = 1 << 14;
constexpr uint64_t kConnectToSocket = 1 << 16;
constexpr uint64_t kScopeSignals = 1 << 1;

struct Ruleset {
  uint64_t files;
  uint64_t network;
  uint64_t scopes;
};

constexpr uint64_t kRightsToAFile =
    LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE | kTruncate | kConnectToSocket;

Ruleset ruleset_for(long version) {
  // Every right of version 1, but those to run a program and to list a folder.
  Ruleset rules{.files = (2 * LANDLOCK_ACCESS_FS_MAKE_SYM - 1) &
                         ~(LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_DIR)};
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
  struct stat status{};
  if (::fstat(file.get(), &status) != 0 || S_ISLNK(status.st_mode)) return true;
  const landlock_path_beneath_attr rule{
      .allowed_access = S_ISDIR(status.st_mode) ? rights : rights & kRightsToAFile,
      .parent_fd = file.get()};
  ::syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  return true;
}

fs::path real_path(const fs::path& path) {
  std::error_code gives_nothing;
  return path.empty() ? path : fs::canonical(path, gives_nothing);
}

}  // namespace

// Landlock has only rules that allow. So this allows all that lies beside the way to the agent's
// folders.
Result<Fd> make_confinement(const Options& options) {
  const long version =
      ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
  if (version < 1) return Fd();
  const Ruleset rules = ruleset_for(version);
  Fd ruleset(static_cast<int>(::syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0)));
  if (!ruleset) return fail_with_errno("can't confine the guest");

  std::set<fs::path> hidden;
  for (const fs::path& path : {options.tls_dir, options.tls_dir / "key.pem", options.run_dir,
                               options.huge_dir, options.data_dir}) {
    if (const fs::path real = real_path(path); !real.empty()) hidden.insert(real);
  }
  std::set<fs::path> on_the_way;
  for (const fs::path& path : hidden) {
    fs::path above;
    for (const fs::path& part : path) {
      if (hidden.contains(above /= part)) break;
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

}  // namespace ferry::agent
