#pragma once

// Rules about VMs that Ferry does not run, which agents and leaders share.

#include <string>

#include "base/result.h"
#include "wire/control.pb.h"

namespace ferry::wire {

constexpr int kMostDomains = 256;  // in one census; with more, it has a doubt
constexpr int kMostIdentities = 1024;

// Why an enrolled guest can't move. Leaders look for these very words.
constexpr const char* kOutsideFerry =
    "it is not under Ferry until its next start, or until `virsh migrate` brings it here";

// Why a guest has ended whose VM an operator has taken from Ferry. Hosts and leaders look for these
// very words.
constexpr const char* kReleased = "it was released, and libvirt runs it without Ferry";

// In place of a new guest's XML, this awaits the domain of its name that libvirt is restoring.
constexpr const char* kRestoringDomain = "<restoring-domain/>";

// The guest stands for a domain that has yet to come under Ferry. Nothing is wrong with it.
bool is_enrolled(const GuestCondition& condition);

constexpr const char* kOnlyPostcopy =
    "it was enrolled as it ran, so its writes can't be tracked until it has moved once";

// In place of a new guest's XML, this enrols the running domain of its name. With `owners_stay`,
// the operator vouches that libvirt will leave the owners of its disks alone.
std::string running_domain_workload(bool owners_stay);
bool is_running_domain_workload(std::string_view workload);

// It is plain, and so short that a whole census fits in a packet. A guest's name stays as it is.
std::string name_in_census(std::string_view name);

// The host is known to run no VM but its guests.
bool is_clear(const Census& census);

uint64_t pages_of(const Census& census);
// Of the domain that this guest would stand for, which needs no room beside the guest's own.
uint64_t pages_of(const Census& census, const VmSpec& guest);
// Whether that domain has the guest's memory already, so that even a full host has room for it.
bool has_memory_of(const Census& census, const VmSpec& guest);
// What that guest adds to the census's pages. A census lists a domain for a moment after it has
// been enrolled.
uint64_t pages_beyond(const Census& census, const VmSpec& guest);

// Of the domain whose guest would have that name, or empty if none is listed.
std::string_view uuid_in(const Census& census, std::string_view name);
// It follows the name of a host.
std::string keeps_a_namesake(std::string_view name);

// Gives that guest the domain's memory and vCPUs.
Result<> take_outline(const Census& census, VmSpec& guest);

// What, apart from its guests, keeps the host from being empty; empty if nothing does. The words
// follow the host's name: "runs a domain that ...".
std::string reboot_blocker(const Report& host);

}  // namespace ferry::wire
