#include "programs/agent/key_folder.h"

#include "base/files.h"
#include "base/log.h"

namespace ferry::agent {

using net::Certificate;

KeyFolder::KeyFolder(std::filesystem::path folder, net::Credentials& credentials,
                     Latest<std::set<std::string>>& revoked, net::ControllerLink* link)
    : folder_(std::move(folder)), credentials_(credentials), revoked_(revoked), link_(link) {
  thread_.post([this] { tell_leader(); });
}

void KeyFolder::reload() {
  thread_.post([this] {
    const Result<> reloaded = credentials_.reload();
    if (!reloaded) return log_error("certificates_not_reloaded", {{"reason", reloaded.error()}});
    log_info("certificates_reloaded");
    tell_leader();
  });
}

void KeyFolder::on_offer(wire::KeyOffer offer) {
  const std::set keys(offer.revoked().keys().begin(), offer.revoked().keys().end());
  if (offer.has_revoked() && keys != *revoked_.get()) {
    revoked_.set(keys);
    log_info("keys_revoked", {{"keys", keys.size()}});
  }
  if (offer.authorities_pem().empty() && offer.certificate_pem().empty()) return;
  thread_.post([this, offer = std::move(offer)] {
    const Result<> installed = install(offer);
    if (!installed) return log_error("keys_not_installed", {{"reason", installed.error()}});
    log_info("keys_installed", {{"authorities", !offer.authorities_pem().empty()},
                                {"certificate", !offer.certificate_pem().empty()}});
    tell_leader();
  });
}

// The controller's files may be older than this host's, so refuse any offer that would leave the
// host unable to connect.
Result<> KeyFolder::install(const wire::KeyOffer& offer) {
  const auto own_authorities = Certificate::read_all(folder_ / "ca.pem");
  const auto own_chain = Certificate::read_all(folder_ / "cert.pem");
  if (own_authorities.empty() || own_chain.empty()) return fail("can't read " + folder_.string());
  const auto offered_or = [](const std::string& pem, const auto& own) {
    return pem.empty() ? own : Certificate::parse_all(pem);
  };
  const auto authorities = offered_or(offer.authorities_pem(), own_authorities);
  const auto chain = offered_or(offer.certificate_pem(), own_chain);

  if (std::ranges::count(key_ids(authorities), own_authorities.back().key_id()) == 0) {
    return fail("the controller does not know our newest authority");
  }
  if (const auto root = Certificate::verify(chain, authorities); !root) {
    return fail("our certificate would not be valid: " + root.error());
  }
  if (chain[0].key_id() != own_chain[0].key_id()) return fail("the certificate is for another key");

  // The authorities go first, since a new certificate may need them.
  for (const auto& [file, pem] : {std::pair{"ca.pem", &offer.authorities_pem()},
                                  std::pair{"cert.pem", &offer.certificate_pem()}}) {
    if (pem->empty()) continue;
    if (auto saved = write_file_durably(folder_ / file, *pem, Readers::kEveryone); !saved)
      return saved;
  }
  return credentials_.reload();
}

void KeyFolder::tell_leader() {
  if (link_ == nullptr) return;
  link_->report_keys(net::held_keys(folder_), std::bind_front(&KeyFolder::on_offer, this));
}

}  // namespace ferry::agent
