#include "io/store/transaction.h"

#include "base/check.h"

namespace ferry::store {

Keys Keys::under(const std::string& prefix) {
  FERRY_CHECK(prefix.ends_with('/'));
  Keys keys{prefix, prefix};
  ++keys.end.back();
  return keys;
}

etcd::Compare& Transaction::compare(etcd::Compare::Target target, const std::string& key) {
  etcd::Compare& compare = *request_.add_compare();
  compare.set_target(target);
  compare.set_key(key);
  return compare;
}

Transaction& Transaction::if_value(const std::string& key, const std::string& value) {
  compare(etcd::Compare::VALUE, key).set_value(value);
  return *this;
}

Transaction& Transaction::if_written_at(const std::string& key, Revision revision) {
  compare(etcd::Compare::MOD, key).set_mod_revision(revision);
  return *this;
}

Transaction& Transaction::if_missing(const Keys& keys) {
  etcd::Compare& missing = compare(etcd::Compare::MOD, keys.first);
  missing.set_range_end(keys.end);
  missing.set_mod_revision(0);
  return *this;
}

Transaction& Transaction::read(const Keys& keys) {
  etcd::RangeRequest& range = *request_.add_success()->mutable_range();
  range.set_key(keys.first);
  range.set_range_end(keys.end);
  return *this;
}

Transaction& Transaction::put(const std::string& key, const std::string& value) {
  etcd::PutRequest& put = *request_.add_success()->mutable_put();
  put.set_key(key);
  put.set_value(value);
  return *this;
}

Transaction& Transaction::erase(const Keys& keys) {
  etcd::DeleteRangeRequest& erase = *request_.add_success()->mutable_delete_range();
  erase.set_key(keys.first);
  erase.set_range_end(keys.end);
  return *this;
}

Transaction& Transaction::otherwise_read(const std::string& key) {
  request_.add_failure()->mutable_range()->set_key(key);
  return *this;
}

}  // namespace ferry::store
