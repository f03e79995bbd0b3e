#include "core/migration/orders.h"

#include "base/ids.h"
#include "core/migration/record.h"
#include "wire/disks.h"
#include "wire/domain_names.h"
#include "wire/regions.h"
#include "wire/vm.h"

namespace ferry::migration {

Result<> check_spec(const wire::VmSpec& spec) {
  if (!is_valid_name(spec.vm())) return fail("the VM's id is not valid");
  if (!is_valid_name(wire::name_of(spec))) return fail("the VM's name is not valid");
  if (!spec.domain_name().empty() && wire::guest_name_for(spec.domain_name()) != spec.name()) {
    return fail("its domain's name is not valid");
  }
  if (spec.pages() == 0 || spec.pages() > kMaxImagePages) return fail("its size is out of range");
  if (spec.vcpus() == 0 || spec.vcpus() > kMaxVcpus) return fail("its vCPUs are out of range");
  if (spec.ByteSizeLong() > kMaxSpecBytes) return fail("its description is too long");
  if (spec.has_disks()) {
    if (spec.has_machine()) return fail("a real VM's local disks are those of its XML");
    if (spec.disks().blocks_size() > 1 || wire::has_files(spec.disks())) {
      return fail("a model guest has only one disk");
    }
    if (Result<> valid = wire::check_disks(spec.disks()); !valid) return valid;
  }
  return wire::check_regions(spec);
}

Result<> check_order(const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  if (!is_valid_name(spec.id())) return fail("the migration's id is not valid");
  if (spec.source() == spec.destination()) return fail("source and destination are the same");
  if (!wire::Mode_IsValid(spec.mode())) return fail("the mode is unknown");
  if ((spec.never_split() || spec.max_lost_ms() > 0) && spec.mode() != wire::HYBRID) {
    return fail("a limit needs hybrid mode");
  }
  if (spec.ByteSizeLong() > kMaxSpecBytes) return fail("the migration's description is too long");
  if (order.ticket().size() < kMinTicketBytes || order.ticket().size() > kMaxTicketBytes) {
    return fail("the ticket has the wrong length");
  }
  if (spec.has_disks()) {
    if (!spec.vm().has_machine() || !wire::has_files(spec.disks())) {
      return fail("only a real VM's move names local files");
    }
    if (Result<> valid = wire::check_disks(spec.disks()); !valid) return valid;
  }
  return check_spec(spec.vm());
}

}  // namespace ferry::migration
