#pragma once

#include <filesystem>
#include <string>

#include "programs/cli/client/api.h"
#include "programs/cli/config_file.h"

// The checks of `ferry doctor`. Each tries the real thing, as the user who runs it.
namespace ferry::cli {

struct Finding {
  enum Verdict { kOk, kWarning, kFailed };

  Verdict verdict;
  std::string check;
  std::string detail;  // on a failure, it also says how to mend it
};

Finding check_userfaultfd();
Finding check_huge_pages(const std::string& huge_dir);
// What the agent with this configuration would offer to real VMs.
Finding check_real_vms(const ConfigFile& agent);
Finding check_open_files();
Finding check_tasks();
Finding check_memory(const std::string& promised_mib);
Finding check_certificate(const std::filesystem::path& tls_dir);
Finding check_agent_port(const std::string& address, const std::filesystem::path& tls_dir);
// Whether another host's lane port answers, and carries full-sized packets both ways.
Finding check_peer(const std::string& name, const std::string& address,
                   const std::filesystem::path& tls_dir);
Finding check_api(const Api& api, const std::string& url);

}  // namespace ferry::cli
