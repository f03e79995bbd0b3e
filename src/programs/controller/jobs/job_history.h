#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/fleet/api.pb.h"

namespace ferry::controller {

// The course of each job, for charts and for its time left: a bounded series that grows coarser as
// the job goes on. It does no I/O.
class JobHistory {
 public:
  struct Sample {
    double time = 0;
    double bytes_done = 0;
    double stall_s = 0;
    uint32_t paused = 0;  // the most seen since the sample before
    uint32_t hosts_done = 0;
  };

  static constexpr size_t kMostSamples = 600;

  // `jobs` must be every job that exists, with its parts joined. The history of any other is
  // dropped.
  void note(const std::vector<api::Job>& jobs, double time);

  // Oldest first, and empty if the job was never seen running.
  std::vector<Sample> of(const std::string& job) const;
  // Gives the job its time left, by its speed of late. It gets none if it has not been advancing.
  void add_time_left(api::Job& job) const;

 private:
  struct Series {
    void add(Sample sample);

    std::vector<Sample> samples;
    double step_s = 0;
    bool ended = false;
    std::string request;      // as it last was, serialized
    double steady_since = 0;  // when it was last stopped, or its limits changed
  };

  std::map<std::string, Series> series_;
};

}  // namespace ferry::controller
