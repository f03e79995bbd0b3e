#pragma once

#include "base/result.h"
#include "base/units.h"
#include "core/forecast/forecast.pb.h"

namespace ferry::forecast {

// How the links and the guests behave. The defaults are
// measured, and docs/guides/planning.md says where.
struct Figures {
  double link_efficiency = 0.94;
  double prepare_s_per_gib = 0.04;
  double fault_us = 230;
  double accesses_per_s = 3200;
  double cold_percent = 23;
  double rewritten_mib_per_s = 32;

  // The defaults, with whatever the inventory overrides.
  static Result<Figures> of(const Inventory& inventory);

  double bytes_per_s(double link_mbit) const { return link_mbit * 1e6 / 8 * link_efficiency; }
  Duration prepare_time(double bytes) const;
  static double blackout_s(double bytes, api::Mode mode);
  // The share of its time that a split guest's vCPU waits for pages, if nothing breaks.
  double blocked_share(api::Mode mode) const;
  // The share of an image that the guest has rewritten by the end of the first pre-copy pass.
  double stale_share(double bytes, Duration pass) const;
  // The shares of an image that the later passes copy, and that they leave to the handover.
  struct LaterPasses {
    double recopied = 0;
    double left = 0;
  };
  LaterPasses later_passes(double bytes, Duration pass) const;
  // Whether a hybrid move can send what its passes have left while its guest is stopped.
  static bool goes_whole(double left_bytes, double bytes_per_s, Duration whole_handover);
  // A quick estimate for a dry run. It uses only arithmetic, and simulates nothing.
  api::Plan::Forecast forecast(const api::Plan& plan, api::Mode mode,
                               Duration whole_handover) const;
};

}  // namespace ferry::forecast
