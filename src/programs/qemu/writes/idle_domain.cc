#include "programs/qemu/writes/idle_domain.h"

namespace ferry::qemu {
namespace {

using Answer = Result<Tracking::IdleDomain>;

constexpr Duration kPatience = 3s;  // an agent gives a Track five

Answer ask(const Result<libvirt::Handle>& domain) {
  if (!domain) return fail(domain.error());
  if (libvirt::has_job(*domain)) return fail("libvirt is busy with the domain");
  const Result<std::string> xml = libvirt::live_xml(*domain);
  if (!xml) return fail(xml.error());
  int state = 0;
  int reason = 0;
  const Result<> known = libvirt::check(::virDomainGetState(domain->get(), &state, &reason, 0));
  if (!known) return fail(known.error());
  return Tracking::IdleDomain{
      .xml = *xml,
      .is_asleep = state == VIR_DOMAIN_PMSUSPENDED,
      .is_paused_for_no_reason = state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_UNKNOWN};
}

}  // namespace

Tracking::AskLibvirt asker_of_idle_domain(std::function<Result<libvirt::Handle>()> find_domain) {
  return [find = std::move(find_domain),
          answer = std::make_shared<std::future<Answer>>()]() -> Answer {
    const auto comes_within = [&](Duration time) {
      return answer->wait_for(time) == std::future_status::ready;
    };
    if (answer->valid() && !comes_within(0s)) return fail(libvirt::kDoesNotAnswer);
    *answer = libvirt::in_background([own = find] { return ask(own()); });
    if (!comes_within(kPatience)) return fail(libvirt::kDoesNotAnswer);
    return answer->get();
  };
}

}  // namespace ferry::qemu
