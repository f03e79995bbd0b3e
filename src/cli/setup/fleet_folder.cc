#include "cli/setup/fleet_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "base/fd.h"
#include "base/files.h"
#include "cli/setup/certificates.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kAuthorityLifetime(20 * 365);
constexpr size_t kTokenBytes = 32;
constexpr std::array kRoles{"admin", "read-only"};

// etcd admits every certificate that its authority signed. So controllers and store members are
// signed by `control`, which is all that etcd trusts, and hosts by `root`, which signed `control`.
struct Authorities {
  Certificate root;
  Certificate control;
};

// The certificate goes last: a folder that has one is complete.
Result<> save(const fs::path& folder, const Certificate& own, const std::string& chain = "") {
  if (auto key = write_file(folder / "key.pem", own.key_pem(), Readers::kOwner); !key) return key;
  return write_file(folder / "cert.pem", own.certificate_pem() + chain, Readers::kEveryone);
}

Result<Certificate> open_authority(const fs::path& folder, const Certificate* issuer) {
  if (fs::exists(folder / "cert.pem")) return Certificate::load(folder);
  const Subject subject{
      .common_name = fmt::format("Ferry {} {}", folder.filename().string(), random_hex(4)),
      .is_authority = true,
      .lifetime = kAuthorityLifetime};
  const auto made = issuer != nullptr ? issuer->issue(subject) : Certificate::self_signed(subject);
  if (auto saved = save(folder, made); !saved) return fail(saved.error());
  // Unlike everything else here, an authority can't be made again.
  const auto synced = sync_to_disk({folder / "key.pem", folder / "cert.pem", folder});
  if (!synced) return fail(synced.error());
  return made;
}

Result<Authorities> open_authorities(const fs::path& folder) {
  if (fs::exists(folder / "ca.pem") && !fs::exists(folder / "authority/root/cert.pem")) {
    return fail(
        fmt::format("{} has a ca.pem, but not the authority/ that made it", folder.string()));
  }
  const auto root = open_authority(folder / "authority/root", nullptr);
  if (!root) return fail(root.error());
  const auto control = open_authority(folder / "authority/control", &*root);
  if (!control) return fail(control.error());
  const auto published = write_file(folder / "ca.pem", root->certificate_pem(), Readers::kEveryone);
  if (!published) return fail(published.error());
  return Authorities{*root, *control};
}

// Once made, the list is the operator's to edit.
Result<> make_tokens(const fs::path& folder) {
  if (fs::exists(folder / "tokens")) return {};
  std::string list = "# For the controllers: role, name in the audit trail, secret.\n";
  for (const std::string role : kRoles) {
    const std::string secret = random_hex(kTokenBytes) + "\n";
    if (auto made = write_file(folder / (role + ".token"), secret, Readers::kOwner); !made) {
      return made;
    }
    list += fmt::format("{0:9} {0:9} {1}", role, secret);
  }
  return write_file(folder / "tokens", list, Readers::kOwner);
}

// Lists every controller that the folder has ever been told of.
Result<> write_client_files(const fs::path& folder, const std::vector<Server>& controllers) {
  for (const auto& controller : controllers) {
    const auto file = folder / "controllers" / controller.name / "url";
    if (auto noted = write_file(file, controller.url(), Readers::kEveryone); !noted) return noted;
  }
  std::vector<std::string> urls;
  std::error_code none_yet;
  for (const auto& entry : fs::directory_iterator(folder / "controllers", none_yet)) {
    if (const auto url = read_file(entry.path() / "url")) urls.push_back('"' + *url + '"');
  }
  std::ranges::sort(urls);
  for (const std::string role : kRoles) {
    const auto text = fmt::format(
        "# For `ferry --config`. Paths are relative to this file.\n"
        "controllers = [{}]\nca-file = \"ca.pem\"\ntoken-file = \"{}.token\"\n",
        fmt::join(urls, ", "), role);
    auto written = write_file(folder / (role + ".toml"), text, Readers::kEveryone);
    if (!written) return written;
  }
  return {};
}

struct Request {
  fs::path folder;
  Subject subject;
  const Certificate* issuer;
  std::string chain;
  std::string trusted;
};

bool is_met(const Request& request) {
  if (!fs::exists(request.folder / "cert.pem")) return false;
  if (request.subject.addresses.empty()) return true;
  const auto held = Certificate::load(request.folder);
  return held && std::ranges::all_of(request.subject.addresses,
                                     [&](const auto& address) { return held->serves(address); });
}

std::vector<Request> unmet_requests(const fs::path& folder, const FleetMembers& members,
                                    const Authorities& authorities) {
  const std::chrono::days lifetime(members.lifetime_days);
  const std::string root = authorities.root.certificate_pem();
  const std::string control = authorities.control.certificate_pem();
  const auto subject_of = [&](const std::string& kind, const Server& server) {
    Subject subject{kind + ":" + server.name, server.addresses, false, lifetime};
    subject.addresses.insert(subject.addresses.end(), {"127.0.0.1", "localhost"});
    return subject;
  };

  std::vector<Request> requests;
  // Hosts get no addresses, so no client can take one for a controller or a store member.
  for (const auto& host : members.hosts) {
    requests.push_back({folder / "hosts" / host,
                        {"host:" + host, {}, false, lifetime},
                        &authorities.root,
                        "",
                        root});
  }
  for (const auto& server : members.controllers) {
    requests.push_back({folder / "controllers" / server.name, subject_of("controller", server),
                        &authorities.control, control, root});
  }
  for (const auto& server : members.store_members) {
    requests.push_back({folder / "store" / server.name, subject_of("store", server),
                        &authorities.control, control, control});
  }
  if (!members.renew) std::erase_if(requests, is_met);
  return requests;
}

Result<> meet(const Request& request) {
  const auto trusted = write_file(request.folder / "ca.pem", request.trusted, Readers::kEveryone);
  if (!trusted) return trusted;
  return save(request.folder, request.issuer->issue(request.subject), request.chain);
}

Result<> meet_all(const std::vector<Request>& requests) {
  constexpr unsigned kMostThreads = 4;  // beyond this, OpenSSL 3.0 only contends for its locks
  std::atomic<size_t> next = 0;
  const auto work = [&]() -> Result<> {
    for (size_t index = next++; index < requests.size(); index = next++) {
      if (auto met = meet(requests[index]); !met) return met;
    }
    return {};
  };
  std::vector<std::future<Result<>>> workers(
      std::clamp(std::thread::hardware_concurrency(), 1u, kMostThreads));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) {
    if (auto done = worker.get(); !done) return done;
  }
  return {};
}

}  // namespace

Result<size_t> fill_fleet_folder(const fs::path& folder, const FleetMembers& members) {
  std::error_code reported_by_open;
  fs::create_directories(folder, reported_by_open);
  // Two runs at once would otherwise each make an authority.
  const Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) {
    return fail_with_errno("can't use " + folder.string());
  }
  const auto authorities = open_authorities(folder);
  if (!authorities) return fail(authorities.error());
  const auto requests = unmet_requests(folder, members, *authorities);
  if (auto made = make_tokens(folder); !made) return fail(made.error());
  if (auto met = meet_all(requests); !met) return fail(met.error());
  if (auto listed = write_client_files(folder, members.controllers); !listed) {
    return fail(listed.error());
  }
  return requests.size();
}

}  // namespace ferry::cli
