#include "programs/cli/setup/ferry_qemu.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "base/fd.h"
#include "base/files.h"
#include "programs/cli/child.h"

namespace ferry::cli {

Result<Json> ask_ferry_qemu(std::vector<std::string> arguments) {
  const auto program = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "ferry-qemu";
  if (!std::filesystem::exists(program)) return fail(program.string() + " is not installed");
  arguments.insert(arguments.begin(), program);
  const Fd output(::memfd_create("answer", MFD_CLOEXEC));
  const bool succeeded = Child(std::move(arguments), output.get()).succeeds();
  const std::string said = read_file(fmt::format("/proc/self/fd/{}", output.get())).value_or("");
  return succeeded ? parse_json(said) : fail(said.substr(0, said.find('\n')));
}

}  // namespace ferry::cli
