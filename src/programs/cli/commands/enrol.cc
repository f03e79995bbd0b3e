#include <fmt/format.h>

#include "programs/cli/commands/commands.h"
#include "programs/cli/text/wording.h"

namespace ferry::cli {
namespace {

Row enrolment_row(const Json& item) {
  std::string done = "enrolled";
  if (field(item, "vm").is_null())
    done = flag(item, "checked") ? "would be enrolled" : "would be tried";
  if (const std::string id = text(field(item, "vm"), "id");
      !id.empty() && id != text(item, "domain")) {
    done += " as " + id;
  }
  for (const std::string& warning : texts(item, "warnings")) done += "; but " + warning;
  const std::string error = text(item, "error");
  return {text(item, "host"), text(item, "domain"), error.empty() ? done : error};
}

// Only a domain's host can tell whether Ferry could move it.
void await_enrolment(Client& client, Json& item) {
  const std::string path = path_of("vms", text(field(item, "vm"), "uid"));
  const Json vm = client.wait_for(path, has_left_creation);
  const std::string state = text(vm, "state");
  boost::json::object& fields = item.as_object();
  fields["vm"] = vm;
  if (state == "failed") {
    fields["error"] = with_reason("not enrolled", vm);
  } else if (state != "running" && state != "migrating") {
    fields["error"] = vm.is_null() ? "deleted meanwhile" : with_reason("its guest is " + state, vm);
  }
}

Exit enrol_running(Client& client, const Json& given) {
  boost::json::object request = given.as_object();
  boost::json::array all;
  do {
    const Json page = flag(given, "dry_run") ? client.api().rehearse("/v1/enrolments", request)
                                             : client.api().post("/v1/enrolments", request);
    for (const Json& item : items(page, "items")) all.push_back(item);
    request["after"] = text(page, "next");
  } while (!text(request, "after").empty());
  for (Json& item : all) {
    if (!field(item, "vm").is_null()) await_enrolment(client, item);
  }
  client.print_list(all, {"HOST", "DOMAIN", "RESULT"}, enrolment_row);
  const auto failures =
      std::ranges::count_if(all, [](const Json& item) { return !text(item, "error").empty(); });
  if (failures == 0) return Exit::kOk;
  const char* verb = flag(given, "dry_run") ? "would fail" : "failed";
  return complain(Exit::kFailed, fmt::format("{} of {} {}", failures, all.size(), verb));
}

}  // namespace

void add_enrol_commands(Command& program) {
  Command command = program.add_command(
      "enrol", "Bring hosts' running domains under Ferry, with no restart", enrol_running);
  command.add("HOSTS", "A host, a rack, or all")->required();
  command.add("--selector SELECTOR", "Only hosts whose labels match");
  command.add("--domains PATTERN", "Only domains whose names match, such as 'web-*'");
  command.add<Words>("--labels KEY=VALUE,...", "For the new guests")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add("--anti-affinity GROUP", "For the new guests, which no move then puts on one host");
  // Spares each disk an ACL. Off because a VM whose disk libvirt gives to root can't run after its
  // next stop, and nothing shows whether libvirt will (journal/running-domains.md). Give it where
  // qemu.conf has `dynamic_ownership = 0`, or the storage squashes root.
  command.add_flag("--owners-stay", "These hosts' libvirt never changes a disk's owner");
  command.add_flag("--dry-run", "Only say what would become of each domain");
  command.add_timeout();
}

}  // namespace ferry::cli
