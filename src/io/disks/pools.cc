#include "io/disks/pools.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <utility>
#include <vector>

#include "base/files.h"

namespace ferry::disks {
namespace {

namespace fs = std::filesystem;
using Mark = wire::DiskMark;

constexpr const char* kOwnerFile = "owner";
// The next mark is written over this file, and the two then change places. So a mark needs no room,
// and a guest can leave a pool that is full.
constexpr const char* kSpareFile = "spare";

// No name has an '@'.
std::string name_of(const Mark& mark) {
  return fmt::format("{}@{}@{}", mark.vm(), mark.generation(), mark.arrived_by());
}

std::string claim_of(const HostId& host, const std::string& pool) {
  return fmt::format("{} {}\n", host.value, pool);
}

int64_t bytes_of(const wire::LocalDisks& disks) {
  return static_cast<int64_t>(wire::has_files(disks) ? wire::mib_of(disks) * kMiB
                                                     : wire::blocks_of(disks) * kPageBytes);
}

int64_t allocated_bytes(const fs::path& folder, const Mark& mark) {
  int64_t bytes = 0;
  for (int disk = 0; disk < mark.disks().blocks_size(); ++disk) {
    struct stat about{};
    if (::stat(DiskFiles::path_of(folder, disk).c_str(), &about) != 0) continue;
    // To delete a base's second name frees nothing.
    if (mark.state() != Mark::SET_ASIDE || about.st_nlink == 1) bytes += about.st_blocks * 512;
  }
  return bytes;
}

Result<> write_spare(const fs::path& folder, const Mark& mark) {
  const fs::path path = folder / kSpareFile;
  const std::string text = mark.SerializeAsString();
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file || std::cmp_not_equal(::pwrite(file.get(), text.data(), text.size(), 0), text.size()) ||
      ::ftruncate(file.get(), static_cast<off_t>(text.size())) != 0 || ::fsync(file.get()) != 0) {
    return fail_with_errno("can't write " + path.string());
  }
  return {};
}

// A new copy has no mark to exchange, and some file systems can't.
Result<> put_spare_in_place(const fs::path& folder) {
  const fs::path spare = folder / kSpareFile;
  const fs::path mark = folder / kMarkFile;
  if (::renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, mark.c_str(), RENAME_EXCHANGE) != 0) {
    return rename_durably(spare, mark);
  }
  return sync_to_disk({folder});
}

// If it has no mark, and so no disks either.
void remove_unmarked(const fs::path& folder) {
  if (::faccessat(AT_FDCWD, (folder / kMarkFile).c_str(), F_OK, AT_EACCESS) == 0 ||
      errno != ENOENT) {
    return;
  }
  ::unlink((folder / kSpareFile).c_str());
  ::rmdir(folder.c_str());
}

Result<std::vector<fs::path>> list(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    entries.push_back(*entry);
  }
  if (error) return fail("can't read " + folder.string() + ": " + error.message());
  return entries;
}

}  // namespace

Pools::Pools(HostId owner, const std::map<std::string, fs::path>& folders,
             std::vector<std::string> device_folders)
    : owner_(std::move(owner)), device_folders_(std::move(device_folders)) {
  const MutexLock lock(mutex_);
  for (const auto& [name, folder] : folders) pools_[name].folder = (folder / "").parent_path();
}

wire::PoolsView Pools::view() const {
  const MutexLock lock(mutex_);
  wire::PoolsView view;
  for (const auto& [name, pool] : pools_) {
    view.has_looked &= pool.is_known;
    wire::DiskPool& shown = view.pools.emplace_back();
    shown.set_name(name);
    shown.set_free_mib(pool.trouble.empty() ? pool.free_bytes / kMiB : 0);
    shown.set_trouble(pool.trouble);
  }
  for (const auto& [folder, mark] : marks_) view.marks.push_back(mark);
  return view;
}

Result<fs::path> Pools::folder_of(const std::string& pool) const {
  const MutexLock lock(mutex_);
  const auto found = pools_.find(pool);
  if (found == pools_.end()) return fail("the host has no pool called " + pool);
  if (!found->second.is_read) {
    return fail(fmt::format("the pool {} can't be used: {}", pool, found->second.trouble));
  }
  return found->second.folder;
}

