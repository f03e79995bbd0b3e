#pragma once

#include <cstdint>

namespace ferry::net {

// Tells what a connection has lost, from TCP's counts of what it has sent again.
//
// When either host stalls for a moment, TCP sends again what had arrived all along. The receiver
// reports such duplicates (RFC 2883), but up to a round trip later, and a real loss must be told at
// once. So a loss is told on suspicion, and taken back if the duplicate is reported. A connection
// that has been wrong about so many packets at once is then doubted for as many.
class LossCount {
 public:
  struct Totals {
    uint64_t resent_packets = 0;
    uint64_t resent_bytes = 0;
    uint64_t duplicate_packets = 0;
  };
  struct News {
    uint64_t lost_bytes = 0;
    uint64_t found_bytes = 0;  // were told as lost before, and had arrived after all
  };

  News update(const Totals& totals);

 private:
  Totals totals_;
  uint64_t packet_bytes_ = 0;  // of those that were last told as lost
  uint64_t told_packets_ = 0;
  uint64_t found_packets_ = 0;  // since a loss was last told
};

}  // namespace ferry::net
