#include "programs/controller/election/housekeeping.h"

#include "base/log.h"
#include "io/store/keys.h"

namespace ferry::controller {
namespace {

// Far longer than a request takes to be answered.
constexpr Duration kInterval = 30s;

}  // namespace

Housekeeping::Housekeeping(store::Client& store, const Election& election, std::string controller)
    : store_(store), election_(election), controller_(std::move(controller)) {
  loop_.post([this] {
    timer_.every(kInterval, [this] {
      const auto tidied = tidy();
      if (!tidied) log_warning("housekeeping_failed", {{"reason", tidied.error()}});
    });
  });
}

Result<> Housekeeping::tidy() {
  const store::Revision old = std::exchange(last_round_, 0);
  const auto leadership = election_.leadership();
  if (!leadership->is_first(controller_)) return {};

  const auto reserved =
      store_.commit(store::Transaction().read(store::Keys::under(store::keys::kNewVms)));
  if (!reserved) return fail(reserved.error());
  last_round_ = reserved->revision;
  if (old == 0 || old > last_round_) return {};

  for (const store::Entry& entry : reserved->entries) {
    if (entry.written_at > old) continue;
    const auto erased = store_.commit(
        store::Transaction().if_written_at(entry.key, entry.written_at).erase({entry.key}));
    if (!erased) return fail(erased.error());
  }
  return {};
}

}  // namespace ferry::controller
