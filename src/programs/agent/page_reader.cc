#include "programs/agent/page_reader.h"

namespace ferry::agent {
namespace {

struct Work {
  std::shared_ptr<const memory::GuestMemory> memory;
  std::shared_ptr<const memory::PageDigester> digester;
  std::vector<migration::Reading> readings;
  std::function<bool(const migration::Reading&)> on_read;
  std::atomic<size_t> next = 0;

  // False if there is nothing more to do.
  bool read_one() {
    const size_t index = next++;
    if (index >= readings.size()) return false;
    migration::Reading reading = std::move(readings[index]);
    digester->read(memory->image(), reading);
    // Readings are judged one at a time, under the migration's lock. Each scattered page would
    // miss the cache there.
    const std::span<uint64_t> dirty = memory->page_log().dirty_bits();
    for (const migration::PageRange& range : reading.data) {
      __builtin_prefetch(reading.table + range.begin);
      __builtin_prefetch(&dirty[range.begin / 64], 1);
    }
    return on_read(reading);
  }
};

// One reading at a time, so that moves take turns.
void read_on(net::Reactor& reader, CpuBudget& cpu, const std::shared_ptr<Work>& work) {
  reader.post([&reader, &cpu, work] {
    if (!work->read_one()) return;
    cpu.charge_and_wait();
    read_on(reader, cpu, work);
  });
}

}  // namespace

// The readers may be waiting for the CPU budget, so a stopped guest's pages are read here too.
void read_pages(Runtime& runtime, std::shared_ptr<const memory::GuestMemory> memory,
                std::shared_ptr<const memory::PageDigester> digester, migration::ReadPages wanted,
                std::function<bool(const migration::Reading&)> on_read) {
  const size_t helpers =
      std::min(wanted.readings.size() - (wanted.is_urgent ? 1 : 0), runtime.readers.size());
  const auto work = std::make_shared<Work>(std::move(memory), std::move(digester),
                                           std::move(wanted.readings), std::move(on_read));
  for (size_t i = 0; i < helpers; ++i) read_on(runtime.readers[i], runtime.cpu, work);
  while (wanted.is_urgent && work->read_one()) {
  }
}

}  // namespace ferry::agent
