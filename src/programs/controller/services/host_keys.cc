#include "programs/controller/services/host_keys.h"

#include <fmt/format.h>

#include <sstream>

#include "base/clock.h"
#include "base/files.h"
#include "core/fleet/concerns.h"

namespace ferry::controller {
namespace {

using net::Certificate;

constexpr Duration kCheckInterval = 1s;
// How often to repeat an offer that a host has not taken, perhaps because its disk is full.
constexpr Duration kOfferInterval = 60s;
// How long a refused host stays under "needs attention". A live one calls again well within this
// time, and one that has gone should not be listed for ever.
constexpr Duration kConcernLife = 10s;
constexpr std::chrono::days kLongestNotice(30);
constexpr size_t kKeyIdDigits = 64;

Result<std::set<std::string>> read_revoked(const std::filesystem::path& file) {
  std::set<std::string> keys;
  if (file.empty()) return keys;
  const auto text = read_file(file);
  if (!text) return fail(text.error());
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string key;
    if (!(words >> key)) continue;
    if (key.size() != kKeyIdDigits || key.find_first_not_of("0123456789abcdef") != key.npos) {
      return fail(fmt::format("{}: '{}' is not the id of a key", file.string(), key));
    }
    keys.insert(key);
  }
  return keys;
}

std::optional<std::string> expiry_notice(Duration left, Duration lifetime) {
  if (left >= std::min<Duration>(kLongestNotice, lifetime / 10)) return std::nullopt;
  return fmt::format("{} days left", std::max(left / 24h, int64_t{0}));
}

}  // namespace

struct HostKeys::Files {
  std::string authorities_pem;
  std::vector<std::string> authorities;  // the oldest first
  std::set<std::string> revoked;
  Certificate own;
  // Signs hosts' new certificates. Absent if hosts are renewed by hand, or if none of the
  // authorities signed it.
  std::optional<Certificate> issuer;
  std::string issuer_root;
};

void HostKeys::Session::set_held(const wire::HeldKeys& keys) {
  held = keys;
  next_offer = next_check;  // not at once, or a host could keep us busy signing
}

Result<> HostKeys::load(const std::filesystem::path& tls_dir,
                        const std::filesystem::path& revoked) {
  const auto keys = read_revoked(revoked);
  if (!keys) return fail(keys.error());
  const auto pem = read_file(tls_dir / "ca.pem");
  if (!pem) return fail(pem.error());
  const auto own = Certificate::load(tls_dir);
  if (!own) return fail(own.error());
  const auto authorities = Certificate::parse_all(*pem);
  Files files{*pem, key_ids(authorities), *keys, *own};

  if (std::filesystem::exists(tls_dir / "issuer-key.pem")) {
    const auto issuer = Certificate::load(tls_dir, "issuer-");
    if (!issuer) return fail(issuer.error());
    const auto root = Certificate::verify({*issuer}, authorities);
    if (!root) return fail("can't use issuer-cert.pem: " + root.error());
    files.issuer = *issuer;
    files.issuer_root = root->key_id();
  }
  const MutexLock lock(mutex_);
  files_ = std::make_shared<const Files>(std::move(files));
  return {};
}

Result<> HostKeys::admit(const Session& session, const Validity& chain) {
  if (files()->revoked.contains(session.key)) return refuse(session, "its key is revoked");
  const Duration today = unix_time();
  if (chain.covers(today)) return {};
  return refuse(session, today < chain.from ? "its certificate is not valid yet"
                                            : "its certificate has expired");
}

Result<std::optional<wire::KeyOffer>> HostKeys::check_session(Session& session) {
  if (now() < session.next_check) return std::nullopt;
  session.next_check = now() + kCheckInterval;
  const std::shared_ptr<const Files> files = this->files();
  if (files->revoked.contains(session.key))
    return fail(refuse(session, "its key is revoked").error());
  if (!session.held) return std::nullopt;

  const wire::HeldKeys& held = *session.held;
  const Duration lifetime = session.certificate.lifetime();
  const Duration left =
      std::clamp<int64_t>(held.expires_at(), 0, Duration::max() / 1s) * 1s - unix_time();
  const bool lacks_authorities = !std::ranges::equal(held.authorities(), files->authorities);
  // Hosts are only ever moved toward the newest authority, so that controllers which differ in the
  // middle of a rotation can't undo each other's work.
  const bool has_old_signature = files->issuer && files->issuer_root == files->authorities.back() &&
                                 held.signed_by() != files->issuer_root;
  note(session, api::Concern::certificate_expiring, expiry_notice(left, lifetime));
  note(session, api::Concern::old_authority,
       lacks_authorities || has_old_signature ? std::optional("") : std::nullopt);

  const bool are_files_new = std::exchange(session.offered_from, files) != files;
  if (!are_files_new && now() < session.next_offer) return std::nullopt;
  session.next_offer = now() + kOfferInterval;
  wire::KeyOffer offer;
  if (are_files_new) offer.mutable_revoked()->Add(files->revoked.begin(), files->revoked.end());
  if (lacks_authorities) offer.set_authorities_pem(files->authorities_pem);
  if (files->issuer && (has_old_signature || left < lifetime / 3)) {
    offer.set_certificate_pem(files->issuer->renew(session.certificate).certificate_pem() +
                              files->issuer->certificate_pem());
  }
  return offer.ByteSizeLong() > 0 ? std::optional(offer) : std::nullopt;
}

void HostKeys::add_concerns(api::CellStatus& status) {
  const MutexLock lock(mutex_);
  const Certificate& own = files_->own;
  if (const auto notice = expiry_notice(own.validity().until - unix_time(), own.lifetime())) {
    fleet::add_concern(status, api::Concern::certificate_expiring, controller_, *notice);
  }
  auto& concerns = concerns_[CellId(status.id())];
  std::erase_if(concerns,
                [](const auto& entry) { return now() - entry.second.seen_at > kConcernLife; });
  for (const auto& [subject, concern] : concerns) {
    fleet::add_concern(status, subject.first, subject.second, concern.detail);
  }
}

std::shared_ptr<const HostKeys::Files> HostKeys::files() const {
  const MutexLock lock(mutex_);
  return files_;
}

Result<> HostKeys::refuse(const Session& session, const std::string& reason) {
  note(session, api::Concern::certificate_refused, reason);
  return fail(reason);
}

void HostKeys::note(const Session& session, api::Concern::Kind kind,
                    std::optional<std::string> detail) {
  const MutexLock lock(mutex_);
  auto& concerns = concerns_[session.cell];
  if (detail) {
    concerns[{kind, session.host}] = {std::move(*detail), now()};
  } else {
    concerns.erase({kind, session.host});
  }
}

}  // namespace ferry::controller
