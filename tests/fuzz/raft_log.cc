// The files of a store member's disk, by which `ferry-store` decides whether it may vote.
#include "programs/store_member/raft_log.h"

#include "base/files.h"
#include "input.h"

namespace ferry::fuzz {

void fuzz(Input& input) {
  const std::filesystem::path folder = fresh_folder();
  const std::string snapshot = input.some();
  std::string log;
  while (!input.done()) {
    const std::string record = input.some();
    const uint64_t header = input.below(8) < 7 ? record.size() : input.ConsumeIntegral<uint64_t>();
    log.append(reinterpret_cast<const char*>(&header), sizeof header).append(record);
  }
  FERRY_CHECK(write_file(folder / "member/snap/0.snap", snapshot, Readers::kOwner));
  FERRY_CHECK(write_file(folder / "member/wal/0.wal", log, Readers::kOwner));
  if (const auto read = store_member::read_raft_log(folder); read.log)
    FERRY_CHECK(!read.log->voters().empty());
}

}  // namespace ferry::fuzz
