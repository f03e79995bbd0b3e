#include "programs/cli/setup/fleet_folder.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <regex>
#include <sstream>

#include "base/clock.h"
#include "base/fd.h"
#include "base/files.h"
#include "base/ids.h"
#include "io/config/serial.h"
#include "io/config/text_file.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

using net::Certificate;
using net::Subject;

constexpr size_t kTokenBytes = 32;
constexpr const char* kRevoked = "revoked.txt";
constexpr const char* kRevokedHeading = "# For the controllers: hosts' keys that are revoked.\n";
constexpr const char* kFormerKeys = "former-keys.txt";
const std::string kMemberNote = "member-";

struct FirstToken {
  std::string name;  // also of its files
  std::string role;
};
const std::array<FirstToken, 2> kFirstTokens{{{"admin", "admin"}, {"read-only", "viewer"}}};

// Two commands at once would otherwise each make an authority, or lose each other's lines.
Fd lock_folder(const fs::path& folder) {
  Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock && ::flock(lock.get(), LOCK_EX) == 0) return lock;
  throw CommandError{Exit::kFailed, fail_with_errno("can't use " + folder.string()).value()};
}

Fd lock_existing(const fs::path& folder) {
  if (fs::exists(folder / "ca.pem")) return lock_folder(folder);
  throw CommandError{Exit::kFailed, folder.string() + " was not made by 'ferry init'"};
}

std::string text_if_present(const fs::path& file) {
  return must(read_file_if_present(file)).value_or("");
}

// To begin the list anew, after it was emptied or moved away, would lift every revocation.
std::string revoked_keys(const fs::path& folder) {
  if (!fs::exists(folder / kRevoked)) {
    throw CommandError{Exit::kFailed, (folder / kRevoked).string() +
                                          " is missing: put a controller's copy back or, if no key "
                                          "was ever revoked, write a line with a # in it"};
  }
  std::string text = must(config::read_list(folder / kRevoked));
  return text.ends_with('\n') ? text : text + '\n';
}

// The number follows the clock too, so that it still rises if the folder comes from a backup. Such
// a folder may lack the revocation that is to be undone, so even the same keys get a new number.
void write_revoked(const fs::path& folder, const std::string& text) {
  const uint64_t serial = std::max<uint64_t>(config::serial_of(text) + 1, unix_time() / 1s);
  std::string_view heading = kRevokedHeading;
  heading.remove_suffix(1);
  std::string list = fmt::format("{}{}{}\n", heading, config::kBeforeSerial, serial);
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(heading)) list += line + "\n";
  }
  must(write_file_durably(folder / kRevoked, list, Readers::kEveryone));
}

void append(const fs::path& file, const std::string& lines, Readers readers) {
  std::string text = text_if_present(file);
  if (!text.empty() && !text.ends_with('\n')) text += '\n';
  must(write_file_durably(file, text + lines, readers));
}

// Makes the token list only if there is none, since the operator may have edited it. If they have
// moved it away, a new one would lack the tokens that they added, and bring back any that they
// withdrew. Only a first run that was cut short leaves a secret without its client file.
void make_tokens(const fs::path& folder) {
  const auto is_in_use = [&](const FirstToken& token) {
    return fs::exists(folder / (token.name + ".token")) &&
           fs::exists(folder / (token.name + ".toml"));
  };
  if (fs::exists(folder / "tokens") || std::ranges::any_of(kFirstTokens, is_in_use)) return;
  std::string list = "# For the controllers: role, name in the audit trail, secret, last day.\n";
  for (const auto& [name, role] : kFirstTokens) {
    const fs::path file = folder / (name + ".token");
    std::string secret;
    if (!(std::istringstream(text_if_present(file)) >> secret)) {
      secret = net::random_hex(kTokenBytes);
      must(write_file_durably(file, secret + "\n", Readers::kOwner));
    }
    list += fmt::format("{:9} {:9} {}\n", role, name, secret);
  }
  must(write_file_durably(folder / "tokens", list, Readers::kOwner));
}

// Of every controller that the folder has been told of, each in quotes.
std::set<std::string> controllers_urls(const fs::path& folder) {
  std::set<std::string> urls;
  std::error_code none_yet;
  for (const auto& entry : fs::directory_iterator(folder / "controllers", none_yet)) {
    if (const auto url = read_file(entry.path() / "url")) urls.insert('"' + *url + '"');
  }
  return urls;
}

