#pragma once

#include "agent/inbound.h"
#include "agent/outbound.h"
#include "agent/process.h"

namespace ferry::agent {

// One guest process on this host, and its folder in the run folder. On the host's thread only.
//
// The folder holds its socket, its process id, its output, and its epitaph: the outcome that an
// agent is to report if it finds the process gone.
struct Guest {
  using Key = std::pair<VmId, Generation>;

  // Makes the folder and starts the process. An empty workload makes an incoming guest.
  static Result<std::shared_ptr<Guest>> spawn(Runtime& runtime, const wire::VmSpec& spec,
                                              Generation generation, const std::string& workload,
                                              std::shared_ptr<memory::GuestMemory> memory);
  // From a folder that an earlier agent left. Without a process, if that is gone.
  static Result<std::shared_ptr<Guest>> find(const std::filesystem::path& folder);

  Key key() const { return {VmId(spec.vm()), generation}; }
  wire::GuestReport::State state() const;
  Result<Fd> connect() const;
  // The last thing that it said, or a general reason.
  std::string cause_of_death() const;

  // From now on its death is that migration's business; or nobody's, if there is none.
  void set_epitaph(Runtime& runtime, const Migration* migration);
  Fd create_file(const char* name) const;
  void remove_folder() const;

  wire::VmSpec spec;
  Generation generation;
  std::filesystem::path folder;
  wire::Outcome epitaph;
  std::optional<Process> process;
  std::shared_ptr<memory::GuestMemory> memory;  // null until a found guest has answered
  std::shared_ptr<GuestLink> link;
  bool attached = false;
  bool verifying = false;
  bool kept = false;
  bool vandal = false;  // it truncated its image, and has been killed
  std::shared_ptr<Inbound> inbound;
  std::shared_ptr<Outbound> outbound;
};

}  // namespace ferry::agent
