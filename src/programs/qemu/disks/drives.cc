#include "programs/qemu/disks/drives.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/clock.h"
#include "programs/qemu/domain/domain.h"

namespace ferry::qemu::drives {
namespace {

constexpr const char* kDroppedDisk = "QEMU has dropped a disk that it could not read: ";

// Of that node of `query-blockstats`, and of all beneath it.
std::string names_from(const Json& top) {
  std::string names;
  for (std::vector<const Json*> left{&top}; !left.empty();) {
    const Json& node = *left.back();
    left.pop_back();
    if (node.is_null()) continue;
    names += text_at(node, "/node-name") + " ";
    left.insert(left.end(), {&json_at(node, "/parent"), &json_at(node, "/backing")});
  }
  return names;
}

// Unlike block jobs, these include the creation of an image, as for a snapshot.
// A libvirtd that has crashed may never dismiss a creation. It must still finish any other job.
bool has_one_at_work(const Json& jobs) {
  return std::ranges::any_of(items_at(jobs, ""), [](const Json& job) {
    return text_at(job, "/type") != "create" || text_at(job, "/status") != "concluded";
  });
}

// The kernel names the socket, so it needs no file. Once shut down, it refuses every connection.
Result<Fd> listen_to_nobody() {
  const sockaddr address{.sa_family = AF_UNIX};
  Fd listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(listener.get(), &address, sizeof address.sa_family) != 0 ||
      ::shutdown(listener.get(), SHUT_RD) != 0 || ::listen(listener.get(), 1) != 0) {
    return fail_with_errno("can't make a socket");
  }
  return listener;
}

// QEMU lists a drive whose top image it has dropped as empty. It lists none if a backing image is
// gone.
Result<Json> list_if_all_writable_are_left(Qmp& qemu, const std::string& domain_xml) {
  Result<Json> listed = qemu.call("query-block");
  if (!listed) return listed;
  const auto is_writable_disk = [](const Json& drive) {
    const std::string device = text_at(drive, "/qdev");
    return !text_at(drive, "/inserted/node-name").empty() && !flag_at(drive, "/inserted/ro") &&
           !device.ends_with(".flash0") && !device.ends_with(".flash1");
  };
  const auto is_lost_flash = [](const Json& drive) {
    return text_at(drive, "/qdev").find(".flash") != std::string::npos &&
           text_at(drive, "/inserted/node-name").empty();
  };
  const pugi::xml_document xml = parse_xml(domain_xml);
  const size_t wanted =
      xml.child("domain").select_nodes("devices/disk[source/@* and not(readonly)]").size();
  const boost::json::array& drives = items_at(*listed, "");
  if (!xml.child("domain") || std::any_of(drives.begin(), drives.end(), is_lost_flash) ||
      std::cmp_less(std::count_if(drives.begin(), drives.end(), is_writable_disk), wanted)) {
    return fail("the VM needs that disk");
  }
  return listed;
}

// QEMU 7.2 exports a disk even if it could not take it back, as while another host has its lock.
// But it lets no export write to such a disk, and the VM's own device objects to one only once it
// may write itself.
Result<> take_back(Qmp& qemu, const Json& drive) {
  const std::string node = text_at(drive, "/inserted/node-name");
  if (node.empty()) return {};
  const bool is_writable = !flag_at(drive, "/inserted/ro");
  Result<> exported = qemu.order("nbd-server-add", {{"device", node}, {"writable", is_writable}});
  if (exported || (is_writable && exported.error().starts_with("Permission conflict"))) return {};
  return exported;
}

}  // namespace

bool has_block_job(Qmp& qemu) {
  return !items_at(qemu.call("query-block-jobs").value_or(nullptr), "").empty();
}

Result<Json> list_nodes(Qmp& qemu) {
  Result<Json> nodes = fail(kHasBlockJob);
  qemu.without_libvirt([&] {
    const Result<Json> jobs = qemu.call("query-jobs");
    if (!jobs) nodes = jobs;
    if (jobs && !has_one_at_work(*jobs)) {
      nodes = qemu.call("query-named-block-nodes", {{"flat", true}});
    }
  });
  return nodes;
}

Result<std::vector<std::string>> top_nodes(Qmp& qemu) {
  const Result<Json> listed = qemu.call("query-block");
  if (!listed) return fail(listed.error());
  std::vector<std::string> nodes;
  for (const Json& drive : items_at(*listed, "")) {
    nodes.push_back(text_at(drive, "/inserted/node-name"));
  }
  std::erase(nodes, "");
  std::ranges::sort(nodes);
  return nodes;
}

Result<std::vector<std::string>> writable_nodes(Qmp& qemu) {
  const Result<Json> listed = qemu.call("query-block");
  if (!listed) return fail(listed.error());
  std::vector<std::string> nodes;
  for (const Json& drive : items_at(*listed, "")) {
    if (!flag_at(drive, "/inserted/ro")) nodes.push_back(text_at(drive, "/inserted/node-name"));
  }
  std::erase(nodes, "");
  return nodes;
}

