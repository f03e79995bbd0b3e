#pragma once

#include <functional>
#include <optional>

#include "programs/agent/process.h"
#include "programs/agent/runtime.h"
#include "wire/census.pb.h"

namespace ferry::agent {

// Asks libvirt for its active domains, through one `ferry-qemu list-domains` that ends with the
// agent. The agent does not link libvirt, whose calls can hang. On the host's thread only.
class DomainLister {
 public:
  using OnAnswer = std::function<void(const wire::Census&)>;

  explicit DomainLister(Runtime& runtime) : runtime_(runtime) {}

  // A host that is not set up for real VMs may run domains all the same.
  bool has_libvirt() const;
  // Answers later, and not at all while libvirt hangs. Don't call it again before that.
  void list(OnAnswer on_answer);

 private:
  void ask();
  Result<> start();
  void read_answer();
  void give_up(const std::string& reason);

  Runtime& runtime_;
  std::optional<Process> process_;
  Fd socket_;
  OnAnswer on_answer_;
};

}  // namespace ferry::agent
