#include "programs/qemu/disks/drives.h"

#include <algorithm>

#include "base/clock.h"
#include "programs/qemu/domain/domain.h"

namespace ferry::qemu::drives {
namespace {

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
  return fail("QEMU has dropped a disk that it could not read: " + listed.error());
}

Result<> check_fit_to_take_back(Qmp& qemu, const std::string& domain_xml) {
  const Result<> whole = check_none_dropped(qemu);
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
