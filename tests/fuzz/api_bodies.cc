// The body of each API request that has one. A refusal is sent back as JSON, and what is accepted
// is stored and passed between controllers, so each must survive that.
#include <boost/json/serialize.hpp>

#include "input.h"
#include "programs/controller/api/json.h"
#include "programs/controller/api/requests.h"

namespace ferry::fuzz {
namespace {

using namespace controller;

template <typename Request>
void check(const Result<Request>& request) {
  if (!request) {
    FERRY_CHECK(parse_object(json::serialize(json::object{{"error", request.error()}})));
    return;
  }
  Request copy;
  FERRY_CHECK(copy.ParseFromString(request->SerializeAsString()));
  FERRY_CHECK(parse_object(json::serialize(to_json(copy))));
}

}  // namespace

void fuzz(Input& input) {
  const size_t kind = input.below(3);
  const std::string body = input.rest();
  if (kind == 0) check(parse_job_request(body));
  if (kind == 1) {
    using api::Command;
    for (const auto command :
         {Command::kDeclareDead, Command::kSettleVm, Command::kCordonHost, Command::kLabelVm}) {
      check(parse_command(command, "subject", body));
    }
  }
  if (kind == 2) {
    const Result<NewVm> vm = parse_vm_request(body);
    check(vm ? Result<api::VmRequest>(vm->request) : fail(vm.error()));
  }
}

}  // namespace ferry::fuzz
