#include "programs/agent/preflight.h"

#include <fcntl.h>

#include <array>

#include "programs/agent/confinement.h"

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
  const Result<Fd> result = preflight->take();
  then(result ? Result<>() : fail(result.error()));
}

}  // namespace

Preflight::Preflight(Runtime& runtime, std::filesystem::path program, bool confines)
    : program_(std::move(program)), give_up_at_(now() + kPatience) {
  const auto promise = std::make_shared<std::promise<Result<Fd>>>();
  result_ = promise->get_future();
  const bool is_first = runtime.unfinished_preflights++ == 0;
  runtime.preflights.post([&runtime, promise, program = program_, confines] {
    read_first_page(program);
    Result<Fd> confinement = confines ? make_confinement(runtime.options) : Fd();
    --runtime.unfinished_preflights;
    promise->set_value(std::move(confinement));
  });
  if (is_first) result_.wait_for(kMoment);
}

bool Preflight::has_ended() const { return result_.wait_for(0s) == std::future_status::ready; }

bool Preflight::is_over() const { return has_ended() || now() >= give_up_at_; }

Result<Fd> Preflight::take() {
  if (has_ended()) return result_.get();
  return fail("can't run " + program_.string() +
              ": a disk or a mount of this host does not answer");
}

void after_preflight(Runtime& runtime, const std::filesystem::path& program,
                     const std::function<void(const Result<>&)>& then) {
  await(runtime.host, std::make_shared<Preflight>(runtime, program, false), then);
}

}  // namespace ferry::agent
