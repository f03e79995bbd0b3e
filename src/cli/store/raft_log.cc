#include "cli/store/raft_log.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "base/files.h"
#include "base/units.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLargestRecordBytes = 16 * kMiB;

// etcd's names sort from oldest to newest.
std::set<fs::path> files_in(const fs::path& folder, std::string_view extension) {
  std::set<fs::path> files;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(folder, absent)) {
    if (entry.path().extension() == extension) files.insert(entry.path());
  }
  return files;
}

// A frame is a length, a record and padding. Zeros or a torn write end the file.
std::optional<EtcdFile::Record> next_record(std::istream& file) {
  uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t length = header & 0x00ff'ffff'ffff'ffff;
  const uint64_t padding = (header >> 56) & 7;
  if (!file || length == 0 || length > kLargestRecordBytes) return std::nullopt;
  std::string bytes(length, '\0');
  file.read(bytes.data(), length).ignore(padding);
  EtcdFile::Record record;
  if (!file || !record.ParseFromString(bytes)) return std::nullopt;
  return record;
}

class Replay {
 public:
  void read_segment(const fs::path& path) {
    std::ifstream file(path, std::ios::binary);
    while (const auto record = next_record(file)) take(*record);
  }

  // A snapshot is written before the log admits to it, so only a committed one counts.
  void read_snapshot(const fs::path& path) {
    EtcdFile::Snapshot snapshot;
    if (snapshot.ParseFromString(read_file(path).value_or("")) &&
        snapshot.content().position().index() <= state_.commit()) {
      snapshot_ = snapshot.content().position();
    }
  }

  Standing::Log log() const {
    Standing::Log log;
    log.set_member_id(metadata_.member_id());
    const bool ends_in_snapshot = snapshot_.index() >= last_.index();
    log.set_last_term(ends_in_snapshot ? snapshot_.term() : last_.term());
    log.set_last_index(ends_in_snapshot ? snapshot_.index() : last_.index());
    log.set_commit(state_.commit());
    std::set voters(snapshot_.members().voters().begin(), snapshot_.members().voters().end());
    for (const auto& [index, change] : changes_) {
      if (index <= snapshot_.index() || index > state_.commit()) continue;
      if (change.type() == EtcdFile::MemberChange::ADD_VOTER) voters.insert(change.member_id());
      if (change.type() == EtcdFile::MemberChange::REMOVE) voters.erase(change.member_id());
    }
    log.mutable_voters()->Add(voters.begin(), voters.end());
    return log;
  }

 private:
  void take(const EtcdFile::Record& record) {
    if (record.type() == EtcdFile::Record::METADATA) metadata_.ParseFromString(record.data());
    if (record.type() == EtcdFile::Record::HARD_STATE) state_.ParseFromString(record.data());
    EtcdFile::Entry entry;
    if (record.type() != EtcdFile::Record::ENTRY || !entry.ParseFromString(record.data())) return;
    // An entry replaces all from its index on.
    changes_.erase(changes_.lower_bound(entry.index()), changes_.end());
    if (entry.changes_members()) changes_[entry.index()].ParseFromString(entry.data());
    last_ = std::move(entry);
  }

  EtcdFile::Metadata metadata_;
  EtcdFile::HardState state_;
  EtcdFile::Entry last_;
  EtcdFile::Snapshot::Position snapshot_;
  std::map<uint64_t, EtcdFile::MemberChange> changes_;
};

}  // namespace

std::optional<Standing::Log> read_raft_log(const fs::path& etcd_folder) {
  Replay replay;
  for (const auto& path : files_in(etcd_folder / "member/wal", ".wal")) replay.read_segment(path);
  for (const auto& path : files_in(etcd_folder / "member/snap", ".snap")) {
    replay.read_snapshot(path);
  }
  auto log = replay.log();
  if (log.voters().empty()) return std::nullopt;
  return log;
}

}  // namespace ferry::cli
