#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "core/fleet/api.pb.h"

// The API's request bodies. These check all that can be checked without knowing the fleet.
namespace ferry::controller {

struct NewVm {
  api::VmRequest request;
  std::string cell;  // empty: any
};

Result<NewVm> parse_vm_request(std::string_view body);
Result<api::JobRequest> parse_job_request(std::string_view body,
                                          api::Mode default_mode = api::postcopy);
Result<api::JobChange> parse_job_change(std::string_view body);
Result<api::Command::Cordon> parse_cordon(std::string_view body);
Result<api::Command::DeclareDead> parse_declare_dead(std::string_view body);

}  // namespace ferry::controller
