#pragma once

// libvirt allows names that no guest can have, since a guest's is part of URLs and selectors. Such
// a domain keeps its name, in VmSpec.domain_name, and its guest gets one that is made from that.

#include <string>
#include <string_view>

#include "wire/control.pb.h"

namespace ferry::wire {

constexpr const char* kRuleForDomainNames =
    "a domain's name must have at most 99 bytes and no control character, and must not begin with "
    "'-' or '.'";

// The same on every host and in every release. A valid name stays as it is. So does one that Ferry
// can't take, which is then not valid.
std::string guest_name_for(std::string_view domain);

// Notes libvirt's name in the spec, if the guest's is made from that.
void note_domain_name(std::string_view domain, VmSpec& guest);

// The <name> in a domain's XML.
std::string name_in_xml(const std::string& xml);

// From the value of QEMU's -name. libvirt gives `guest=NAME,...`, and doubles each comma of NAME.
std::string name_in_qemus_option(std::string_view value);

}  // namespace ferry::wire
