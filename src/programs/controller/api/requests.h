#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "core/fleet/api.pb.h"
#include "programs/controller/api/json.h"

// The API's request bodies. These check all that can be checked without knowing the fleet.
namespace ferry::controller {

struct NewVm {
  api::VmRequest request;
  std::string cell;  // empty: any
};

Result<NewVm> parse_vm_request(std::string_view body);
Result<api::JobRequest> parse_job_request(std::string_view body);
Result<api::JobChange> parse_job_change(std::string_view body);
// A command about one host, guest, migration or job, which the path names and the body may not.
Result<api::Command> parse_command(api::Command::CommandCase kind, const std::string& subject,
                                   std::string_view body);

// A job's window, in Unix seconds. A time of 0 is none.
// An empty restriction is most likely a variable that was not set, and would restrict nothing.
Result<> refuse_blanks(const json::object& object, std::initializer_list<std::string> keys);
Result<> check_window(double not_before, double not_after);
Result<> check_group(const std::string& group);  // for anti-affinity

}  // namespace ferry::controller
