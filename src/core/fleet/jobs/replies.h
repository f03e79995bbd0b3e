// What a command answers.
#pragma once

#include <fmt/format.h>

#include "core/fleet/status/reconciler.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {

template <typename... Args>
api::Reply refuse(api::Reply::Error::Code code, fmt::format_string<Args...> format,
                  Args&&... args) {
  api::Reply reply;
  reply.mutable_error()->set_code(code);
  reply.mutable_error()->set_message(fmt::format(format, std::forward<Args>(args)...));
  return reply;
}

// Each shows its subject as the command has left it.
inline api::Reply show(Model& model, const Job& job) {
  reconcile(model);
  api::Reply reply;
  *reply.mutable_job() = view_of(model, job, Query());
  return reply;
}

inline api::Reply show(Model& model, const Vm& vm) {
  reconcile(model);
  api::Reply reply;
  *reply.mutable_vm() = view_of(model, vm);
  return reply;
}

inline api::Reply show(Model& model, const Host& host) {
  reconcile(model);
  api::Reply reply;
  *reply.mutable_host() = view_of(model, host);
  return reply;
}

}  // namespace ferry::fleet
