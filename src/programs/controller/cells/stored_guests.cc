#include "programs/controller/cells/stored_guests.h"

#include <utility>

#include "wire/vm.h"

namespace ferry::controller {

void StoredGuests::note(const std::string& key, const records::Record& record) {
  if (const auto old = names_by_key_.extract(key)) {
    leaving_.insert(leaving_.end(), old.mapped().begin(), old.mapped().end());
  }
  if (!record.has_vm()) return;
  const wire::VmSpec& spec = record.vm().spec();
  const std::vector<std::string> names{spec.vm(), wire::name_of(spec)};
  names_.insert(names.begin(), names.end());
  names_by_key_[key] = names;
}

void StoredGuests::end_write() {
  for (const std::string& name : std::exchange(leaving_, {})) names_.extract(name);
  basis_ = unstored_basis_;
}

bool StoredGuests::bears_out(const std::string& uid_or_name, const fleet::Absence& absence) const {
  return basis_ && !names_.contains(uid_or_name) && !absence.was_deleted &&
         absence.unheard_host == basis_->unheard_host &&
         absence.has_heard_a_host == basis_->has_heard_a_host &&
         absence.predates_store == basis_->predates_store;
}

}  // namespace ferry::controller
