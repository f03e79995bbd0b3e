#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/host/machine.h"

namespace ferry::host {

std::set<std::string> names_of_real_vms(const std::map<Guest::Key, GuestPtr>& guests);

// Follows which VMs the host runs beside its guests. None of it is saved, so a new agent is in
// doubt until libvirt has answered it. Only one question is open at a time, since each that a hung
// libvirtd has taken uses up one of its threads.
class CensusTaker {
 public:
  using Task = std::function<void()>;

  CensusTaker(Machine& machine, const std::map<Guest::Key, GuestPtr>& guests, Task on_change);

  void tick();
  // Runs the task once libvirt has answered a question that was put after this call, or is overdue.
  // On a host that takes no census that is at once. Tasks run in the order of the calls.
  void refresh(Task task);

  bool may_have_other_vms() const { return may_have_other_vms_; }
  bool is_refreshing() const { return !awaiting_this_.empty() || !awaiting_next_.empty(); }
  const wire::Census& census() const { return census_; }

 private:
  struct Question {
    Time asked_at;
    std::set<std::string> guests;  // the real VMs that the host had then
    bool is_overdue = false;
  };

  bool is_needed();
  void ask();
  void on_answer(const wire::Census& all);
  void set_doubt(const std::string& doubt);
  void set(wire::Census census);

  Machine& machine_;
  const std::map<Guest::Key, GuestPtr>& guests_;
  const Task on_change_;
  bool may_have_other_vms_ = false;
  wire::Census census_;
  std::optional<Question> question_;
  Time ask_at_ = Time::min();
  std::vector<Task> awaiting_this_;
  std::vector<Task> awaiting_next_;
};

}  // namespace ferry::host
