#pragma once

#include <functional>
#include <optional>
#include <set>

#include "programs/agent/process.h"
#include "programs/agent/runtime.h"
#include "wire/census.pb.h"

namespace ferry::agent {

// Asks libvirt for its active domains, through one `ferry-qemu list-domains` that ends with the
// agent. The agent does not link libvirt, whose calls can hang. It adds the VMs that this libvirt
// did not start. On the host's thread only.
class DomainLister {
 public:
  using OnAnswer = std::function<void(const wire::Census&)>;

  explicit DomainLister(Runtime& runtime) : runtime_(runtime) {}

  // A host that is not set up for real VMs may run some all the same.
  bool may_have_other_vms() const { return counts_processes() || finds_libvirt(); }
  // Answers later, and not at all while libvirt hangs. Don't call it again before that.
  void list(std::set<std::string> guests, OnAnswer on_answer);
  // The RAM that libvirt's domains may yet take, but for those whose RAM is an image.
  uint64_t untouched_foreign_pages() const { return untouched_foreign_pages_; }

 private:
  void ask();
  bool counts_processes() const { return runtime_.options.count_vms != "libvirt"; }
  bool finds_libvirt() const;
  void ask_libvirt(OnAnswer on_answer);
  Result<> start();
  void read_answer();
  void give_up(const std::string& reason);

  Runtime& runtime_;
  std::optional<Process> process_;
  bool has_found_libvirt_ = false;
  wire::Census known_domains_;  // from libvirt's last true answer
  uint64_t untouched_foreign_pages_ = 0;
  Fd socket_;
  OnAnswer on_answer_;
  net::Reactor scanner_{"census"};  // reading another process's arguments can hang
};

}  // namespace ferry::agent
