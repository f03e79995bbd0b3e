#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ferry {

enum class Readers { kOwner, kEveryone };

Result<std::string> read_file(const std::filesystem::path& path);

// Gives nothing only if there is no such file. One that can't be read is an error.
Result<std::optional<std::string>> read_file_if_present(const std::filesystem::path& path);

// Replaces the file in one step, making its folder if need be. A failure leaves no draft behind.
Result<> write_file(const std::filesystem::path& path, std::string_view text, Readers readers);

// For every file that must last. A power loss at any moment leaves either the old text or the new,
// and after a success the new.
Result<> write_file_durably(const std::filesystem::path& path, std::string_view text,
                            Readers readers);

// These also survive a power loss once they have succeeded.
Result<> make_folder_durably(const std::filesystem::path& folder);
// Within one folder.
Result<> rename_durably(const std::filesystem::path& from, const std::filesystem::path& to);

// Makes files, and the entries of folders, survive a power loss.
Result<> sync_to_disk(std::initializer_list<std::filesystem::path> paths);

}  // namespace ferry