// The checksum tells a later run whether the line has been edited.
std::string with_checksum(const std::string& line) {
  boost::crc_32_type crc;
  crc.process_bytes(line.data(), line.size());
  return fmt::format("\n# `ferry init` updates the next line unless you edit it ({:08x}).\n{}\n",
                     crc.checksum(), line);
}

std::string list_of_controllers(const auto& urls) {
  return fmt::format("controllers = [{}]", fmt::join(urls, ", "));
}

// Until 0.4 a list had no checksum. It counts as edited if it lacks a former URL. One that has
// others too keeps them, since the operator may have added them, and so gets no checksum.
std::string update_old_list(const fs::path& file, const std::string& line,
                            const std::set<std::string>& former_urls,
                            const std::set<std::string>& urls) {
  static const std::regex quoted(R"("[^"]*")");
  std::vector<std::string> listed(std::sregex_token_iterator(line.begin(), line.end(), quoted), {});
  const auto is_listed = [&](auto& url) { return std::ranges::count(listed, url) > 0; };
  if (line != list_of_controllers(listed) || !std::ranges::all_of(former_urls, is_listed)) {
    return "\n" + line + "\n";
  }
  std::erase_if(listed,
                [&](auto& url) { return former_urls.contains(url) && !urls.contains(url); });
  for (const std::string& url : urls) {
    if (!is_listed(url)) listed.push_back(url);
  }
  if (listed.size() == urls.size()) return with_checksum(list_of_controllers(urls));
  for (const std::string& url : listed) {
    if (urls.contains(url)) continue;
    fmt::print(stderr, "{} keeps {}, which is no controller of this folder.\n", file.string(), url);
  }
  return "\n" + list_of_controllers(listed) + "\n";
}

// In a file that is there, it changes only the list of controllers, and only if nobody has edited
// that.
void write_client_files(const fs::path& folder, const std::set<std::string>& former_urls,
                        const std::vector<Server>& named) {
  static const std::regex form(R"((\n# `ferry init` updates .*)?\n(controllers = \[.*\])\n)");
  const std::set<std::string> urls = controllers_urls(folder);
  const std::string lines = with_checksum(list_of_controllers(urls));
  for (const auto& [name, role] : kFirstTokens) {
    const fs::path file = folder / (name + ".toml");
    const std::string before = text_if_present(file);
    std::string text = before;
    if (text.empty()) {
      text = fmt::format(
          "# For `ferry --config`. Paths are relative to this file."
          "{}ca-file = \"ca.pem\"\ntoken-file = \"{}.token\"\n",
          lines, name);
    } else if (std::smatch list; std::regex_search(before, list, form)) {
      if (!list[1].matched) {
        text.replace(list.position(), list.length(),
                     update_old_list(file, list.str(2), former_urls, urls));
      } else if (list.str() == with_checksum(list.str(2))) {
        text.replace(list.position(), list.length(), lines);
      }
    }
    if (text != before) must(write_file_durably(file, text, Readers::kEveryone));
    for (const Server& controller : named) {
      if (text.find('"' + controller.url() + '"') != std::string::npos) continue;
      fmt::print(stderr, "{} keeps its own list of controllers, which lacks {}.\n", file.string(),
                 controller.url());
    }
  }
}

// Tells each member of the store of every one. The names end in .pem, so that the notes are
// installed with the keys.
void note_store_members(const fs::path& store) {
  std::error_code none_yet;
  for (const auto& member : fs::directory_iterator(store, none_yet)) {
    for (const auto& other : fs::directory_iterator(store)) {
      if (!member.is_directory() || !other.is_directory()) continue;
      const std::string name = other.path().filename();
      must(write_file_durably(member.path() / (kMemberNote + name + ".pem"),
                              name + " is a member of this fleet's store.\n", Readers::kEveryone));
    }
  }
}

bool is_signing_key_taken_away(const fs::path& controller) {
  return fs::exists(controller / "issuer-cert.pem") && !fs::exists(controller / "issuer-key.pem");
}

// Whether this is a new controller, in a fleet whose operator has taken a signing key away, or
// may have: during a rotation, only another controller's key shows that they have not.
bool joins_without_signing_key(const fs::path& controller, const Authorities& authorities) {
  if (fs::exists(controller / "cert.pem")) return false;
  const auto has_key = [](auto& other) { return fs::exists(other.path() / "issuer-key.pem"); };
  if (authorities.is_rotating &&
      std::ranges::none_of(fs::directory_iterator(controller.parent_path()), has_key)) {
    return true;
  }
  return std::ranges::any_of(fs::directory_iterator(controller.parent_path()),
                             [](auto& other) { return is_signing_key_taken_away(other.path()); });
}

// Gives a member's folder, such as hosts/h1, all that follows from the authorities. With a
// `certificate` it replaces the member's own.
void equip(const fs::path& member, const Authorities& authorities,
           const std::optional<Certificate>& certificate) {
  const fs::path kind = member.parent_path().filename();
  const auto& trusted = kind == "store" ? authorities.trusted_controls : authorities.trusted_roots;
  must(write_file_durably(member / "ca.pem", trusted, Readers::kEveryone));
  // With a signing key that the operator has taken away, a controller would renew a thief.
  if (kind == "controllers" && authorities.signs_hosts && !is_signing_key_taken_away(member)) {
    if (joins_without_signing_key(member, authorities)) {
      must(write_file_durably(member / "issuer-cert.pem", authorities.renewals.certificate_pem(),
                              Readers::kEveryone));
    } else {
      save_certificate(member, authorities.renewals, "issuer-");
    }
  }
  if (!certificate) return;
  const std::string chain = kind == "hosts" ? "" : authorities.control.certificate_pem();
  must(write_file_durably(member / "cert.pem", certificate->certificate_pem() + chain,
                          Readers::kEveryone));
}

// Returns whether it got a new certificate.
bool add_server(const fs::path& member, const std::string& kind, const Server& server,
                const FleetMembers& wanted, const Authorities& authorities) {
  must(write_file_durably(member / "url", server.url(), Readers::kEveryone));
  const auto held = Certificate::load(member);
  const auto is_served = [&](const std::string& address) { return held->serves(address); };
  if (!wanted.renew && held && std::ranges::all_of(server.addresses, is_served)) return false;

  Subject subject{kind + ":" + server.name, server.addresses, false, wanted.lifetime};
  subject.addresses.insert(subject.addresses.end(), {"127.0.0.1", "localhost"});
  const Certificate made = authorities.control.issue(subject);
  must(write_file_durably(member / "key.pem", made.key_pem(), Readers::kOwner));
  equip(member, authorities, made);
  return true;
}

Result<std::string> key_of(const fs::path& member) {
  const auto chain = Certificate::read_all(member / "cert.pem");
  if (chain.empty()) return fail("there is no certificate in " + member.string());
  return chain[0].key_id();
}

// The list reaches agents from their leaders, and etcd never sees it. So whoever holds a server's
// key could get round it.
void refuse_if_server(const fs::path& folder, const std::string& name) {
  if (key_of(folder / "hosts" / name)) return;
  for (const auto& [kind, role] :
       {std::pair{"controllers", "controller"}, std::pair{"store", "member of the store"}}) {
    if (!fs::exists(folder / kind / name)) continue;
    throw CommandError{
        Exit::kFailed,
        fmt::format("{} is a {}, and only hosts' keys can be listed; to end its key's "
                    "power, run the three steps of 'ferry keys rotate'",
                    name, role)};
  }
}

// The file's name says which host it is for, so no host can ask for another's certificate.
void sign_host(const fs::path& folder, const Authorities& authorities, const fs::path& request,
               std::chrono::days lifetime) {
  const auto refusal = [&](const std::string& why) {
    return CommandError{Exit::kFailed, request.string() + ": " + why};
  };
  const std::string host = request.stem();
  if (!is_valid_name(host)) throw refusal("'" + host + "' is not a name");
  const std::string pem = must(read_file(request));
  // Hosts get no addresses, so no client can take one for a controller or a store member.
  const auto made = authorities.root.issue({"host:" + host, {}, false, lifetime}, pem);
  if (!made) throw refusal(made.error());
  if (revoked_keys(folder).find(made->key_id()) != std::string::npos) {
    throw refusal("its key is revoked, so make the request in an empty folder");
  }
  // A replaced key stays valid wherever a copy of it exists, so record it for a later revocation.
  const fs::path member = folder / "hosts" / host;
  if (const auto held = key_of(member); held && *held != made->key_id()) {
    append(member / kFormerKeys, *held + "\n", Readers::kEveryone);
  }
  equip(member, authorities, *made);
}

}  // namespace

