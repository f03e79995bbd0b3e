#pragma once

#include <cstdint>
#include <string>

#include "io/store/etcd.pb.h"

namespace ferry::store {

using Revision = int64_t;  // rises with every write to the store

// The range [first, end). If `end` is empty, only the key `first`.
struct Keys {
  std::string first;
  std::string end;

  // `prefix` ends in '/'.
  static Keys under(const std::string& prefix);
};

// Steps that happen all at once if every condition holds, and otherwise not at all.
class Transaction {
 public:
  static constexpr size_t kMaxSteps = 128;  // etcd's default limit

  Transaction& if_value(const std::string& key, const std::string& value);
  // A missing key was last written at revision 0.
  Transaction& if_written_at(const std::string& key, Revision revision);
  Transaction& if_missing(const Keys& keys);

  // What is read after one write must not be changed by a later one.
  Transaction& read(const Keys& keys);
  Transaction& put(const std::string& key, const std::string& value);
  Transaction& erase(const Keys& keys);

  Transaction& otherwise_read(const std::string& key);

  const etcd::TxnRequest& request() const { return request_; }

 private:
  etcd::Compare& compare(etcd::Compare::Target target, const std::string& key);

  etcd::TxnRequest request_;
};

}  // namespace ferry::store
