#include "programs/qemu/enrolled/notes.h"

#include "wire/machine.h"

namespace ferry::qemu::enrolled {

std::optional<Notes> Notes::read(int image_fd) {
  memory::ForeignLayout layout{};
  Notes notes;
  if (::pread(image_fd, &layout, sizeof layout, 0) != sizeof layout || layout.pid == 0 ||
      ::pread(image_fd, &notes, sizeof notes, sizeof layout) != sizeof notes) {
    return std::nullopt;
  }
  return notes;
}

Result<> Notes::write(const memory::ForeignLayout* layout) const {
  static_assert(sizeof *layout + sizeof *this <= kPageBytes);
  if (::pwrite(guest::kImageFd, this, sizeof *this, sizeof *layout) != sizeof *this ||
      (layout != nullptr && ::pwrite(guest::kImageFd, layout, sizeof *layout, 0) < 0)) {
    return fail_with_errno("can't write in the guest's image");
  }
  return {};
}

Result<> note_description(const std::string& text) {
  const size_t bytes = text.size() + 1;
  if (bytes > wire::kMaxLiveDomainBytes) return fail("its XML is longer than 1 MiB");
  if (std::cmp_equal(::pwrite(guest::kImageFd, text.c_str(), bytes, kPageBytes), bytes)) return {};
  return fail_with_errno("can't write in the guest's image");
}

std::string read_noted_description() {
  std::string text(wire::kMaxLiveDomainBytes, '\0');
  std::ignore = ::pread(guest::kImageFd, text.data(), text.size(), kPageBytes);
  return text.substr(0, text.find('\0'));
}

}  // namespace ferry::qemu::enrolled
