#include "programs/agent/image_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cerrno>
#include <cstdlib>
#include <iostream>

#include "base/log.h"

namespace ferry::agent {

namespace fs = std::filesystem;

ImageFolder::ImageFolder(Runtime& runtime)
    : runtime_(runtime),
      parents_{runtime.options.run_dir / "small_images"},
      pools_(std::make_shared<memory::PagePools>(runtime.options.kernel_root,
                                                 runtime.options.run_dir / "loans")) {
  if (!runtime.options.huge_dir.empty()) parents_.push_back(runtime.options.huge_dir);
}

Result<> ImageFolder::make_parents() const {
  for (const fs::path& parent : parents_) {
    std::error_code ignored;
    fs::create_directories(parent, ignored);
    struct statfs status{};
    if (::statfs(parent.c_str(), &status) != 0 || status.f_type != TMPFS_MAGIC) {
      return fail(parent.string() + " must be a folder on a tmpfs, to hold guests' memory");
    }
  }
  return {};
}

fs::path ImageFolder::find(const fs::path& name) const {
  std::error_code ignored;
  return (fs::exists(parents_.front() / name, ignored) ? parents_.front() : parents_.back()) / name;
}

ImageFolder::Charge ImageFolder::charge(uint64_t pages) {
  pages_held_ += pages;
  return {&pages_held_, [pages](std::atomic<uint64_t>* held) { *held -= pages; }};
}

Result<ImageFolder::Memory> ImageFolder::create(const fs::path& name, const wire::VmSpec& spec) {
  const fs::path folder = (spec.huge_pages() ? parents_.back() : parents_.front()) / name;
  std::error_code ignored;
  fs::create_directories(folder, ignored);
  Result<Memory> created = memory::GuestMemory::create(spec, folder);
  if (!created) remove(name);
  return created;
}

bool ImageFolder::has(const fs::path& name) const {
  std::error_code ignored;
  return fs::exists(find(name) / memory::Image::kFileName, ignored);
}

Result<ImageFolder::Memory> ImageFolder::open(const fs::path& name) const {
  const fs::path folder = find(name);
  errno = 0;
  Result<Memory> opened = memory::GuestMemory::open(folder);
  if (!opened && (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == EAGAIN)) {
    flush_log();
    std::cerr << "ferry-agent: can't tell yet whether a move needs " << folder.string() << ": "
              << opened.error() << '\n';
    std::_Exit(1);
  }
  return opened;
}

Result<ImageFolder::Memory> ImageFolder::open_running(const fs::path& name,
                                                      const wire::VmSpec& spec) const {
  const fs::path folder = find(name);
  Fd image(::open((folder / memory::Image::kFileName).c_str(), O_RDWR | O_CLOEXEC));
  const Fd control(
      ::open((folder / memory::ControlBlock::kFileName).c_str(), O_RDONLY | O_CLOEXEC));
  if (!image || !control) return fail_with_errno("can't open " + folder.string());
  Result<memory::PageLog> page_log = memory::PageLog::create(spec.pages());
  if (!page_log) return fail(page_log.error());
  page_log->set_dirty({0, spec.pages()});
  return memory::GuestMemory::adopt(spec, std::move(image),
                                    Fd(::fcntl(page_log->fd(), F_DUPFD_CLOEXEC, 0)), control.get());
}

std::shared_ptr<memory::GuestMemory> ImageFolder::share(Memory memory, Charge charge) {
  return {memory.release(), [this, charge](memory::GuestMemory* unused) mutable {
            runtime_.upkeep.post([unused, charge = std::move(charge)] { delete unused; });
          }};
}

void ImageFolder::lend_to(const memory::Image& image, const fs::path& name,
                          const wire::VmSpec& spec) {
  // A QEMU that Ferry did not start has taken its huge pages itself.
  if (wire::pooled_pages(spec.regions()) == 0 || image.foreign() != nullptr) return;
  const fs::path file = find(name) / memory::Image::kFileName;
  image.draw_on(std::make_unique<memory::PagePools::Loan>(pools_, file, image.fd(), spec.regions()),
                spec.regions());
}

void ImageFolder::keep_repaying() {
  runtime_.upkeep.post([this, pools = pools_, &host = runtime_.host] {
    pools->repay();
    host.after(1s, [this] { keep_repaying(); });
  });
}

// It removes only the files that are ours, in case the operator keeps others on that tmpfs.
void ImageFolder::remove(const fs::path& name, Charge charge) {
  const fs::path folder = find(name);
  const fs::path image = folder / memory::Image::kFileName;
  // Without this descriptor, unlink() might free the memory itself, on this thread.
  const auto held = std::make_shared<Fd>(::open(image.c_str(), O_RDONLY | O_CLOEXEC));
  if (*held && !charge) charge = this->charge(::lseek(held->get(), 0, SEEK_END) / kPageBytes);
  ::unlink((folder / memory::ControlBlock::kFileName).c_str());
  ::unlink(image.c_str());
  // A ferry-qemu may have died in the moment for which the image has a second name, for AppArmor.
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone), end; !gone && entry != end;
       entry.increment(gone)) {
    if (entry->path().stem() == memory::Image::kFileName) ::unlink(entry->path().c_str());
  }
  ::rmdir(folder.c_str());
  runtime_.upkeep.post([held, charge] { *held = Fd(); });
}

}  // namespace ferry::agent
