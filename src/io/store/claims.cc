#include "io/store/claims.h"

#include <algorithm>

#include "io/store/seal.h"

namespace ferry::store {
namespace {

const auto& steps_taken(const etcd::TxnRequest& request, const etcd::TxnResponse& answer) {
  return answer.succeeded() ? request.success() : request.failure();
}

bool is_a_write(const etcd::ResponseOp& step) {
  return step.has_put() || step.delete_range().deleted() > 0;
}

bool is_met(const etcd::Compare& condition, const etcd::RangeResponse& found) {
  if (condition.target() == etcd::Compare::VALUE) {
    return !found.kvs().empty() && found.kvs(0).value() == condition.value();
  }
  return (found.kvs().empty() ? 0 : found.kvs(0).mod_revision()) == condition.mod_revision();
}

template <typename ValueOf>
bool has_same_entries(const etcd::RangeResponse& ours, const etcd::RangeResponse& theirs,
                      ValueOf their_value) {
  const auto is_same = [&](const etcd::KeyValue& our, const etcd::KeyValue& their) {
    return our.key() == their.key() && our.mod_revision() == their.mod_revision() &&
           their_value(their) == our.value();
  };
  return ours.more() == theirs.more() && std::ranges::equal(ours.kvs(), theirs.kvs(), is_same);
}

}  // namespace

Claims::Claims(const etcd::TxnRequest& request, const etcd::TxnResponse& answer)
    : after_(answer.header().revision()), before_(after_ - (has_written(answer) ? 1 : 0)) {
  add(request, answer);
}

bool Claims::hold(Found found) const {
  return found.size() == reads_.size() &&
         std::ranges::all_of(checks_, [&](const auto& check) { return check(found); });
}

void Claims::add(const etcd::TxnRequest& request, const etcd::TxnResponse& answer) {
  const auto& steps = steps_taken(request, answer);
  if (steps.size() != answer.responses_size()) {
    checks_.push_back([](Found) { return false; });
    return;
  }
  if (!add_proof_of_write(request, answer)) add_conditions(request, answer.succeeded());
  for (int index = 0; index < steps.size(); ++index) {
    const etcd::ResponseOp& outcome = answer.responses(index);
    has_written_ |= is_a_write(outcome);
    if (steps[index].has_txn()) add(steps[index].txn(), outcome.txn());
    if (!steps[index].has_range()) continue;
    const etcd::RangeRequest& range = steps[index].range();
    const Revision latest = has_written_ ? after_ : before_;
    const size_t at = read({range.key(), range.range_end()},
                           range.revision() != 0 ? range.revision() : latest, range.limit());
    checks_.push_back([at, &outcome](Found found) {
      return has_same_entries(outcome.range(), found[at], [](const etcd::KeyValue& pair) {
        return unseal(pair.key(), pair.value());
      });
    });
  }
}

// A member that made one of the writes at that revision judged the conditions alike, and so made
// all of them. The last is taken, as a cell's transactions end with their small fence.
bool Claims::add_proof_of_write(const etcd::TxnRequest& request, const etcd::TxnResponse& answer) {
  const auto& steps = steps_taken(request, answer);
  for (int index = steps.size() - 1; index >= 0; --index) {
    if (!steps[index].has_put()) continue;
    const etcd::PutRequest& put = steps[index].put();
    checks_.push_back([this, &put, at = read({put.key()}, after_, 1)](Found found) {
      const auto& pairs = found[at].kvs();
      return !pairs.empty() && pairs[0].mod_revision() == after_ && pairs[0].value() == put.value();
    });
    return true;
  }
  for (int index = steps.size() - 1; index >= 0; --index) {
    if (!is_a_write(answer.responses(index))) continue;
    const Keys keys{steps[index].delete_range().key(), steps[index].delete_range().range_end()};
    checks_.push_back([was = read(keys, before_, 1), is = read(keys, after_, 1)](Found found) {
      return !found[was].kvs().empty() && found[is].kvs().empty();
    });
    return true;
  }
  return false;
}

// One entry is enough, since our only condition on a range is that it is empty.
void Claims::add_conditions(const etcd::TxnRequest& request, bool succeeded) {
  const size_t first = reads_.size();
  for (const etcd::Compare& condition : request.compare()) {
    read({condition.key(), condition.range_end()}, before_, 1);
  }
  checks_.push_back([&request, first, succeeded](Found found) {
    return std::ranges::equal(request.compare(), found.subspan(first, request.compare_size()),
                              is_met) == succeeded;
  });
}

size_t Claims::read(const Keys& keys, Revision revision, int64_t limit) {
  etcd::RangeRequest& range = reads_.emplace_back();
  range.set_key(keys.first);
  range.set_range_end(keys.end);
  range.set_revision(revision);
  range.set_limit(limit);
  return reads_.size() - 1;
}

bool has_written(const etcd::TxnResponse& answer) {
  return std::ranges::any_of(answer.responses(), [](const etcd::ResponseOp& step) {
    return is_a_write(step) || (step.has_txn() && has_written(step.txn()));
  });
}

bool are_alike(const etcd::TxnRequest& request, const etcd::TxnResponse& first,
               const etcd::TxnResponse& second) {
  const auto& steps = steps_taken(request, first);
  if (first.succeeded() != second.succeeded() || has_written(second) ||
      steps.size() != first.responses_size() || steps.size() != second.responses_size()) {
    return false;
  }
  for (int index = 0; index < steps.size(); ++index) {
    const etcd::ResponseOp &ours = first.responses(index), &theirs = second.responses(index);
    if (steps[index].has_txn() && !are_alike(steps[index].txn(), ours.txn(), theirs.txn())) {
      return false;
    }
    const bool is_first_page = ours.range().more() && steps[index].range().revision() == 0;
    if (is_first_page && first.header().revision() != second.header().revision()) return false;
    if (!has_same_entries(ours.range(), theirs.range(),
                          [](const etcd::KeyValue& pair) -> auto& { return pair.value(); })) {
      return false;
    }
  }
  return true;
}

}  // namespace ferry::store