// The pool's folder is never made, since its storage may have yet to be mounted.
Result<> Pools::check_owner(const std::string& name, const fs::path& pool) const {
  const std::string ours = claim_of(owner_, name);
  if (::faccessat(AT_FDCWD, pool.c_str(), F_OK, AT_EACCESS) != 0) {
    return fail_with_errno(pool.string());
  }
  const auto owner = read_file_if_present(pool / kOwnerFile);
  if (!owner) return fail(owner.error());
  if (!owner->has_value()) return write_file_durably(pool / kOwnerFile, ours, Readers::kEveryone);
  if (**owner == ours) return {};
  return fail(pool.string() + " belongs to another host or pool, as its file 'owner' says");
}

// By this host, which claims a pool before it makes any copy there.
bool Pools::is_never_used(const std::string& name, const fs::path& pool) const {
  const auto owner = read_file_if_present(pool / kOwnerFile);
  return owner && *owner != claim_of(owner_, name) && list(pool);
}

// A folder without a mark is not ours. One whose mark is damaged is left alone, and keeps no other
// guest from leaving. New folders come with storage that is mounted late.
Result<> Pools::read_marks(const std::string& name, const fs::path& pool) {
  const Result<std::vector<fs::path>> folders = list(pool);
  if (!folders) return fail(folders.error());
  const Marks known = marks_in(pool);
  Marks found;
  Result<> sound;
  for (const fs::path& folder : *folders) {
    if (std::ranges::count(folder.filename().string(), '@') != 2 || known.contains(folder)) {
      continue;
    }
    const auto text = read_file_if_present(folder / kMarkFile);
    if (text && !text->has_value()) continue;
    Mark mark;
    if (!text) {
      sound = fail(text.error());
    } else if (!mark.ParseFromString(**text) || !wire::check_disks(mark.disks())) {
      sound = fail((folder / kMarkFile).string() + " is damaged");
    } else if (name_of(mark) == folder.filename().string()) {  // or it is somebody's backup
      found.emplace(folder, std::move(mark));
    }
  }
  const MutexLock lock(mutex_);
  // The last agent may have died before it had synced one.
  for (const auto& [folder, mark] : found) unsure_.insert(folder);
  marks_.merge(found);
  pools_.at(name).is_read = true;
  return sound;
}

Pools::Marks Pools::marks_in(const fs::path& pool) const {
  const MutexLock lock(mutex_);
  Marks found;
  for (const auto& [folder, mark] : marks_) {
    if (folder.parent_path() == pool) found.emplace(folder, mark);
  }
  return found;
}

// Gives the bytes that are free without any deletion. A model's copy counts at its full size, so no
// model finds its pool full. A real VM is promised room only while it arrives.
Result<int64_t> Pools::measure(const std::string& name, const fs::path& pool) {
  struct statvfs about{};
  if (::statvfs(pool.c_str(), &about) != 0) return fail_with_errno(pool.string());
  auto free = static_cast<int64_t>(about.f_bavail * about.f_frsize);
  int64_t set_aside = 0;
  for (const auto& [folder, mark] : marks_in(pool)) {
    const int64_t allocated = allocated_bytes(folder, mark);
    if (mark.state() == Mark::SET_ASIDE) {
      set_aside += allocated;
    } else if (!wire::has_files(mark.disks()) || mark.state() == Mark::ARRIVING) {
      free -= std::max<int64_t>(bytes_of(mark.disks()) - allocated, 0);
    }
  }
  const MutexLock lock(mutex_);
  pools_.at(name).free_bytes = static_cast<uint64_t>(std::max<int64_t>(free + set_aside, 0));
  return free;
}

