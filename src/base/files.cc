#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/fd.h"

namespace ferry {
namespace {

std::filesystem::path folder_of(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

Result<std::string> read_all(const Fd& file, const std::filesystem::path& path) {
  if (!file) return fail_with_errno("can't read " + path.string());
  std::string text;
  // To grow by doubling would take twice the memory of a large file.
  if (struct stat about; ::fstat(file.get(), &about) == 0 && S_ISREG(about.st_mode)) {
    text.reserve(about.st_size);
  }
  std::array<char, 4096> buffer;
  while (const ssize_t count = ::read(file.get(), buffer.data(), buffer.size())) {
    if (count < 0) return fail_with_errno("can't read " + path.string());
    text.append(buffer.data(), count);
  }
  return text;
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path) {
  return read_all(Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC)), path);
}

Result<std::optional<std::string>> read_file_if_present(const std::filesystem::path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  return read_all(file, path);
}

Result<> write_file(const std::filesystem::path& path, std::string_view text, Readers readers) {
  std::error_code reported_by_open;
  std::filesystem::create_directories(path.parent_path(), reported_by_open);
  const std::string draft = path.string() + ".new";
  ::unlink(draft.c_str());
  const Fd file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                       readers == Readers::kOwner ? 0600 : 0644));
  // One call writes less than 2 GiB, and a short one does not say why.
  for (ssize_t count = 0; file && (count = ::write(file.get(), text.data(), text.size())) > 0;) {
    text.remove_prefix(count);
    if (text.empty()) break;
  }
  if (!file || !text.empty() || ::rename(draft.c_str(), path.c_str()) != 0) {
    const Failure failure = fail_with_errno("can't write " + path.string());
    ::unlink(draft.c_str());
    return failure;
  }
  return {};
}

Result<> write_file_durably(const std::filesystem::path& path, std::string_view text,
                            Readers readers) {
  const std::filesystem::path draft = path.string() + ".draft";
  Result<> done = make_folder_durably(folder_of(path));
  if (done) done = write_file(draft, text, readers);
  if (done) done = sync_to_disk({draft});
  if (done) done = rename_durably(draft, path);
  if (!done) ::unlink(draft.c_str());
  return done;
}

Result<> make_folder_durably(const std::filesystem::path& folder) {
  if (::access(folder.c_str(), F_OK) == 0) return {};
  std::filesystem::path made;
  for (const auto& name : folder) {
    made /= name;
    if (::mkdir(made.c_str(), 0777) == 0) {
      if (auto synced = sync_to_disk({folder_of(made)}); !synced) return synced;
    } else if (errno != EEXIST) {
      return fail_with_errno("can't make " + made.string());
    }
  }
  return {};
}

Result<> rename_durably(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return fail_with_errno("can't write " + to.string());
  return sync_to_disk({folder_of(to)});
}

Result<> sync_to_disk(std::initializer_list<std::filesystem::path> paths) {
  for (const auto& path : paths) {
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fsync(file.get()) != 0) return fail_with_errno("can't save " + path.string());
  }
  return {};
}

}  // namespace ferry
