#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/mutex.h"
#include "core/fleet/api.pb.h"
#include "io/net/certificates.h"
#include "wire/link.pb.h"

namespace ferry::controller {

// Which hosts' keys are revoked, whose certificates are due for renewal, and which authorities they
// should trust. All of it comes from the operator's files, so no loss of the store can bring a
// revoked key back. Thread-safe.
class HostKeys {
  struct Files;

 public:
  // What is known of the keys on one connection from a host.
  struct Session {
    CellId cell;
    std::string host;
    net::Certificate certificate;  // that it called with
    std::string key = certificate.key_id();
    std::optional<wire::HeldKeys> held;  // as the host reports them

    Time next_check;
    Time next_offer;
    std::shared_ptr<const Files> offered_from;

    void set_held(const wire::HeldKeys& keys);
  };

  explicit HostKeys(std::string controller) : controller_(std::move(controller)) {}

  // `revoked` may be empty, for no list. A failure changes nothing.
  Result<> load(const std::filesystem::path& tls_dir, const std::filesystem::path& revoked);

  Result<> admit(const Session& session, const Validity& chain);
  // Returns new keys to offer the host, if any are due. Fails if its key has been revoked since it
  // connected. It is cheap enough to call for every report.
  Result<std::optional<wire::KeyOffer>> check_session(Session& session);

  void add_concerns(api::CellStatus& status);

 private:
  struct Concern {
    std::string detail;
    Time seen_at;
  };

  std::shared_ptr<const Files> files() const;
  Result<> refuse(const Session& session, const std::string& reason);
  void note(const Session& session, api::Concern::Kind kind, std::optional<std::string> detail);

  const std::string controller_;
  mutable Mutex mutex_;
  std::shared_ptr<const Files> files_ FERRY_GUARDED_BY(mutex_);
  std::map<CellId, std::map<std::pair<api::Concern::Kind, std::string>, Concern>> concerns_
      FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