void Pools::refresh(Duration unix_now) {
  MutexLock lock(mutex_);
  const std::map<std::string, Pool> pools = pools_;
  lock.unlock();
  const auto due_at_s = static_cast<uint64_t>(std::max(unix_now - kGracePeriod, 0ns) / 1s);
  for (const auto& [name, pool] : pools) {
    Result<> sound = check_owner(name, pool.folder);
    const Marks marks = sound ? marks_in(pool.folder) : Marks();
    for (const auto& [folder, mark] : marks) {
      const bool is_removed =
          ::faccessat(AT_FDCWD, folder.c_str(), F_OK, AT_EACCESS) != 0 && errno == ENOENT;
      const bool is_due = mark.set_aside_at_s() <= due_at_s && may_delete(folder, mark);
      if (sound && (is_removed || is_due)) sound = erase(folder);
    }
    if (sound) sound = read_marks(name, pool.folder);
    const bool is_known = pool.is_known || sound || is_never_used(name, pool.folder);
    if (sound && ::faccessat(AT_FDCWD, pool.folder.c_str(), W_OK, AT_EACCESS) != 0) {
      sound = fail_with_errno(pool.folder.string());
    }
    if (sound) {
      const Result<int64_t> free = measure(name, pool.folder);
      if (!free) sound = fail(free.error());
    }
    const MutexLock relock(mutex_);
    pools_.at(name).trouble = sound ? "" : sound.error();
    pools_.at(name).is_known = is_known;
  }
}

// Somebody may have started a VM from a copy's own folder, to get its data back.
bool Pools::may_delete(const fs::path& folder, const Mark& mark) const {
  return mark.state() == Mark::SET_ASIDE &&
         NamedCopy({folder.parent_path(), folder, device_folders_}, mark).check_unwritten();
}

// The mark goes last, so that a deletion which is cut short is taken up again.
Result<> Pools::erase(const fs::path& folder) {
  std::error_code error;
  for (const fs::path& file : list(folder).value_or(std::vector<fs::path>())) {
    if (!error && file.filename() != kMarkFile) fs::remove(file, error);
  }
  if (!error) fs::remove_all(folder, error);
  if (error) return fail("can't delete " + folder.string() + ": " + error.message());
  const MutexLock lock(mutex_);
  marks_.erase(folder);
  unsure_.erase(folder);
  return {};
}

// Deletes what has been set aside for longest, but nothing unless that makes enough room.
Result<> Pools::make_room(const wire::LocalDisks& disks, const fs::path& pool) {
  const Result<int64_t> measured = measure(disks.pool(), pool);
  if (!measured) return fail(measured.error());
  std::multimap<uint64_t, std::pair<fs::path, int64_t>> by_age;
  for (const auto& [folder, mark] : marks_in(pool)) {
    if (!may_delete(folder, mark)) continue;
    by_age.emplace(mark.set_aside_at_s(), std::pair(folder, allocated_bytes(folder, mark)));
  }
  int64_t free = *measured;
  std::vector<fs::path> doomed;
  for (const auto& [at, copy] : by_age) {
    if (free >= bytes_of(disks)) break;
    doomed.push_back(copy.first);
    free += copy.second;
  }
  if (free < bytes_of(disks)) {
    return fail(fmt::format("no room in the pool {}: {} MiB needed, {} free", disks.pool(),
                            wire::mib_of(disks),
                            static_cast<uint64_t>(std::max<int64_t>(free, 0)) / kMiB));
  }
  for (const fs::path& folder : doomed) {
    if (Result<> erased = erase(folder); !erased) return erased;
  }
  return {};
}

Result<DiskFiles> Pools::create(const Mark& mark) {
  const Result<fs::path> pool = folder_of(mark.disks().pool());
  if (!pool) return fail(pool.error());
  const Result<> ours = check_owner(mark.disks().pool(), *pool);
  if (!ours) return fail(ours.error());
  if (wire::has_files(mark.disks())) return create_named(mark, *pool);
  const fs::path folder = *pool / name_of(mark);
  const Marks marks = marks_in(*pool);
  if (const auto found = marks.find(folder); found != marks.end()) {
    const Mark::State state = found->second.state();
    if (mark.arrived_by().empty() || (state != Mark::ARRIVING && state != Mark::CURRENT)) {
      return fail("an earlier copy of its disks is still in " + folder.string());
    }
    const Result<wire::DiskPosition> position = DiskFiles::position_in(folder);
    if (!position) return fail(position.error());
    const bool has_begun = position->round() > 0 || position->from() > 0;
    return DiskFiles::open(folder, mark.disks(),
                           has_begun ? DiskFiles::Use::kWrite : DiskFiles::Use::kCreate);
  }

  Result<> made = make_room(mark.disks(), *pool);
  if (made) made = make_folder(folder, mark);
  if (!made) return fail(made.error());
  return DiskFiles::open(folder, mark.disks(), DiskFiles::Use::kCreate);
}

