#pragma once

// Hybrid mode is right only if the kernel sees every write to a VM's memory. Under KVM that depends
// on the processor and the kernel, so it is on only where the pair has passed `./dev qualify`.

#include <filesystem>
#include <string>

namespace ferry::qemu {

// One line, which names this host's processor, what it runs under, how KVM pages, and the kernel.
std::string describe_platform(const std::filesystem::path& root = "/");

// Whether that line is in the file, which has one for each platform that has passed.
bool is_qualified(const std::filesystem::path& list, const std::filesystem::path& root = "/");

}  // namespace ferry::qemu
