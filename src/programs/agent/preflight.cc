#include "programs/agent/preflight.h"

#include <fcntl.h>

#include <array>

namespace ferry::agent {
namespace {

constexpr Duration kMoment = 200ms;
constexpr Duration kPatience = 10s;

// Any failure is left for exec to report.
void read_first_page(const std::filesystem::path& program) {
  const Fd file(::open(program.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  std::array<char, kPageBytes> page{};
  if (file) std::ignore = ::read(file.get(), page.data(), page.size());
}

void await(net::Reactor& host, const std::shared_ptr<Preflight>& preflight,
           const std::function<void(const Result<>&)>& then) {
  if (!preflight->is_over()) {
    return host.after(kMoment, [&host, preflight, then] { await(host, preflight, then); });
  }
  const auto result = preflight->take();
  then(result ? Result<>() : fail(result.error()));
}

}  // namespace

Preflight::Preflight(Runtime& runtime, std::filesystem::path program, bool confines)
    : program_(std::move(program)),
      give_up_at_(now() + kPatience),
      confiner_(confines ? &runtime.confiner : nullptr) {
  const auto promise = std::make_shared<std::promise<void>>();
  read_ = promise->get_future();
  const bool is_first = runtime.unfinished_preflights++ == 0;
  runtime.preflights.post([&runtime, promise, program = program_] {
    read_first_page(program);
    --runtime.unfinished_preflights;
    promise->set_value();
  });
  if (confines) confiner_->renew(kMoment);
  if (is_first) read_.wait_for(kMoment);
}

bool Preflight::is_read() const { return read_.wait_for(0s) == std::future_status::ready; }

bool Preflight::is_over() const {
  return (is_read() && (confiner_ == nullptr || confiner_->get())) || now() >= give_up_at_;
}

Result<Confiner::Ruleset> Preflight::take() {
  const std::string why = ": a disk or a mount of this host does not answer";
  if (!is_read()) return fail("can't run " + program_.string() + why);
  if (confiner_ == nullptr) return std::make_shared<const Fd>();
  return confiner_->get().value_or(fail("can't confine the guest" + why));
}

void after_preflight(Runtime& runtime, const std::filesystem::path& program,
                     const std::function<void(const Result<>&)>& then) {
  await(runtime.host, std::make_shared<Preflight>(runtime, program, false), then);
}

}  // namespace ferry::agent