Result<DiskFiles> Pools::reopen(const Mark& mark) {
  const Result<fs::path> pool = folder_of(mark.disks().pool());
  if (!pool) return fail(pool.error());
  if (!marks_in(*pool).contains(*pool / name_of(mark))) {
    return fail("its copy of the disks is gone");
  }
  return create(mark);
}

Result<> Pools::make_folder(const fs::path& folder, const Mark& mark) {
  remove_unmarked(folder);  // if an agent died before it could mark it
  if (::mkdir(folder.c_str(), 0700) != 0) return fail_with_errno("can't make " + folder.string());
  // Before the mark is known, since from then on the other thread may change it.
  Result<> made = write_spare(folder, mark);
  if (made) made = put_spare_in_place(folder);
  if (made) made = write_spare(folder, mark);
  if (made) {
    const MutexLock lock(mutex_);
    marks_[folder] = mark;
  } else {
    remove_unmarked(folder);
  }
  if (made) made = sync_to_disk({folder.parent_path()});
  // If this fails, the next refresh tells of the trouble.
  if (made) std::ignore = measure(mark.disks().pool(), folder.parent_path());
  return made;
}

Result<NamedCopy> Pools::named_copy(const Mark& mark) const {
  const Result<fs::path> pool = folder_of(mark.disks().pool());
  if (!pool) return fail(pool.error());
  return NamedCopy({*pool, *pool / name_of(mark), device_folders_}, mark);
}

Result<DiskFiles> Pools::create_named(const Mark& mark, const fs::path& pool) {
  const fs::path folder = pool / name_of(mark);
  const NamedCopy copy({pool, folder, device_folders_}, mark);
  const Marks marks = marks_in(pool);
  const auto found = marks.find(folder);
  if (found != marks.end() &&
      (found->second.state() == Mark::SET_ASIDE || found->second.state() == Mark::KEPT ||
       found->second.is_withdrawn())) {
    return fail("an earlier copy of its disks is still in " + folder.string());
  }
  Result<> made;
  if (found == marks.end() && !mark.is_sources()) {
    // A VM may come straight back, or be sent again at once.
    std::vector<fs::path> earlier;
    for (const auto& [other, its] : marks) {
      if (its.vm() != mark.vm()) continue;
      for (int disk = 0; disk < its.disks().files_size(); ++disk) {
        earlier.push_back(DiskFiles::path_of(other, disk));
      }
    }
    made = copy.check_paths_free(earlier);
    if (made) made = make_room(mark.disks(), pool);
  }
  if (made && found == marks.end()) made = make_folder(folder, mark);
  if (!made) return fail(made.error());
  if (mark.is_sources()) return copy.open_to_read();
  const Result<wire::DiskPosition> position = DiskFiles::position_in(folder);
  if (!position) return fail(position.error());
  return copy.open_to_write(/*has_begun=*/position->round() > 0 || position->from() > 0);
}

Result<> Pools::publish(const Mark& mark) {
  const Result<fs::path> pool = folder_of(mark.disks().pool());
  if (!pool) return fail(pool.error());
  const Marks marks = marks_in(*pool);
  const auto found = marks.find(*pool / name_of(mark));
  if (found == marks.end() || found->second.state() != Mark::ARRIVING ||
      found->second.is_withdrawn()) {
    return fail("its copy of the disks is gone");
  }
  return NamedCopy({*pool, found->first, device_folders_}, mark).publish();
}

std::optional<Pools::Marks::value_type> Pools::find_true_copy(const std::string& vm,
                                                              uint64_t generation) const {
  const MutexLock lock(mutex_);
  for (const auto& entry : marks_) {
    const Mark& mark = entry.second;
    if (mark.vm() == vm && mark.generation() == generation && wire::may_be_true(mark)) return entry;
  }
  return std::nullopt;
}

Result<DiskFiles> Pools::read(const std::string& vm, uint64_t generation) const {
  const auto copy = find_true_copy(vm, generation);
  if (!copy) return fail("its disks are in no pool of this host");
  return DiskFiles::open(copy->first, copy->second.disks(), DiskFiles::Use::kRead);
}

