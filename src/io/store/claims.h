#pragma once

#include <functional>
#include <span>
#include <vector>

#include "io/store/transaction.h"

namespace ferry::store {

// What one member's answer to a transaction says about the store's history, in a form that another
// member can check by reading. The request and the answer must outlive it.
class Claims {
 public:
  // `request` is as it was sent, with seals, and `answer` has had its seals taken off.
  Claims(const etcd::TxnRequest& request, const etcd::TxnResponse& answer);
  Claims(const Claims&) = delete;

  const std::vector<etcd::RangeRequest>& reads() const { return reads_; }
  // `found` has the other member's answer to each of reads(), with seals.
  bool hold(std::span<const etcd::RangeResponse> found) const;

 private:
  using Found = std::span<const etcd::RangeResponse>;

  void add(const etcd::TxnRequest& request, const etcd::TxnResponse& answer);
  bool add_proof_of_write(const etcd::TxnRequest& request, const etcd::TxnResponse& answer);
  void add_conditions(const etcd::TxnRequest& request, bool succeeded);
  size_t read(const Keys& keys, Revision revision, int64_t limit);

  const Revision after_;
  const Revision before_;
  bool has_written_ = false;  // in the steps so far
  std::vector<etcd::RangeRequest> reads_;
  std::vector<std::function<bool(Found)>> checks_;
};

bool has_written(const etcd::TxnResponse& answer);

// Whether two members gave the same answer to a request that wrote nothing. A first page must also
// be of the same revision, since the later pages are read at that.
bool are_alike(const etcd::TxnRequest& request, const etcd::TxnResponse& first,
               const etcd::TxnResponse& second);

}  // namespace ferry::store
