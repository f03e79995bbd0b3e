#include "programs/cli/setup/fleet_folder.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "base/fd.h"
#include "base/files.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

using net::Certificate;
using net::Subject;

constexpr size_t kTokenBytes = 32;
constexpr const char* kRevoked = "revoked.txt";
constexpr const char* kFormerKeys = "former-keys.txt";

struct FirstToken {
  std::string name;  // also of its files
  std::string role;
};
const std::array<FirstToken, 2> kFirstTokens{{{"admin", "admin"}, {"read-only", "viewer"}}};

// Two commands at once would otherwise each make an authority, or lose each other's lines.
Result<Fd> lock_folder(const fs::path& folder) {
  Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0)
    return fail_with_errno("can't use " + folder.string());
  return lock;
}

Result<Fd> lock_existing(const fs::path& folder) {
  if (!fs::exists(folder / "ca.pem"))
    return fail(folder.string() + " was not made by 'ferry init'");
  return lock_folder(folder);
}

Result<> append(const fs::path& file, const std::string& lines, Readers readers) {
  auto text = fs::exists(file) ? read_file(file) : Result<std::string>("");
  if (!text) return fail(text.error());
  if (!text->empty() && !text->ends_with('\n')) *text += '\n';
  return write_file_durably(file, *text + lines, readers);
}

