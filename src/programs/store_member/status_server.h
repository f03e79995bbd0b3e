#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/fd.h"
#include "programs/store_member/member_status.pb.h"
#include "programs/store_member/settings.h"

namespace ferry::store_member {

// Reading a log is slow, and only a store without a majority needs it.
enum class Detail { kBrief, kWithLog };

// Answers the other members over mutual TLS, also while etcd is not running.
class StatusServer {
 public:
  using Describe = std::function<MemberStatus(Detail)>;  // called from several threads

  static Result<Fd> listen(const Server& self);

  StatusServer(Fd listener, std::filesystem::path tls_dir, Describe describe);
  ~StatusServer();

 private:
  void answer(const Fd& connection) const;

  const Fd listener_;
  const std::filesystem::path tls_dir_;
  const Describe describe_;
  std::vector<std::jthread> threads_;
};

// Asks every member at once, this one included. Those that don't answer are left out.
std::vector<MemberStatus> ask_for_statuses(const StoreSettings& settings, Detail detail);

}  // namespace ferry::store_member
