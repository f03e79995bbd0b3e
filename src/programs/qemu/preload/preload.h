#pragma once

// What ferry-qemu and the library that is preloaded into QEMU say to each other. The library does
// only what no other process can do for QEMU.

#include <cstddef>
#include <cstdint>

namespace ferry::qemu::preload {

// ferry-emulator lists four descriptors in this environment variable: the socket to ferry-qemu, the
// image, QEMU's new standard error, and /dev/userfaultfd for an incoming VM or else -1.
// A fifth number is 1 if libvirt's first `cont` is to be answered as after kFakeCont.
constexpr const char* kDescriptorsVariable = "FERRY_DESCRIPTORS";

// Before QEMU's main() runs, the library sends one packet: an errno or 0, and these descriptors.
enum Descriptor {
  kLog,  // the standard error that libvirt gave QEMU
  kMaps,
  kPagemap,
  kTrackingUserfault,
  kSamplingUserfault,
  kPageUserfault,
  kDescriptors
};

// ferry-qemu's own ends of its links to QEMU. The library keeps copies, so that they outlast it. If
// it ends, the library calls its successor, and sends that first packet again and then these.
enum Spare { kSpareLog, kSpareMonitor, kSpareErrors, kSpareLifeline, kSpares };

constexpr size_t kMostEventBytes = 4096;

// Comes on ferry-qemu's monitor before each SHUTDOWN. Its `pid` is of the libvirtd that last
// connected to QEMU, or 0.
constexpr const char* kLibvirtEvent = "FERRY_LIBVIRT";

// ferry-qemu and the library fake an arrival's post-copy together, and a pair that does it in two
// ways can't end libvirt's job. An upgrade makes such a pair if it comes between their starts, so
// each side refuses another number. Raise it when those steps change. Up to 0.4 there was none.
constexpr int kArrivalVersion = 1;
constexpr const char* kReplacedInArrival = "Ferry's package was replaced as the VM began to arrive";

// Each of these is answered by an errno or 0. Its packet may go on with events, which those that
// tell libvirt something send first. The numbers stay, since an enrolment can outlast an upgrade.
struct Request {
  enum Kind {
    kAdvise,      // call madvise()
    kSayStopped,  // send libvirt the event STOP
    kSayResumed,  // or RESUME
    kSealImage,   // leave QEMU no descriptor by which it could read or write the image
    kDeafen,      // keep QEMU from reading any command
    kListenToUs,  // or any of libvirt's
    kListen,      // or let it read all again. Until one of these three, an incoming VM's
                  // QEMU refuses libvirt's `cont`
    kSayAsleep,   // send libvirt the event SUSPEND, and refuse its `stop` until the VM runs
    kDoubt,       // have QEMU refuse libvirt's `migrate`, until libvirt sends a `stop`
    kTrust,       // or until this
    kSay,         // send libvirt only the packet's events
    kFakeCont,    // likewise, and refuse its `stop`; keep its next `cont` from QEMU, and answer
                  // that the VM now sleeps
    kFindLockManager,  // fail unless libvirt has registered this QEMU with one
    kEndFakeCont,      // fail unless that `cont` has come
    kSayInJob,         // as kSay, but fail unless libvirt waits for an answer. Needs kListenToUs
    kGreet,            // let a libvirtd that has restarted before the Run end its job
    kFindJob,          // fail unless libvirt waits for an answer. Needs kListenToUs
    kFakePostcopy,     // tell libvirt that post-copy has begun, fake its `cont`, and have that
                       // post-copy break
    kEndFakePostcopy,  // libvirt has completed it
    kBeSpared,         // have a libvirtd that has restarted find a running VM, but not end its job.
                       // Fail until it has
    kFindAttention,    // fail unless libvirt waits for a post-copy to begin
    kForgetCommands,   // of libvirt's, for the next request
    kFindOnlyQueries,  // fail if libvirt has given a command since that may change a device
    kFindSanlock,      // fail unless that is its lock manager
    kMatchArrival,     // fail unless `advice` is kArrivalVersion
    kHoldLibvirt,      // keep QEMU from reading libvirt's commands, whatever its hearing is
    kReleaseLibvirt,   // until this
    kKeepSpares,       // they come with it, and the successor's address is in place of events
    kDropSpares,       // and call nobody
  } kind;
  int advice;
  uint64_t address;
  uint64_t bytes;
};

}  // namespace ferry::qemu::preload
