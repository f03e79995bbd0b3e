#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/net/event_loop.h"

namespace ferry::controller {

// A real VM's XML, in files that the command before its move may edit. They hold its passwords, so
// only the controller's user can read them, and they last as long as this object.
// Their folder may hang, so it is used only on `disk`, where the callbacks may run too.
class DomainFiles : public std::enable_shared_from_this<DomainFiles> {
 public:
  using Written = Result<std::shared_ptr<DomainFiles>>;

  // A guest that is no real VM has an empty offer, and no files.
  static void write(net::EventLoop& disk, const std::string& offer,
                    const std::function<void(Written)>& then);

  DomainFiles(net::EventLoop& disk, std::string offer) : disk_(disk), offer_(std::move(offer)) {}
  DomainFiles(const DomainFiles&) = delete;
  DomainFiles& operator=(const DomainFiles&) = delete;
  ~DomainFiles();

  const std::vector<std::string>& environment() const { return environment_; }
  // Gives what the destination is to get in place of the offer. Empty if the files are unchanged.
  void read_changes(const std::function<void(Result<std::string>)>& then) const;

 private:
  Result<> save();
  Result<std::string> changed_offer() const;

  net::EventLoop& disk_;
  const std::string offer_;
  std::filesystem::path folder_;
  std::vector<std::string> environment_;
};

}  // namespace ferry::controller