// Makes the token list only if there is none, since the operator may have edited it.
Result<> make_tokens(const fs::path& folder) {
  if (fs::exists(folder / "tokens")) return {};
  std::string list = "# For the controllers: role, name in the audit trail, secret, last day.\n";
  for (const auto& [name, role] : kFirstTokens) {
    const std::string secret = net::random_hex(kTokenBytes) + "\n";
    if (auto made = write_file(folder / (name + ".token"), secret, Readers::kOwner); !made) {
      return made;
    }
    list += fmt::format("{:9} {:9} {}", role, name, secret);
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
  for (const auto& [name, role] : kFirstTokens) {
    const auto text = fmt::format(
        "# For `ferry --config`. Paths are relative to this file.\n"
        "controllers = [{}]\nca-file = \"ca.pem\"\ntoken-file = \"{}.token\"\n",
        fmt::join(urls, ", "), name);
    auto written = write_file(folder / (name + ".toml"), text, Readers::kEveryone);
    if (!written) return written;
  }
  return {};
}

// What one member's folder is made from.
struct Request {
  fs::path folder;
  const Certificate* issuer;
  std::string chain;
  std::string trusted;
  const Certificate* renewals = nullptr;  // for a controller
  std::optional<Subject> subject;         // for a new key; otherwise the member keeps its own
  bool sign_again = false;
};

Request request_for(const fs::path& folder, const Authorities& authorities) {
  const fs::path kind = folder.parent_path().filename();
  if (kind == "hosts") return {folder, &authorities.root, "", authorities.trusted_roots};
  const std::string chain = authorities.control.certificate_pem();
  if (kind == "store") return {folder, &authorities.control, chain, authorities.trusted_controls};
  return {folder, &authorities.control, chain, authorities.trusted_roots, &authorities.renewals};
}

bool is_met(const Request& request) {
  if (!fs::exists(request.folder / "cert.pem")) return false;
  if (request.subject->addresses.empty()) return true;
  const auto held = Certificate::load(request.folder);
  return held && std::ranges::all_of(request.subject->addresses,
                                     [&](const auto& address) { return held->serves(address); });
}

std::vector<Request> unmet_requests(const fs::path& folder, const FleetMembers& members,
                                    const Authorities& authorities) {
  const std::chrono::days lifetime(members.lifetime_days);
  const auto subject_of = [&](const std::string& kind, const Server& server) {
    Subject subject{kind + ":" + server.name, server.addresses, false, lifetime};
    subject.addresses.insert(subject.addresses.end(), {"127.0.0.1", "localhost"});
    return subject;
  };

  std::vector<Request> requests;
  const auto add = [&](const fs::path& member, Subject subject) {
    requests.emplace_back(request_for(folder / member, authorities)).subject = std::move(subject);
  };
  // Hosts get no addresses, so no client can take one for a controller or a store member.
  for (const auto& host : members.hosts)
    add("hosts/" + host, {"host:" + host, {}, false, lifetime});
  for (const auto& server : members.controllers) {
    add("controllers/" + server.name, subject_of("controller", server));
  }
  for (const auto& server : members.store_members) {
    add("store/" + server.name, subject_of("store", server));
  }
  if (!members.renew) std::erase_if(requests, is_met);
  return requests;
}

Result<> meet(const Request& request) {
  const fs::path& folder = request.folder;
  Result<> done = write_file(folder / "ca.pem", request.trusted, Readers::kEveryone);
  if (done && request.renewals) done = save_certificate(folder, *request.renewals, "", "issuer-");
  if (!done || !(request.subject || request.sign_again)) return done;

  const auto held = Certificate::load(folder);
  if (request.sign_again) {
    if (!held) return fail(held.error());
    return save_certificate(folder, request.issuer->renew(*held), request.chain);
  }
  // A replaced key stays valid wherever a copy of it exists, so record it for a later revocation.
  if (held) done = append(folder / kFormerKeys, held->key_id() + "\n", Readers::kEveryone);
  if (!done) return done;
  return save_certificate(folder, request.issuer->issue(*request.subject), request.chain);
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
  const auto lock = lock_folder(folder);
  if (!lock) return fail(lock.error());
  const auto authorities = open_authorities(folder);
  if (!authorities) return fail(authorities.error());
  const auto requests = unmet_requests(folder, members, *authorities);
  if (auto made = make_tokens(folder); !made) return fail(made.error());
  if (!fs::exists(folder / kRevoked)) {
    const auto made =
        write_file(folder / kRevoked, "# For the controllers: hosts' keys that are revoked.\n",
                   Readers::kEveryone);
    if (!made) return fail(made.error());
  }
  if (auto met = meet_all(requests); !met) return fail(met.error());
  if (auto listed = write_client_files(folder, members.controllers); !listed) {
    return fail(listed.error());
  }
  return requests.size();
}

Result<> rotate_fleet_folder(const fs::path& folder, RotationStep step) {
  const auto lock = lock_existing(folder);
  if (!lock) return fail(lock.error());
  if (auto rotated = rotate_authorities(folder, step); !rotated) return rotated;
  const auto authorities = open_authorities(folder);
  if (!authorities) return fail(authorities.error());
  std::vector<Request> requests;
  for (const char* kind : {"hosts", "controllers", "store"}) {
    std::error_code none;
    for (const auto& member : fs::directory_iterator(folder / kind, none)) {
      requests.emplace_back(request_for(member.path(), *authorities)).sign_again =
          step == RotationStep::kSwitch;
    }
  }
  return meet_all(requests);
}

Result<size_t> revoke_host(const fs::path& folder, const std::string& host) {
  const auto lock = lock_existing(folder);
  if (!lock) return fail(lock.error());
  const auto held = Certificate::load(folder / "hosts" / host);
  if (!held) return fail(held.error());
  const std::string listed = read_file(folder / kRevoked).value_or("");
  std::istringstream keys(read_file(folder / "hosts" / host / kFormerKeys).value_or("") +
                          held->key_id());
  std::string lines;
  for (std::string key; keys >> key;) {
    if (listed.find(key) == std::string::npos) lines += fmt::format("{}  # {}\n", key, host);
  }
  if (auto saved = append(folder / kRevoked, lines, Readers::kEveryone); !saved)
    return fail(saved.error());
  return std::ranges::count(lines, '\n');
}

Result<std::string> add_token(const fs::path& folder, const std::string& name,
                              const std::string& role, std::optional<std::chrono::days> lifetime) {
  const auto lock = lock_existing(folder);
  if (!lock) return fail(lock.error());
  const std::string secret = net::random_hex(kTokenBytes);
  std::string line = fmt::format("{:9} {:9} {}", role, name, secret);
  if (lifetime) line += fmt::format(" {:%F}", fmt::gmtime((unix_time() + *lifetime) / 1s));
  if (auto saved = append(folder / "tokens", line + "\n", Readers::kOwner); !saved)
    return fail(saved.error());
  return secret;
}

}  // namespace ferry::cli