// A destination whose storage has failed can still refuse its guest, if the mark never changed.
Result<> Pools::save(const fs::path& folder, const Mark& mark) {
  MutexLock lock(mutex_);
  const auto found = marks_.find(folder);
  const bool is_sure = !unsure_.contains(folder);
  if (is_sure && found != marks_.end() &&
      found->second.SerializeAsString() == mark.SerializeAsString()) {
    return {};
  }
  lock.unlock();
  // Otherwise the storage may still take the spare for the mark.
  Result<> saved = is_sure ? Result<>() : sync_to_disk({folder});
  if (saved) saved = write_spare(folder, mark);
  if (!saved) return saved;
  saved = put_spare_in_place(folder);
  lock.lock();
  if (saved) {
    marks_[folder] = mark;
    unsure_.erase(folder);
  } else {
    unsure_.insert(folder);
  }
  return saved;
}

// The VM runs here, so the marks of its earlier moves say only that its files are true. From now on
// they may not be.
Result<> Pools::set_leaving(const Mark& next) {
  const Result<fs::path> pool = folder_of(next.disks().pool());
  if (!pool) return fail(pool.error());
  const fs::path folder = *pool / name_of(next);
  const Marks marks = marks_in(*pool);
  const auto found = marks.find(folder);
  if (found == marks.end() || !wire::may_be_true(found->second) || found->second.is_withdrawn()) {
    return fail("its copy of the disks is gone");
  }
  for (const auto& [other, its] : marks) {
    if (other == folder || its.vm() != next.vm() || its.generation() != next.generation() ||
        !wire::may_be_true(its) || its.is_withdrawn()) {
      continue;
    }
    if (Result<> erased = erase(other); !erased) return erased;
  }
  const Result<> synced = sync_to_disk({*pool});
  return synced ? save(folder, next) : synced;
}

Result<> Pools::set_mark(const Mark& next) {
  if (next.state() == Mark::LEAVING && wire::has_files(next.disks())) return set_leaving(next);
  if (next.state() == Mark::LEAVING) {
    const auto copy = find_true_copy(next.vm(), next.generation());
    if (!copy) return fail("its disks are in no pool of this host");
    Mark leaving = next;
    leaving.set_arrived_by(copy->second.arrived_by());
    return save(copy->first, leaving);
  }
  const Result<fs::path> pool = folder_of(next.disks().pool());
  if (!pool) return fail(pool.error());
  const fs::path folder = *pool / name_of(next);
  const Marks marks = marks_in(*pool);
  const auto found = marks.find(folder);
  if (found != marks.end() && found->second.state() != Mark::SET_ASIDE) return save(folder, next);
  if (next.state() == Mark::ARRIVING) return {};
  return fail("its copy of the disks is gone");
}

// Promise 6: the paths change before the mark does, so a crash has that done again. An agent may
// have died after it had withdrawn the files, and before it could note that.
Result<> Pools::move_files(const Mark& old, Mark::State state) const {
  const Result<NamedCopy> copy = named_copy(old);
  if (!copy) return fail(copy.error());
  if (state == Mark::UNMARKED && old.state() == Mark::CURRENT) return {};
  return state == Mark::CURRENT || state == Mark::UNMARKED ? copy->publish() : copy->withdraw();
}

Result<> Pools::replace_mark(const Mark& old, Mark::State state, Duration unix_now) {
  MutexLock lock(mutex_);
  const auto found = std::ranges::find_if(marks_, [&](const auto& entry) {
    return entry.second.SerializeAsString() == old.SerializeAsString();
  });
  if (found == marks_.end() || old.state() == Mark::SET_ASIDE) return {};
  const fs::path folder = found->first;
  lock.unlock();
  Mark next = old;
  next.set_state(state);
  if (wire::has_files(old.disks())) {
    if (Result<> moved = move_files(old, state); !moved) return moved;
    if (state == Mark::UNMARKED) {
      // A mark that came back after a loss of power would put true files in doubt.
      const Result<> erased = erase(folder);
      return erased ? sync_to_disk({folder.parent_path()}) : erased;
    }
    next.set_is_withdrawn(state != Mark::CURRENT);
    if (state == Mark::LEAVING || state == Mark::KEPT) return save(folder, next);
  }
  next.clear_leaving_by();
  next.clear_destination();
  next.clear_lock();
  if (state == Mark::SET_ASIDE) next.set_set_aside_at_s(static_cast<uint64_t>(unix_now / 1s));
  return save(folder, next);
}

}  // namespace ferry::disks
