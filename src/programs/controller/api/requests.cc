#include "programs/controller/api/requests.h"

#include <boost/json/serialize.hpp>

#include "base/ids.h"
#include "base/units.h"
#include "core/fleet/model/rules.h"
#include "core/fleet/settings.h"
#include "programs/controller/api/json.h"
#include "wire/labels.h"
#include "wire/machine.h"
#include "wire/texts.h"

namespace ferry::controller {
namespace {

constexpr size_t kLongestWorkload = 4 * kKiB;
constexpr size_t kLongestPatchLevel = 200;
constexpr size_t kLongestReason = 200;

Failure not_a_name(const std::string& key) {
  return fail("'" + key + "' must be 1 to 63 letters, digits, '-', '_' or '.'");
}

// A host's report has such characters replaced, so the text would never match what was asked for.
Result<> check_plain(const std::string& key, const std::string& text) {
  if (wire::plain_text(text) == text) return {};
  return fail("'" + key + "' must have only printable characters");
}

// Protobuf reads 0 as "not given", which here means no limit. A client that writes 0 means the
// opposite, so it is refused.
Result<> refuse_zeros(const json::object& object, std::initializer_list<std::string> keys) {
  for (const std::string& key : keys) {
    const json::value* value = object.if_contains(key);
    if (value != nullptr && value->to_number<double>() == 0) {
      return fail("'" + key + "' must be at least 1");
    }
  }
  return {};
}

Result<> check_subject(const api::JobRequest& request) {
  if (request.kind() == api::JobRequest::migrate) {
    if (!request.hosts().empty()) return fail("a migrate job takes 'vm', not 'hosts'");
    if (!is_valid_name(request.vm())) return not_a_name("vm");
    if (!request.destination().empty() && !is_valid_name(request.destination())) {
      return not_a_name("destination");
    }
    return {};
  }
  if (!request.vm().empty() || !request.destination().empty()) {
    return fail("only a migrate job takes 'vm' and 'destination'");
  }
  if (request.hosts().empty()) return fail("'hosts' must name a host, a rack or all");
  for (const std::string& name : request.hosts()) {
    if (!is_valid_name(name)) return not_a_name("hosts");
  }
  return {};
}

Result<> check_selector(const std::string& key, const std::string& selector) {
  const Result<> valid = wire::check_selector(selector);
  return valid ? valid : fail("'" + key + "': " + valid.error());
}

Result<> check_limits(const json::object& object, const api::JobRequest& request) {
  for (const char* key : {"canary_hosts", "soak_s", "patch_deadline_s", "max_failed_hosts"}) {
    if (request.kind() != api::JobRequest::rolling && object.contains(key)) {
      return fail("only a rolling job takes '" + std::string(key) + "'");
    }
  }
  if (request.max_failed_hosts() < -1) return fail("'max_failed_hosts' must be at least -1");
  if (request.urgent() && request.kind() != api::JobRequest::evacuate) {
    return fail("only an evacuation takes 'urgent'");
  }
  if (request.kind() == api::JobRequest::migrate && !request.selector().empty()) {
    return fail("a migrate job takes no 'selector'");
  }
  if (request.soak_s() > 0 && request.has_canary_hosts() && request.canary_hosts() == 0) {
    return fail("'soak_s' needs a canary");
  }
  if (auto checked = check_window(request.not_before(), request.not_after()); !checked)
    return checked;
  if (auto checked = check_selector("selector", request.selector()); !checked) return checked;
  return check_selector("destination_selector", request.destination_selector());
}

Result<> take_domain(const std::string& xml, api::VmRequest& request) {
  const Result<wire::VmSpec> outline = wire::outline_domain(xml);
  if (!outline) return fail(wire::plain_text(outline.error()));  // it may quote the XML
  request.set_memory_mib(outline->pages() * kPageBytes / kMiB);
  request.set_vcpus(outline->vcpus());
  *request.mutable_machine() = outline->machine();
  *request.mutable_regions() = outline->regions();
  request.set_workload(xml);
  return {};
}

void add_default_limits(api::JobRequest& request) {
  if (request.kind() == api::JobRequest::migrate) return;
  if (!request.has_must_fit()) request.set_must_fit(true);
  if (request.kind() != api::JobRequest::rolling) return;
  if (!request.has_canary_hosts()) request.set_canary_hosts(fleet::kDefaultCanaryHosts);
  if (!request.has_soak_s() && request.canary_hosts() > 0) request.set_soak_s(fleet::kDefaultSoakS);
  if (!request.has_patch_deadline_s()) request.set_patch_deadline_s(fleet::kDefaultPatchDeadlineS);
}

}  // namespace

Result<> refuse_blanks(const json::object& object, std::initializer_list<std::string> keys) {
  for (const std::string& key : keys) {
    const json::value* value = object.if_contains(key);
    if (value != nullptr && *value == "")
      return fail("'" + key + "' is empty: fill it, or leave it out");
  }
  return {};
}

Result<> check_group(const std::string& group) {
  if (group.size() > kMaxNameBytes) return fail("'anti_affinity' is too long");
  return check_plain("anti_affinity", group);
}

Result<> check_window(double not_before, double not_after) {
  if (not_after == 0 || not_after > not_before) return {};
  return fail("'not_after' must be later than 'not_before'");
}

Result<NewVm> parse_vm_request(std::string_view body) {
  auto object = parse_object(body);
  if (!object) return fail(object.error());
  NewVm vm;
  if (const json::value* cell = object->if_contains("cell")) {
    if (!cell->is_string() || !is_valid_name(cell->get_string())) return not_a_name("cell");
    vm.cell = cell->get_string();
    object->erase("cell");
  }
  if (object->contains("machine")) return fail("'machine' is unknown: give a 'domain'");
  if (object->contains("regions")) return fail("'regions' is unknown: give a 'domain'");
  std::optional<json::value> domain;
  if (const json::value* given = object->if_contains("domain")) domain = *given;
  if (domain && (object->contains("memory_mib") || object->contains("vcpus") ||
                 object->contains("workload") || !domain->is_string())) {
    return fail("'domain' is libvirt's XML, and replaces 'memory_mib', 'vcpus' and 'workload'");
  }
  object->erase("domain");
  json::value& workload = object->emplace("workload", json::object()).first->value();
  if (!workload.is_object()) return fail("'workload' must be an object");
  workload = json::serialize(workload);

  if (auto read = from_json(*object, vm.request); !read) return fail(read.error());
  if (auto checked = refuse_zeros(*object, {"vcpus"}); !checked) return fail(checked.error());
  if (auto checked = refuse_blanks(*object, {"host", "host_selector", "pool"}); !checked) {
    return fail(checked.error());
  }
  const api::VmRequest& request = vm.request;
  if (!is_valid_name(request.id())) return not_a_name("id");
  if (object->contains("uid") && !is_valid_name(request.uid())) return not_a_name("uid");
  if (!request.host().empty() && !is_valid_name(request.host())) return not_a_name("host");
  if (auto checked = check_group(request.anti_affinity()); !checked) return fail(checked.error());
  if (request.workload().size() > kLongestWorkload) return fail("'workload' is too long");
  if (auto taken = domain ? take_domain(domain->get_string().c_str(), vm.request) : Result<>();
      !taken) {
    return fail(taken.error());
  }
  if (request.memory_mib() == 0) return fail("'memory_mib' must be at least 1");
  if (auto checked = wire::check_labels(request.labels()); !checked) return fail(checked.error());
  if (auto checked = check_selector("host_selector", request.host_selector()); !checked) {
    return fail(checked.error());
  }
  return vm;
}

Result<api::JobRequest> parse_job_request(std::string_view body) {
  const auto object = parse_object(body);
  if (!object) return fail(object.error());
  api::JobRequest request;
  if (auto read = from_json(*object, request); !read) return fail(read.error());
  if (!object->contains("kind")) {
    return fail("'kind' must be " + names_of(*api::JobRequest::Kind_descriptor()));
  }
  if (auto checked = check_subject(request); !checked) return fail(checked.error());
  const auto positive =
      refuse_zeros(*object, {"max_in_flight", "max_per_host", "max_per_rack", "max_hosts_down",
                             "max_hosts_down_per_rack", "bandwidth_mbit"});
  if (!positive) return fail(positive.error());
  const auto filled = refuse_blanks(
      *object, {"vm", "destination", "destination_selector", "selector", "patch_level"});
  if (!filled) return fail(filled.error());
  if (auto checked = fleet::check_whole_handover(request.whole_handover_ms()); !checked) {
    return fail(checked.error());
  }
  if (request.kind() != api::JobRequest::rolling &&
      (request.max_hosts_down() != 0 || !request.patch_level().empty())) {
    return fail("only a rolling job takes 'max_hosts_down' and 'patch_level'");
  }
  if (request.kind() != api::JobRequest::rolling && request.max_hosts_down_per_rack() != 0) {
    return fail("only a rolling job takes 'max_hosts_down_per_rack'");
  }
  if (request.patch_level().size() > kLongestPatchLevel) return fail("'patch_level' is too long");
  if (auto checked = check_plain("patch_level", request.patch_level()); !checked) {
    return fail(checked.error());
  }
  if (auto checked = check_limits(*object, request); !checked) return fail(checked.error());
  add_default_limits(request);
  return request;
}

Result<api::JobChange> parse_job_change(std::string_view body) {
  const auto object = parse_object(body);
  if (!object) return fail(object.error());
  if (object->empty()) return fail("there is nothing to change");
  api::JobChange change;
  if (auto read = from_json(*object, change); !read) return fail(read.error());
  if (change.max_failed_hosts() < -1) return fail("'max_failed_hosts' must be at least -1");
  return change;
}

Result<api::Command> parse_command(api::Command::CommandCase kind, const std::string& subject,
                                   std::string_view body) {
  api::Command command;
  const auto* field = command.GetDescriptor()->FindFieldByNumber(kind);
  auto object = parse_object(body);
  if (!object) return fail(object.error());
  if (field->message_type() == nullptr) {
    if (!object->empty()) return fail("unknown key '" + std::string(object->begin()->key()) + "'");
    command.GetReflection()->SetString(&command, field, subject);
    return command;
  }
  // A command with details has its subject as its first field.
  const std::string& key = field->message_type()->FindFieldByNumber(1)->name();
  if (!object->emplace(key, subject).second) return fail("unknown key '" + key + "'");
  const auto read = from_json(*object, *command.GetReflection()->MutableMessage(&command, field));
  if (!read) return fail(read.error());
  if (auto filled = refuse_blanks(*object, {"host", "domain", "definition"}); !filled) {
    return fail(filled.error());
  }
  for (const std::string& host : command.refuse_migration().prefer()) {
    if (!is_valid_name(host)) return fail("'prefer' must list hosts");
  }
  const std::string& reason = command.has_refuse_migration() ? command.refuse_migration().reason()
                                                             : command.cordon_host().reason();
  if (reason.size() > kLongestReason || !check_plain("reason", reason)) {
    return fail("'reason' must be one printable line of at most 200 bytes");
  }
  return command;
}

}  // namespace ferry::controller
