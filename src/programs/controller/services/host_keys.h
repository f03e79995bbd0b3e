#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/mutex.h"
#include "io/net/certificates.h"
#include "programs/controller/services/own_concerns.h"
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
    std::string host;
    net::Certificate certificate;  // that it called with
    std::string key = certificate.key_id();
    std::optional<wire::HeldKeys> held;  // as the host reports them
    bool has_new_key = false;            // since it called

    Time next_check;
    Time next_offer;
    std::shared_ptr<const Files> offered_from;

    void set_held(const wire::HeldKeys& keys);
  };

  // What this controller, or a host that has called it, was last known to hold.
  struct Member {
    std::string name;  // as in its certificate
    std::string key;
    wire::HeldKeys held;
    Time seen_at;
  };

  HostKeys(std::string controller, OwnConcerns& concerns)
      : controller_(std::move(controller)), concerns_(concerns) {}

  void set_revoked(std::set<std::string> keys);
  // It changes nothing if it fails.
  Result<> load_certificates(const std::filesystem::path& tls_dir);

  // Fails if the key is revoked.
  Result<> check_key(const std::string& host, const std::string& key);
  Result<> admit(const Session& session, const Validity& chain);
  // Returns new keys to offer the host, if any are due. Fails if its key has been revoked since it
  // connected. It is cheap enough to call for every report.
  Result<std::optional<wire::KeyOffer>> check_session(Session& session);

  void check_own_certificate();
  std::map<std::string, Member> members() const;  // by name

 private:
  std::shared_ptr<const Files> files() const;
  void remember(const Member& member);
  Result<> refuse(const Session& session, const std::string& reason);
  void note(const Session& session, api::Concern::Kind kind, const std::string& detail);

  const std::string controller_;
  OwnConcerns& concerns_;
  mutable Mutex mutex_;
  std::set<std::string> revoked_ FERRY_GUARDED_BY(mutex_);
  std::shared_ptr<const Files> files_ FERRY_GUARDED_BY(mutex_);
  std::map<std::string, Member> members_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
