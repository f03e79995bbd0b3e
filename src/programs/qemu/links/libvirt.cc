#include "programs/qemu/links/libvirt.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <libvirt/virterror.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu::libvirt {
namespace {

constexpr unsigned kPortable = VIR_DOMAIN_XML_MIGRATABLE | VIR_DOMAIN_XML_SECURE;

auto last_error() { return fail(std::string("libvirt: ") + ::virGetLastErrorMessage()); }

// It points into `value`.
virTypedParameter parameter(std::string_view name, const char* value) {
  virTypedParameter made{.type = VIR_TYPED_PARAM_STRING};
  name.copy(made.field, sizeof made.field - 1);
  made.value.s = const_cast<char*>(value);
  return made;
}

constexpr const char* kPrepareTunnel = "virDomainMigratePrepareTunnel3Params";
constexpr const char* kPrepare = "virDomainMigratePrepare3Params";
constexpr const char* kFinish = "virDomainMigrateFinish3Params";
constexpr const char* kOldFinish = "virDomainMigrateFinish2";
constexpr const char* kBegin = "virDomainMigrateBegin3Params";
constexpr const char* kConfirm = "virDomainMigrateConfirm3Params";

template <typename Call>
Result<Call*> find_call(const char* name) {
  void* found = ::dlsym(RTLD_DEFAULT, name);
  if (found == nullptr) return fail(fmt::format("this host's libvirt lacks {}", name));
  return reinterpret_cast<Call*>(found);
}

// What most steps of a migration take, and the cookie that they give back.
struct Step {
  explicit Step(const Migration& migration)
      : parameters{parameter(VIR_MIGRATE_PARAM_DEST_NAME, migration.name.c_str()),
                   parameter(VIR_MIGRATE_PARAM_DEST_XML, migration.xml.c_str()),
                   parameter(VIR_MIGRATE_PARAM_URI, "unix:///dev/null/ferry")},
        // It must come from a host whose UUID is not this one's.
        cookie(fmt::format(
            "<qemu-migration><name>{}</name><uuid>{}</uuid><hostname>ferry</hostname>"
            "<hostuuid>66657272-7966-4572-b279-666572727921</hostuuid></qemu-migration>",
            escaped(migration.name), migration.uuid)) {}
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step() { std::free(answer); }

  std::array<virTypedParameter, 3> parameters;
  int count = static_cast<int>(parameters.size());
  std::string cookie;
  int cookie_bytes = static_cast<int>(cookie.size()) + 1;
  char* answer = nullptr;
  int answer_bytes = 0;
};

Result<> finish_with(virConnect* connection, const Migration& migration, unsigned how,
                     bool spoils_cookie = false) {
  const auto finish = find_call<virDomain*(virConnect*, virTypedParameter*, int, const char*, int,
                                           char**, int*, unsigned, int)>(kFinish);
  if (!finish) return fail(finish.error());
  Step step(migration);
  if (spoils_cookie) --step.cookie_bytes;
  const Handle domain((*finish)(connection, step.parameters.data(), step.count, step.cookie.c_str(),
                                step.cookie_bytes, &step.answer, &step.answer_bytes, how,
                                /*cancelled=*/0));
  return domain ? Result<>() : last_error();
}

}  // namespace

Result<Connection> connect(const std::string& uri) {
  static std::once_flag silenced;  // by default the library prints every error too
  std::call_once(silenced, ::virSetErrorFunc, nullptr, [](void*, virError*) {});
  Connection connection(::virConnectOpen(uri.c_str()));
  if (!connection) return last_error();
  return connection;
}

Lookup look_up(virConnect* connection, const std::string& name) {
  if (Handle domain(::virDomainLookupByName(connection, name.c_str())); domain) return domain;
  if (::virGetLastErrorCode() == VIR_ERR_NO_DOMAIN) return std::nullopt;
  return last_error();
}

Lookup look_up(const std::string& uri, const std::string& name) {
  const Result<Connection> connection = connect(uri);
  return connection ? look_up(connection->get(), name) : fail(connection.error());
}

