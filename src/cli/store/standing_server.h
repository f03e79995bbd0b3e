#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/fd.h"
#include "cli/store/settings.h"
#include "cli/store/standing.pb.h"

namespace ferry::cli {

// Reading a log is slow, and only a store without a majority needs it.
enum class Detail { kBrief, kWithLog };

// Answers the other members over mutual TLS, also while etcd is not running.
class StandingServer {
 public:
  using Describe = std::function<Standing(Detail)>;  // called from several threads

  static Result<Fd> listen(const Server& self);

  StandingServer(Fd listener, std::filesystem::path tls_dir, Describe describe);
  ~StandingServer();

 private:
  void answer(const Fd& connection) const;

  const Fd listener_;
  const std::filesystem::path tls_dir_;
  const Describe describe_;
  std::vector<std::jthread> threads_;
};

// Asks every member at once, this one included. Those that don't answer are left out.
std::vector<Standing> ask_for_standings(const StoreSettings& settings, Detail detail);

}  // namespace ferry::cli
