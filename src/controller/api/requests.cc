#include "controller/api/requests.h"

#include <boost/json/serialize.hpp>

#include "base/ids.h"
#include "base/units.h"
#include "controller/api/json.h"

namespace ferry::controller {
namespace {

constexpr size_t kLongestWorkload = 4 * kKiB;
constexpr size_t kLongestPatchLevel = 200;

Failure not_a_name(const std::string& key) {
  return fail("'" + key + "' must be 1 to 63 letters, digits, '-', '_' or '.'");
}

// In the messages zero means "not given", which is not what someone who writes 0 intends.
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

}  // namespace

Result<NewVm> parse_vm_request(std::string_view body) {
  auto object = parse_object(body);
  if (!object) return fail(object.error());
  NewVm vm;
  if (const json::value* cell = object->if_contains("cell")) {
    if (!cell->is_string() || !is_valid_name(cell->get_string())) return not_a_name("cell");
    vm.cell = cell->get_string();
    object->erase("cell");
  }
  json::value& workload = object->emplace("workload", json::object()).first->value();
  if (!workload.is_object()) return fail("'workload' must be an object");
  workload = json::serialize(workload);

  if (auto read = from_json(*object, vm.request); !read) return fail(read.error());
  if (auto checked = refuse_zeros(*object, {"vcpus"}); !checked) return fail(checked.error());
  const api::VmRequest& request = vm.request;
  if (!is_valid_name(request.id())) return not_a_name("id");
  if (!request.host().empty() && !is_valid_name(request.host())) return not_a_name("host");
  if (request.memory_mib() == 0) return fail("'memory_mib' must be at least 1");
  if (request.anti_affinity().size() > kMaxNameBytes) return fail("'anti_affinity' is too long");
  if (request.workload().size() > kLongestWorkload) return fail("'workload' is too long");
  return vm;
}

Result<api::JobRequest> parse_job_request(std::string_view body, api::Mode default_mode) {
  const auto object = parse_object(body);
  if (!object) return fail(object.error());
  api::JobRequest request;
  if (auto read = from_json(*object, request); !read) return fail(read.error());
  if (!object->contains("kind")) {
    return fail("'kind' must be " + names_of(*api::JobRequest::Kind_descriptor()));
  }
  if (!object->contains("mode")) request.set_mode(default_mode);
  if (auto checked = check_subject(request); !checked) return fail(checked.error());
  const auto positive = refuse_zeros(*object, {"max_in_flight", "max_per_host", "max_per_rack",
                                               "max_hosts_down", "bandwidth_mbit"});
  if (!positive) return fail(positive.error());
  if (request.kind() != api::JobRequest::rolling &&
      (request.max_hosts_down() != 0 || !request.patch_level().empty())) {
    return fail("only a rolling job takes 'max_hosts_down' and 'patch_level'");
  }
  if (request.patch_level().size() > kLongestPatchLevel) return fail("'patch_level' is too long");
  return request;
}

Result<api::Command::DeclareDead> parse_declare_dead(std::string_view body) {
  const auto object = parse_object(body);
  if (!object) return fail(object.error());
  if (object->contains("host")) return fail("unknown key 'host'");
  api::Command::DeclareDead command;
  if (auto read = from_json(*object, command); !read) return fail(read.error());
  return command;
}

}  // namespace ferry::controller
