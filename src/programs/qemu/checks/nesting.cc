#include "programs/qemu/checks/nesting.h"

#include <algorithm>
#include <array>

namespace ferry::qemu {

bool may_run_vms(Qmp& qemu, std::string_view arguments) {
  const bool is_emulated = json_at(qemu.call("query-kvm").value_or(nullptr), "/enabled") == false;
  const std::string cpu = text_at(qemu.call("query-cpus-fast").value_or(nullptr), "/0/qom-path");
  return std::ranges::any_of(std::array{"vmx", "svm"}, [&](const std::string& feature) {
    if (is_emulated && arguments.find("," + feature + "=on") == std::string_view::npos) {
      return false;
    }
    return qemu.call("qom-get", {{"path", cpu}, {"property", feature}}).value_or(nullptr) != false;
  });
}

}  // namespace ferry::qemu