size_t fill_fleet_folder(const fs::path& folder, const FleetMembers& members) {
  must(make_folder_durably(folder));
  const Fd lock = lock_folder(folder);
  if (!fs::exists(folder / "ca.pem") && !fs::exists(folder / kRevoked)) {
    append(folder / kRevoked, kRevokedHeading, Readers::kEveryone);
  }
  const Authorities authorities = open_authorities(folder);
  make_tokens(folder);
  const std::set<std::string> former_controllers = controllers_urls(folder);
  size_t issued = 0;
  for (const Server& one : members.controllers) {
    issued +=
        add_server(folder / "controllers" / one.name, "controller", one, members, authorities);
  }
  for (const Server& one : members.store_members) {
    issued += add_server(folder / "store" / one.name, "store", one, members, authorities);
  }
  note_store_members(folder / "store");
  write_client_files(folder, former_controllers, members.controllers);
  return issued;
}

std::set<std::string> store_members_noted_in(const fs::path& tls_dir) {
  std::set<std::string> names;
  std::error_code none;
  for (const auto& file : fs::directory_iterator(tls_dir, none)) {
    const std::string stem = file.path().stem();
    if (stem.starts_with(kMemberNote)) names.insert(stem.substr(kMemberNote.size()));
  }
  return names;
}

