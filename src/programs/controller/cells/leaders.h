#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/net/channel.h"
#include "programs/controller/cells/workers.h"

namespace ferry::controller {

// Sends questions to cells' leaders, here or on other controllers. Every question gets exactly one
// answer within a few seconds, which may be "unavailable". It lives on one loop, and never runs a
// callback before the call has returned.
class Leaders {
 public:
  using OnAnswers = std::function<void(std::vector<Answer>)>;

  Leaders(const Services& services, Workers& workers, net::EventLoop& loop);

  // The time in a command's fence is by our own clock.
  void ask(const std::string& cell, Question question, OnAnswer on_answer);
  // Each question names its cell. The answers come in the same order.
  void ask_each(std::vector<Question> questions, OnAnswers on_answers);
  // Asks every cell, in order of name. If the list of cells is unknown, a single "unavailable"
  // comes back.
  void ask_all(const Question& question, OnAnswers on_answers);
  // Likewise, but gives the answers in the order of their coming, as soon as one is enough.
  void ask_until(const Question& question, std::function<bool(const Answer&)> is_enough,
                 OnAnswers on_answers);
  // Like ask_all(), for a page of hosts, guests, migrations or a job's waiting guests. The answers
  // have every item of the page, but a cell may leave out those that come too late for it.
  void ask_for_page(Question question, OnAnswers on_answers);
  // Looks for one host, guest or migration; see finding_in(). It looks for a host first in the cell
  // that the hosts file names.
  void find(const Question& question, OnAnswer on_answer);

  void later(Duration delay, net::EventLoop::Task task);

 private:
  struct Pending {
    std::string cell;
    std::string address;  // empty if it is led here
    OnAnswer on_answer;
    std::unique_ptr<net::Timer> deadline;
    std::string leader;
  };

  struct ClockReading {
    Time asked_at;
    Duration lead;  // of the leader's clock over ours
    uint64_t term = 0;
  };

  void ask_each_until(std::vector<Question> questions, std::function<bool(const Answer&)> is_enough,
                      OnAnswers on_answers);
  void find_in(std::vector<Question> questions, std::vector<Answer> earlier, OnAnswer on_answer);
  void ask_by_its_clock(const std::string& cell, Term term, Question question, OnAnswer on_answer);
  void ask_by(const ClockReading& clock, const std::string& cell, Question question,
              OnAnswer on_answer);
  void ask_up_to(const std::string& name, Question question, OnAnswers on_answers);
  std::vector<Question> for_each_cell(const Question& question) const;
  Result<net::ChannelPtr> channel_to(const std::string& address);
  void on_close(const std::string& address, const std::string& reason);
  void settle(uint64_t id, Answer answer);

  const Services& services_;
  Workers& workers_;
  net::EventLoop& loop_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Pending> pending_;
  std::map<std::string, net::ChannelPtr> channels_;
  std::map<std::string, ClockReading> clocks_;  // the latest, by cell
};

}  // namespace ferry::controller
