#include "programs/qemu/started/logged_writes.h"

#include "programs/guest/server.h"
#include "programs/qemu/writes/idle_domain.h"

namespace ferry::qemu {
namespace {

LoanInMemory noted_loan(Qmp& monitor, Survival& survival) {
  const auto note = [&survival](const LoanInMemory::Own& own) {
    survival.notes().has_loan = own.has_value();
    if (own) survival.notes().own_settings = *own;
    survival.save();
  };
  LoanInMemory::Own inherited;
  if (survival.notes().has_loan) inherited = survival.notes().own_settings;
  return LoanInMemory(monitor, inherited, note);
}

}  // namespace

LoggedWrites::LoggedWrites(Qmp& monitor, Domain& domain, Survival& survival, Qemu qemu)
    : monitor_(monitor),
      domain_(domain),
      qemu_(std::move(qemu)),
      covers_(monitor, survival.notes().covers,
              [&survival] {
                survival.save();
                return Result<>();
              }),
      loan_(noted_loan(monitor, survival)),
      tracking_(Tracking::Parts{.monitor = monitor,
                                .kind = kind_,
                                .loan = loan_,
                                .covers = covers_,
                                .ask_libvirt = asker_of_idle_domain(domain.finder()),
                                .resume = [this] { return resume(); },
                                .page_log_fd = guest::kPageLogFd,
                                .pages = qemu_.pages}) {}

// libvirt has released the leases of a VM that it shows as paused, and only it can take them again.
Result<> LoggedWrites::resume() {
  return domain_.has_lock_manager() ? domain_.resume_paused() : monitor_.order("cont");
}

void LoggedWrites::choose(const Result<>& can_track) {
  why_not_kernel_ = can_track ? std::string() : can_track.error();
  if (!is_chosen() || kind_ != LogKind::kUnknown) return;
  const Result<Json> version = monitor_.call("query-version");
  if (!version) return;
  kind_ =
      is_qualified_version(number_at(*version, "/qemu/major"), number_at(*version, "/qemu/minor"))
          ? find_log_kind(monitor_, qemu_.arguments).value_or(LogKind::kUnknown)
          : LogKind::kUntried;
}

void LoggedWrites::tell(wire::GuestStatus& status) const {
  if (!is_chosen()) return;
  tracking_.tell(status);
  if (status.no_hybrid().empty()) return;
  status.set_no_hybrid(why_not_kernel_ + "; and " + status.no_hybrid());
}

Result<> LoggedWrites::obey(const wire::GuestCommand::Track& command,
                            std::function<Result<>()> check_fit) {
  // An older agent would take "not yet" for a Track that is done.
  if (!command.may_be_repeated()) return fail(why_not_kernel_);
  return tracking_.obey(command, {.check_fit = std::move(check_fit),
                                  .find_places = [this] { return find_places(); },
                                  .keeps = &is_rom});
}

// The XML would only put the backends in order, and their addresses do that here.
Result<BlockPlaces> LoggedWrites::find_places() {
  Result<Blocks> blocks = Blocks::find(monitor_, qemu_.pid, "<domain/>", Blocks::Check::kUnlisted);
  if (!blocks) return fail(blocks.error());
  blocks_ = std::move(*blocks);
  return blocks_->places_in(qemu_.image_address, qemu_.pages);
}

Result<std::string> LoggedWrites::finish(const std::string& domain_xml) {
  const Result<WriteLog::Ending> ending = tracking_.finish();
  if (!ending) {
    std::ignore = WriteLog::await_end(monitor_);
    return fail(ending.error());
  }
  const std::string machine = select_one(parse_xml(domain_xml), "domain/os/type/@machine");
  return blocks_.value().make_stream(machine, ending->devices, ending->kept);
}

}  // namespace ferry::qemu