void sign_hosts(const fs::path& folder, const std::vector<std::string>& requests,
                std::chrono::days lifetime) {
  const Fd lock = lock_existing(folder);
  const Authorities authorities = open_authorities(folder);
  if (!authorities.signs_hosts) {
    throw CommandError{Exit::kFailed, "this fleet's own authority signs its hosts"};
  }
  for (const std::string& request : requests) sign_host(folder, authorities, request, lifetime);
}

void rotate_fleet_folder(const fs::path& folder, RotationStep step) {
  const Fd lock = lock_existing(folder);
  rotate_authorities(folder, step);
  const Authorities authorities = open_authorities(folder);
  for (const std::string_view kind : {"hosts", "controllers", "store"}) {
    const bool signs =
        step == RotationStep::kSwitch && (kind != "hosts" || authorities.signs_hosts);
    const Certificate& issuer = kind == "hosts" ? authorities.root : authorities.control;
    std::error_code none;
    for (const auto& member : fs::directory_iterator(folder / kind, none)) {
      const auto held = Certificate::parse_all(
          must(read_file_if_present(member.path() / "cert.pem")).value_or(""));
      std::optional<Certificate> made;
      if (signs && !held.empty() && kind == "hosts") {
        made = issuer.renew(held[0]);
      } else if (signs && !held.empty()) {
        // A server's key can't be revoked, so this is what ends the power of a stolen one.
        made = issuer.renew_with_new_key(held[0]);
        must(write_file_durably(member.path() / "key.pem", made->key_pem(), Readers::kOwner));
      }
      equip(member, authorities, made);
    }
  }
}

size_t revoke_host(const fs::path& folder, const std::string& host) {
  const Fd lock = lock_existing(folder);
  refuse_if_server(folder, host);
  const std::string held = must(key_of(folder / "hosts" / host));
  std::istringstream file(revoked_keys(folder));
  std::string listed;  // without the comments, which the controllers skip
  for (std::string line; std::getline(file, line);) listed += line.substr(0, line.find('#')) + "\n";
  std::istringstream keys(text_if_present(folder / "hosts" / host / kFormerKeys) + held);
  std::string lines;
  for (std::string key; keys >> key;) {
    if (listed.find(key) == std::string::npos) lines += fmt::format("{}  # {}\n", key, host);
  }
  if (!lines.empty()) write_revoked(folder, file.str() + lines);
  return std::ranges::count(lines, '\n');
}

void restore_host(const fs::path& folder, const std::string& host) {
  const Fd lock = lock_existing(folder);
  const std::string held = must(key_of(folder / "hosts" / host));
  std::istringstream lines(revoked_keys(folder));
  std::string kept;
  for (std::string line; std::getline(lines, line);) {
    if (line.substr(0, line.find('#')).find(held) == std::string::npos) kept += line + "\n";
  }
  write_revoked(folder, kept);
}

std::string add_token(const fs::path& folder, const std::string& name, const std::string& role,
                      std::optional<std::chrono::days> lifetime) {
  const Fd lock = lock_existing(folder);
  if (!fs::exists(folder / "tokens")) {  // a list of one would withdraw every other token
    throw CommandError{Exit::kFailed,
                       (folder / "tokens").string() + " is missing: put a controller's copy back"};
  }
  const std::string secret = net::random_hex(kTokenBytes);
  std::string line = fmt::format("{:9} {:9} {}", role, name, secret);
  if (lifetime) line += fmt::format(" {:%F}", fmt::gmtime((unix_time() + *lifetime) / 1s));
  append(folder / "tokens", line + "\n", Readers::kOwner);
  return secret;
}

}  // namespace ferry::cli
