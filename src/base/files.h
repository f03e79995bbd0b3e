#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ferry {

enum class Readers { kOwner, kEveryone };

Result<std::string> read_file(const std::filesystem::path& path);

// Replaces the file in one step, making its folder if need be.
Result<> write_file(const std::filesystem::path& path, std::string_view text, Readers readers);

// Like write_file(), but a power loss at any moment leaves either the old text or the new.
Result<> write_file_durably(const std::filesystem::path& path, std::string_view text,
                            Readers readers);

// Makes files, and the entries of folders, survive a power loss.
Result<> sync_to_disk(std::initializer_list<std::filesystem::path> paths);

}  // namespace ferry