Result<Handle> needed(Lookup lookup) {
  if (!lookup) return fail(lookup.error());
  if (!*lookup) return fail("libvirt: Domain not found");
  return std::move(**lookup);
}

Result<std::vector<Handle>> list(virConnect* connection, unsigned flags) {
  virDomain** listed = nullptr;
  const int count = ::virConnectListAllDomains(connection, &listed, flags);
  if (count < 0) return fail(check(count).error());
  std::vector<Handle> domains(listed, listed + count);
  std::free(static_cast<void*>(listed));
  std::ranges::sort(domains, {}, [](const Handle& domain) {
    return std::string_view(::virDomainGetName(domain.get()));
  });
  return domains;
}

Result<Handle> find(const std::string& uri, const std::string& name) {
  return needed(look_up(uri, name));
}

Result<> check(int returned) { return returned < 0 ? last_error() : Result<>(); }

Result<Handle> take(virDomain* returned) {
  if (returned == nullptr) return last_error();
  return Handle(returned);
}

Result<std::string> take(char* returned) {
  if (returned == nullptr) return last_error();
  const std::unique_ptr<char, decltype(&std::free)> owned(returned, std::free);
  return std::string(returned);
}

Result<> check_migration_calls() {
  for (const char* name : {kBegin, kPrepareTunnel, kPrepare, kFinish, kOldFinish, kConfirm}) {
    if (const auto found = find_call<void()>(name); !found) return fail(found.error());
  }
  return {};
}

Result<> begin_migration(const Handle& domain) {
  const auto begin =
      find_call<char*(virDomain*, virTypedParameter*, int, char**, int*, unsigned)>(kBegin);
  if (!begin) return fail(begin.error());
  char* cookie = nullptr;
  int cookie_bytes = 0;
  const Result<std::string> xml = take((*begin)(domain.get(), nullptr, 0, &cookie, &cookie_bytes,
                                                kOffline | VIR_MIGRATE_CHANGE_PROTECTION));
  std::free(cookie);
  return xml ? Result<>() : fail(xml.error());
}

int job_operation(const Handle& domain, unsigned flags) {
  int operation = VIR_DOMAIN_JOB_OPERATION_UNKNOWN;
  int type = 0;
  virTypedParameterPtr figures = nullptr;
  int count = 0;
  if (::virDomainGetJobStats(domain.get(), &type, &figures, &count, flags) != 0) return operation;
  if (type != VIR_DOMAIN_JOB_NONE) {
    ::virTypedParamsGetInt(figures, count, VIR_DOMAIN_JOB_OPERATION, &operation);
  }
  ::virTypedParamsFree(figures, count);
  return operation;
}

Result<> confirm_migration(const Handle& domain) {
  const auto confirm =
      find_call<int(virDomain*, virTypedParameter*, int, const char*, int, unsigned, int)>(
          kConfirm);
  if (!confirm) return fail(confirm.error());
  return check((*confirm)(domain.get(), nullptr, 0, nullptr, 0,
                          kOffline | VIR_MIGRATE_UNDEFINE_SOURCE, /*cancelled=*/0));
}

// A tunnel needs no certificates, even under `migrate_tls_force`. Nothing is sent through it.
Result<> Migration::prepare(virConnect* connection) const {
  const auto call = find_call<int(virConnect*, virStream*, virTypedParameter*, int, const char*,
                                  int, char**, int*, unsigned)>(kPrepareTunnel);
  if (!call) return fail(call.error());
  const std::unique_ptr<virStream, Release> tunnel(::virStreamNew(connection, 0));
  if (!tunnel) return last_error();
  Step step(*this);
  Result<> prepared = check((*call)(connection, tunnel.get(), step.parameters.data(), step.count,
                                    step.cookie.c_str(), step.cookie_bytes, &step.answer,
                                    &step.answer_bytes, VIR_MIGRATE_TUNNELLED));
  return prepared ? check(::virStreamFinish(tunnel.get())) : prepared;
}

