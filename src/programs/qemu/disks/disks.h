#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"
#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {

// What a path led to at some moment: a file's inode, or a block device's number.
struct Sighting {
  static Sighting of(const std::string& path);
  bool operator==(const Sighting&) const = default;

  std::string path;
  dev_t device = 0;
  ino_t inode = 0;
};

struct Layer {
  pugi::xml_node node;  // the <disk>, or one of its <backingStore>s
  std::string path;
  std::string place;  // its target, and how deep it lies in that disk's backing chain
};

// Each disk and backing file that has a path, of the document's first domain.
std::vector<Layer> layers_in(const pugi::xml_document& document);

// What each of QEMU's block nodes was opened on, by the node's name.
using OpenedFiles = std::map<std::string, Sighting>;

// Block devices have no locks that two hosts share, and their names differ from host to host. So
// this gives each of a domain's block devices with the identifier that it has on every host, as
// Description::devices. It fails if one has no such identifier.
Result<std::string> identify_block_devices(const std::string& domain_xml,
                                           const std::string& sysfs = "/sys");

// Fails if the storage can't read one of a domain's images that have a format, such as qcow2. One
// that this process may not read passes, and so does a network disk. It may block for as long as
// the storage does.
Result<> check_images_readable(const std::string& domain_xml);

// A domain's disks and their backing files, opened apart from QEMU so that its locks show. Network
// disks have the same names everywhere, and are left out.
class Disks {
 public:
  static Result<Disks> open(const std::string& domain_xml);
  // The same for a source. It also fails unless they are the very files that QEMU has opened, and
  // all of those. For any other, such as a qcow2 image's data file, nothing would show that a
  // destination has the same one.
  static Result<Disks> open_to_offer(const std::string& domain_xml, const OpenedFiles& opened);

  // Fails if a disk's path no longer leads to what QEMU opened by that path.
  Result<> check_opened(const OpenedFiles& opened) const;
  // Fails if a disk's path no longer leads to what it did. QEMU opens a disk again by its path
  // whenever it gives it up or takes it over.
  Result<> check_paths() const;
  // A source marks each file with a lock of its own, which lasts as long as this object and says
  // which of the VM's disks the file is. The destination looks for those marks, to know that it has
  // opened the very same files, each in its own place.
  // It fails if a path no longer leads to a file that this QEMU has open.
  Result<> mark(const VmId& vm, Generation generation, pid_t qemu) const;
  // A destination whose libvirt has once opened a backing file on NFSv4 may hold its delegation for
  // writing, and then sees no mark. True if there is any such file, which must be marked again.
  bool recall_delegations();
  // A reason for each disk that is not the one that the source has in that place.
  std::vector<std::string> find_strangers(const Description& offered, const VmId& vm,
                                          Generation generation,
                                          const std::string& sysfs = "/sys") const;

  // The path of a writable disk file that some QEMU, on any host, has open for writing; or of one
  // that none has. Empty if there is no such disk.
  std::string find_locked(bool locked) const;

 private:
  struct Disk {
    Sighting seen;
    std::string place;  // its target, and how deep it lies in that disk's backing chain
    bool exclusive;
    Fd file;  // none for a block device
  };

  std::vector<Disk> disks_;
};

}  // namespace ferry::qemu
