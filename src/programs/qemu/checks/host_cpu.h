#pragma once

// A VM whose CPU has the mode host-passthrough or maximum gets all that its host offers, and its
// XML does not say what that is. So its source lists the features. A destination must have them
// all, and hides any others. SourceFacts then compares what the two QEMUs really give.

#include <set>
#include <string>

#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/libvirt.h"
#include "wire/machine.pb.h"

namespace ferry::qemu {

bool has_host_cpu(const std::string& domain_xml);

// Empty if libvirt does not know the model's features.
std::set<std::string> features_of_model(virConnect* connection, const std::string& model);

struct HostCpu {
  // All that this host gives to a domain of that type, such as "kvm".
  static Result<HostCpu> ask(virConnect* connection, const std::string& domain_type);
  // What it gives to that domain, whose XML may turn features off.
  static Result<HostCpu> ask_for(virConnect* connection, const std::string& domain_xml);

  void add_needs(wire::Machine& machine) const;
  std::string listed_features() const;
  // That domain, with only the features that its source has listed. Fails if one is missing here.
  Result<std::string> narrow(const std::string& domain_xml, const std::string& listed) const;

  std::string processor;  // its maker, family and model; a VM can't keep these on another
  std::set<std::string> features;
  wire::Cpu outline;
};

}  // namespace ferry::qemu
