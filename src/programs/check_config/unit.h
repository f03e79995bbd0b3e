#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry {

// The arguments that systemd would give to a program whose file is ROOT/etc/ferry/NAME.toml, after
// the drop-ins under that ROOT. They are only `--config` for a file in any other folder, or if no
// drop-in starts the program itself.
Result<std::vector<std::string>> flags_of_service(const std::string& program,
                                                  const std::filesystem::path& file);

// Whether that file is in /etc/ferry, and nothing there changes the rights that the package's unit
// gives to the program.
bool has_usual_rights(const std::string& program, const std::filesystem::path& file);

}  // namespace ferry
