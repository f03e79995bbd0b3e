#include "programs/qemu/launch.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <filesystem>

#include "programs/qemu/files.h"
#include "programs/qemu/host.h"
#include "wire/machine.h"

namespace ferry::qemu {
namespace {

using wire::Machine;

Fd copy_of(int fd) { return Fd(::fcntl(fd, F_DUPFD_CLOEXEC, 0)); }

void add_board(Child::Plan& plan, const wire::VmSpec& spec, int image_fd) {
  const Machine& machine = spec.machine();
  const uint64_t mib = spec.pages() * kPageBytes / kMiB;
  // "pc.ram" is what a stock QEMU calls its RAM, and adoption needs the names to match. Unless it
  // is aligned, the VM gets no huge mappings.
  plan.add({"-object",
            fmt::format("memory-backend-file,id=pc.ram,size={}M,share=on,align=2M,mem-path={}", mib,
                        plan.pass_by_name(copy_of(image_fd)))});
  plan.add({"-machine", machine.type() + ",memory-backend=pc.ram", "-m", fmt::format("{}M", mib)});
  plan.add({"-accel", machine.accelerator() == wire::KVM ? "kvm" : "tcg"});
  plan.add({"-cpu", machine.cpu() + ",enforce", "-smp", std::to_string(spec.vcpus())});
  if (!machine.stock_board()) {
    plan.add({"-machine", "sata=off,smbus=off", "-global", "apic-common.vapic=off"});
  }
  plan.add({"-no-shutdown", "-S"});
  if (machine.vga_pci_slot() != 0) {
    plan.add({"-device", fmt::format("VGA,addr={:#x}", machine.vga_pci_slot())});
  }
}

Result<> add_kernel(Child::Plan& plan, const wire::Hypervisor& host, const Machine& machine) {
  for (const auto& [option, path] :
       {std::pair("-kernel", machine.kernel()), std::pair("-initrd", machine.initrd())}) {
    if (path.empty()) continue;
    Result<Fd> file = open_vm_file(host, path, false);
    if (!file) return fail(file.error());
    plan.add({option, plan.pass_by_name(std::move(*file))});
  }
  if (!machine.command_line().empty()) plan.add({"-append", machine.command_line()});
  return {};
}

// Disks go through the host's page cache. With direct I/O the device would write guest memory
// behind the back of the write tracker. QEMU drops the cache when it takes a disk over.
Result<> add_disks(Child::Plan& plan, const wire::Hypervisor& host, const Machine& machine,
                   std::vector<Launched::Disk>& disks) {
  for (const Machine::Disk& disk : machine.disks()) {
    Result<Fd> file = open_disk(host, disk);
    if (!file) return fail(file.error());
    Fd ours(::open(fmt::format("/proc/self/fd/{}", file->get()).c_str(), O_RDONLY | O_CLOEXEC));
    if (!ours) return fail_with_errno("can't open " + disk.path());
    disks.push_back({disk.path(), !disk.read_only(), std::move(ours)});
    const bool is_device = std::filesystem::is_block_file(disk.path());
    const uint32_t slot = disk.pci_slot();
    plan.add({"-add-fd", fmt::format("fd={},set={}", plan.pass(std::move(*file)), slot)});
    const std::string node = fmt::format("disk{}", slot);
    const boost::json::object options{
        {"node-name", node},
        {"driver", disk.format() == Machine::Disk::RAW ? "raw" : "qcow2"},
        {"read-only", disk.read_only()},
        {"file",
         {{"driver", is_device ? "host_device" : "file"},
          {"filename", fmt::format("/dev/fdset/{}", slot)},
          {"locking", "on"}}}};
    plan.add({"-blockdev", boost::json::serialize(options)});
    // On a storage error the VM stops, which its agent reports, and tries again when it is run.
    plan.add({"-device",
              fmt::format(
                  "virtio-blk-pci,drive={},addr={:#x},werror=stop,rerror=stop{}", node, slot,
                  machine.kernel().empty() && &disk == &machine.disks(0) ? ",bootindex=0" : "")});
  }
  return {};
}

Result<> add_nics(Child::Plan& plan, const wire::Hypervisor& host, const Machine& machine,
                  std::vector<Tap>& taps) {
  for (const Machine::Nic& nic : machine.nics()) {
    if (std::ranges::count(host.bridges(), nic.bridge()) == 0) {
      return fail(fmt::format("the host does not offer the bridge '{}'", nic.bridge()));
    }
    Result<Tap> tap = Tap::create(nic);
    if (!tap) return fail(tap.error());
    const uint32_t slot = nic.pci_slot();
    plan.add({"-netdev", fmt::format("tap,id=net{},fd={}", slot, plan.pass(copy_of(tap->fd())))});
    plan.add({"-device", fmt::format("virtio-net-pci,netdev=net{0},addr={0:#x},mac={1}{2}", slot,
                                     nic.mac(), nic.boot_rom() ? "" : ",romfile=")});
    taps.push_back(std::move(*tap));
  }
  return {};
}

Result<Fd> add_guest_agent(Child::Plan& plan, const Machine& machine) {
  if (!machine.guest_agent()) return Fd();
  Result<Fd> channel = plan.add_channel("agent");
  plan.add({"-device",
            fmt::format("virtio-serial-pci,max_ports=2,addr={:#x}", wire::kGuestAgentSlot),
            "-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0"});
  return channel;
}

// A file without the source's mark is some other file of that name, or lies on storage that would
// let two hosts write to it at once.
Result<> mark_disks(const std::vector<Launched::Disk>& disks, const guest::Identity& identity) {
  for (const Launched::Disk& disk : disks) {
    if (identity.incoming &&
        !has_mark(disk.file, identity.vm, Generation(identity.generation.value - 1))) {
      return fail(disk.path +
                  " is not locked by the source: it has been replaced, or is not on storage that "
                  "both share");
    }
    if (const Result<> marked = mark_disk(disk.file, identity.vm, identity.generation); !marked)
      return marked;
  }
  return {};
}

bool is_pinned(const Machine& machine) {
  return !machine.type().empty() && !machine.cpu().empty() &&
         machine.accelerator() != wire::ANY_ACCELERATOR &&
         std::ranges::all_of(machine.disks(), &Machine::Disk::pci_slot) &&
         std::ranges::all_of(machine.nics(), &Machine::Nic::pci_slot) &&
         std::ranges::none_of(machine.nics(), &std::string::empty, &Machine::Nic::mac);
}

}  // namespace

Result<Launched> launch(const HostSettings& settings, const wire::VmSpec& spec,
                        const guest::Identity& identity, int image_fd, Origin origin) {
  const Machine& machine = spec.machine();
  if (const Result<> valid = wire::check_machine(spec); !valid) return fail(valid.error());
  if (!is_pinned(machine)) return fail("the machine's description leaves some hardware open");
  if (origin == Origin::kIncoming) {
    if (const Result<Fd> device = open_fault_device(); !device) return fail(device.error());
  }

  const wire::Hypervisor host = describe_settings(settings);
  Child::Plan plan(settings);
  std::vector<Launched::Disk> disks;
  std::vector<Tap> taps;
  add_board(plan, spec, image_fd);
  Result<> added = add_kernel(plan, host, machine);
  if (added) added = add_disks(plan, host, machine, disks);
  if (added) added = mark_disks(disks, identity);
  if (added) added = add_nics(plan, host, machine, taps);
  if (!added) return fail(added.error());

  Result<Fd> monitor = plan.add_monitor();
  Result<Fd> console = plan.add_channel("console");
  Result<Fd> guest_agent = add_guest_agent(plan, machine);
  for (const Result<Fd>* channel : {&monitor, &console, &guest_agent}) {
    if (!*channel) return fail(channel->error());
  }
  plan.add({"-serial", "chardev:console"});
  if (origin != Origin::kBoot) plan.add({"-incoming", "defer"});

  Result<Child> child = Child::spawn(std::move(plan), origin == Origin::kIncoming);
  if (!child) return fail(child.error());
  return Launched{std::move(*child),
                  std::move(*monitor),
                  std::move(*console),
                  std::move(*guest_agent),
                  std::move(taps),
                  std::move(disks),
                  machine.vga_pci_slot() != 0 && machine.accelerator() == wire::TCG};
}

}  // namespace ferry::qemu
