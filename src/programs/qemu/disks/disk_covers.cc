#include "programs/qemu/disks/disk_covers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "io/memory/shared_file.h"

namespace ferry::qemu {
namespace {

constexpr int kImageFdSet = 0xfe78;  // libvirt counts its own from zero

std::string cover_name(uint64_t index) { return fmt::format("ferry-cover-{}", index); }

// A qcow2 image of no size: a header, whose numbers are big-endian, and an empty table.
Result<Fd> open_empty_image() {
  constexpr int kClusterBits = 9;
  std::string image = "QFI\xfb";
  image.resize(size_t{2} << kClusterBits);
  image[7] = 2;  // the version
  image[23] = kClusterBits;
  image[54] = 2;  // the table of reference counts is at 0x200
  image[59] = 1;  // and has one cluster
  const Fd file(::memfd_create("ferry-cover", MFD_CLOEXEC));
  if (::write(file.get(), image.data(), image.size()) != std::ssize(image)) {
    return fail_with_errno("can't make an empty image");
  }
  return memory::reopen(file.get(), O_RDONLY);
}

Result<> cover_disks(Qmp& qemu, const std::vector<std::string>& nodes) {
  if (nodes.empty()) return {};
  const Result<Fd> image = open_empty_image();
  if (!image) return fail(image.error());
  const Result<Json> given = qemu.exchange("add-fd", {{"fdset-id", kImageFdSet}}, image->get());
  if (!given) return fail(given.error());
  const boost::json::object file{{"driver", "file"},
                                 {"filename", fmt::format("/dev/fdset/{}", kImageFdSet)},
                                 {"locking", "off"}};
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Result<> added = qemu.order("blockdev-add", {{"driver", "qcow2"},
                                                       {"node-name", cover_name(index)},
                                                       {"read-only", true},
                                                       {"backing", nodes[index]},
                                                       {"file", file}});
    if (!added) return fail("QEMU can't guard a disk: " + added.error());
  }
  return {};
}

}  // namespace

Result<> DiskCovers::put_on(const std::vector<std::string>& nodes) {
  if (nodes == covered_) return {};
  Result<> done = take_off();
  if (!done) return done;
  count_ = nodes.size();
  done = note_();
  if (done) done = cover_disks(qemu_, nodes);
  if (done) covered_ = nodes;
  return done;
}

Result<> DiskCovers::take_off() {
  if (!may_exist()) return {};
  covered_.clear();
  for (uint64_t index = 0; index < count_; ++index) {
    Result<> removed = qemu_.order("blockdev-del", {{"node-name", cover_name(index)}});
    if (!removed && !removed.error().starts_with("Failed to find node")) return removed;
  }
  std::ignore = qemu_.call("remove-fd", {{"fdset-id", kImageFdSet}});
  count_ = 0;
  return note_();
}

}  // namespace ferry::qemu
