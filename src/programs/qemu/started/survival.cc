#include "programs/qemu/started/survival.h"

#include "base/files.h"

namespace ferry::qemu {

bool Survival::write() const {
  const std::string bytes(reinterpret_cast<const char*>(&notes_), sizeof notes_);
  return read_file(file_).value_or("") == bytes ||
         write_file(file_, bytes, Readers::kOwner).has_value();
}

void Survival::save() {
  if (is_allowed_ && !write()) forbid();
}

void Survival::allow() {
  if (is_allowed_ || !qemu_.has_spares()) return;
  const auto pid = static_cast<uint64_t>(qemu_.pid());
  notes_.qemu = {pid, memory::start_time_of(pid)};
  is_allowed_ = notes_.qemu.started != 0 && write();
  if (is_allowed_) qemu_.tie(false);
}

void Survival::forbid() {
  if (!std::exchange(is_allowed_, false)) return;
  qemu_.tie(true);
  ::unlink(file_.c_str());
}

}  // namespace ferry::qemu