// QEMU has no command that only flushes. It flushes every node that it is to reopen before it reads
// their options, and these contradict each other, so its complaint of them is the proof.
Result<> flush(Qmp& qemu, const std::vector<std::string>& nodes) {
  if (nodes.empty()) return {};
  boost::json::array options;
  for (const std::string& node : nodes) {
    options.push_back(boost::json::object{{"driver", "null-co"},
                                          {"node-name", node},
                                          {"discard", "ignore"},
                                          {"detect-zeroes", "unmap"}});
  }
  const Result<> reopened = qemu.order("blockdev-reopen", {{"options", std::move(options)}});
  if (reopened || reopened.error().find("detect-zeroes") != std::string::npos) return {};
  return fail("QEMU can't flush a disk: " + reopened.error());
}

Result<> check_none_dropped(Qmp& qemu) {
  Result<Json> listed = list_nodes(qemu);
  // A backup may last for ever. This question is safe beside it, and covers every drive's images.
  if (!listed && listed.error() == kHasBlockJob) listed = qemu.call("query-block");
  if (listed) return {};
  if (!listed.error().ends_with("is ejected")) return fail(listed.error());
  return fail(kDroppedDisk + listed.error());
}

Result<> with_exports(Qmp& qemu, const std::function<Result<>()>& exports) {
  const Result<Fd> listener = listen_to_nobody();
  if (!listener) return fail(listener.error());
  if (Result<> given = qemu.give_fd("exports", listener->get()); !given) return given;
  Result<> done =
      qemu.order("nbd-server-start", {{"addr", {{"type", "fd"}, {"data", {{"str", "exports"}}}}}});
  if (!done) return done;
  done = exports();
  std::ignore = qemu.call("nbd-server-stop");
  return done;
}

Result<> check_fit_to_run(Qmp& qemu, const std::string& domain_xml) {
  Result<> whole = check_none_dropped(qemu);
  if (whole || !whole.error().starts_with(kDroppedDisk)) return whole;
  const Result<Json> listed = list_if_all_writable_are_left(qemu, domain_xml);
  if (!listed) return whole;
  // Or QEMU would drop those too.
  if (Result<> readable = check_images_readable(domain_xml); !readable) return readable;
  Result<> taken = with_exports(qemu, [&]() -> Result<> {
    for (const Json& drive : items_at(*listed, "")) {
      if (Result<> back = take_back(qemu, drive); !back) return back;
    }
    return {};
  });
  return list_if_all_writable_are_left(qemu, domain_xml) ? taken : whole;
}

Result<> check_fit_to_take_back(Qmp& qemu, const std::string& domain_xml) {
  const Result<> whole = check_fit_to_run(qemu, domain_xml);
  return whole ? check_images_readable(domain_xml) : whole;
}

std::vector<int64_t> sizes(Qmp& qemu) {
  std::vector<int64_t> all;
  const Json listed = qemu.call("query-block").value_or(nullptr);
  for (const Json& drive : items_at(listed, "")) {
    all.push_back(number_at(drive, "/inserted/image/virtual-size"));
  }
  std::erase(all, 0);
  std::ranges::sort(all);
  return all;
}

// libvirt gives each file that it adds a node of a new name.
std::string summary(Qmp& qemu, bool of_all_nodes) {
  std::string text;
  const Json listed =
      qemu.call("query-blockstats", {{"query-nodes", of_all_nodes}}).value_or(nullptr);
  for (const Json& drive : items_at(listed, "")) text += names_from(drive) + "\n";
  return text;
}

Result<> check_storage_answers(const OpenedFiles& opened) {
  const Time give_up_at = now() + Domain::kPatience;
  for (const auto& [node, seen] : opened) {
    const auto looked = libvirt::in_background([path = seen.path] { return Sighting::of(path); });
    if (looked.wait_for(give_up_at - now()) != std::future_status::ready) {
      return fail("the storage of " + seen.path + " does not answer");
    }
  }
  return {};
}

Result<OpenedFiles> opened_files(Qmp& qemu, const OpenedFiles& known) {
  const Result<Json> nodes = list_nodes(qemu);
  if (!nodes) return fail(nodes.error());
  OpenedFiles opened;
  for (const Json& node : items_at(*nodes, "")) {
    const std::string driver = text_at(node, "/drv");
    if (driver != "file" && !driver.starts_with("host_")) continue;
    const std::string name = text_at(node, "/node-name");
    const std::string path = text_at(node, "/file");
    const auto old = known.find(name);
    opened[name] =
        old != known.end() && old->second.path == path ? old->second : Sighting::of(path);
  }
  return opened;
}

}  // namespace ferry::qemu::drives