Result<> Migration::finish(virConnect* connection) const {
  return finish_with(connection, *this, VIR_MIGRATE_POSTCOPY);
}

Result<> Migration::finish_despite_errors(virConnect* connection) const {
  const auto call = find_call<virDomain*(virConnect*, const char*, const char*, int, const char*,
                                         unsigned long, int)>(kOldFinish);
  if (!call) return fail(call.error());
  const Handle domain((*call)(connection, name.c_str(), nullptr, 0, "", VIR_MIGRATE_POSTCOPY,
                              /*retcode=*/0));
  return domain ? Result<>() : last_error();
}

// The first step only makes libvirt ask QEMU, whose library says that the post-copy is over. It
// must fail there: libvirtd 11.3 crashes if it goes on, so it gets a cookie that would stop it
// first. `migrate_tls_force` demands the flag for TLS, but these steps make no use of it.
Result<> Migration::recover(virConnect* connection) const {
  constexpr unsigned kHow =
      VIR_MIGRATE_LIVE | VIR_MIGRATE_POSTCOPY | VIR_MIGRATE_POSTCOPY_RESUME | VIR_MIGRATE_TLS;
  const auto call = find_call<int(virConnect*, virTypedParameter*, int, const char*, int, char**,
                                  int*, char**, unsigned)>(kPrepare);
  if (!call) return fail(call.error());
  Step step(*this);
  char* uri = nullptr;
  Result<> prepared =
      check((*call)(connection, step.parameters.data(), step.count, step.cookie.c_str(),
                    step.cookie_bytes - 1, &step.answer, &step.answer_bytes, &uri, kHow));
  std::free(uri);
  if (!prepared && ::virGetLastErrorCode() != VIR_ERR_OPERATION_INVALID) return prepared;
  return finish_with(connection, *this, kHow);
}

// libvirt would ask QEMU why a migration was cancelled, but it asks nothing after a bad cookie.
Result<> Migration::discard(virConnect* connection) const {
  const Result<> finished = finish_with(connection, *this, 0, /*spoils_cookie=*/true);
  const Lookup found = look_up(connection, name);
  return found && (!*found || ::virDomainIsActive((*found)->get()) == 0) ? Result<>() : finished;
}

// Only a migration's source has figures for it.
bool is_migrating_in(const Handle& domain) {
  virDomainJobInfo job{};
  return ::virDomainGetJobInfo(domain.get(), &job) != 0 &&
         ::virGetLastErrorCode() == VIR_ERR_OPERATION_UNSUPPORTED;
}

bool has_job(const Handle& domain) {
  virDomainJobInfo job{};
  return ::virDomainGetJobInfo(domain.get(), &job) == 0 ? job.type != VIR_DOMAIN_JOB_NONE
                                                        : is_migrating_in(domain);
}

Result<bool> has_autostart(const Handle& domain) {
  int is_set = 0;
  const Result<> known = check(::virDomainGetAutostart(domain.get(), &is_set));
  if (!known) return fail(known.error());
  return is_set != 0;
}

Result<> undefine(const Handle& domain) {
  return check(::virDomainUndefineFlags(
      domain.get(), VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | VIR_DOMAIN_UNDEFINE_KEEP_TPM |
                        VIR_DOMAIN_UNDEFINE_CHECKPOINTS_METADATA));
}

Result<std::string> live_xml(const Handle& domain) {
  return take(::virDomainGetXMLDesc(domain.get(), kPortable));
}

Result<std::string> local_xml(const Handle& domain) {
  return take(::virDomainGetXMLDesc(domain.get(), VIR_DOMAIN_XML_SECURE));
}

Result<std::string> defined_xml(const Handle& domain) {
  return take(::virDomainGetXMLDesc(domain.get(), kPortable | VIR_DOMAIN_XML_INACTIVE));
}

}  // namespace ferry::qemu::libvirt
