#pragma once

// The kernel's tracker is right only if it sees every write to a VM's memory. Under KVM that
// depends on the processor and the kernel, so it is used only where the pair has passed the
// tests of `./dev qualify`.

#include <filesystem>
#include <string>

namespace ferry::qemu {

// One line, which names this host's processor, what it runs under, how KVM pages, and the kernel.
std::string describe_platform(const std::filesystem::path& root = "/");

// Whether that line is in the file, which has one for each platform that has passed.
bool is_qualified(const std::filesystem::path& list, const std::filesystem::path& root = "/");

}  // namespace ferry::qemu
