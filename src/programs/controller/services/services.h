#pragma once

#include <string>

#include "io/net/tls.h"
#include "io/store/client.h"
#include "programs/controller/election/election.h"
#include "programs/controller/options.h"
#include "programs/controller/services/event_log.h"
#include "programs/controller/services/host_command.h"
#include "programs/controller/services/host_keys.h"
#include "programs/controller/services/hosts_file.h"
#include "programs/controller/services/metrics.h"
#include "programs/controller/services/own_concerns.h"
#include "programs/controller/services/patch_locks.h"
#include "programs/controller/services/rules_file.h"

namespace ferry::controller {

// What all parts of the controller share. Each is thread-safe, and lasts as long as the process.
struct Services {
  const Options& options;
  const std::string& name;
  const net::Credentials& credentials;
  store::Client& store;
  Election& election;
  EventLog& events;
  Metrics& metrics;
  HostCommand& power_probe;
  HostCommand& patch_command;
  PatchLocks& patch_locks;
  const HostsFile& hosts_file;
  HostKeys& host_keys;
  const RulesFile& rules_file;
  OwnConcerns& own_concerns;
  HostCommand& health_command;
  HostCommand& before_move_command;
  HostCommand& after_move_command;
};

}  // namespace ferry::controller
