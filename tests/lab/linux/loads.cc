// Work for the lab's Linux guest that checks itself. Each load prints a line a second while all is
// well, and "ferry-lab: WRONG" if a byte is not what it should be.
//
//   loads disk     writes and reads /dev/vda, with no cache in the guest
//   loads ledger   writes numbered blocks to /dev/vda, and prints the last that a flush confirmed
//   loads reads    keeps many reads of /dev/vda in flight, each into memory of its own
//   loads churn    maps, forks, frees and zeroes memory
//   loads video    fills the memory of the VGA card in slot 9, which is device state, and checks it
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <random>
#include <span>
#include <string_view>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

using Words = std::span<uint64_t>;

void require(bool condition, const char* complaint) {
  if (condition) return;
  std::printf("ferry-lab: WRONG: %s\n", complaint);
  std::exit(1);
}

// Key 0 stands for zeros.
uint64_t word_of(uint64_t key, size_t index) { return key * (2 * index + 0x9e3779b97f4a7c15); }

void fill(Words words, uint64_t key) {
  for (size_t i = 0; i < words.size(); ++i) words[i] = word_of(key, i);
}

bool holds(Words words, uint64_t key) {
  for (size_t i = 0; i < words.size(); ++i) {
    if (words[i] != word_of(key, i)) return false;
  }
  return true;
}

Words allocate(size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "out of memory");
  return {static_cast<uint64_t*>(memory), bytes / sizeof(uint64_t)};
}

void report(const char* load, uint64_t rounds) {
  static time_t last = 0;
  if (std::time(nullptr) == last) return;
  last = std::time(nullptr);
  std::printf("ferry-lab: %s %lu\n", load, rounds);
}

// Only the host writes a buffer, and it is checked one lap later. So after a move, the first to
// touch its pages is the host's kernel; and a write that dirty tracking missed shows as old data.
[[noreturn]] void use_disk() {
  constexpr size_t kBlockBytes = 64 << 10;
  constexpr size_t kBlockWords = kBlockBytes / sizeof(uint64_t);
  constexpr size_t kBuffers = 256;
  const int disk = open("/dev/vda", O_RDWR | O_DIRECT);
  require(disk >= 0, "there is no disk");
  std::vector<uint64_t> on_disk(lseek(disk, 0, SEEK_END) / kBlockBytes);  // 0: not written yet
  std::vector<uint64_t> in_buffer(kBuffers);
  const Words buffers = allocate(kBuffers * kBlockBytes);
  const Words outgoing = allocate(kBlockBytes);
  std::mt19937_64 random(std::time(nullptr));

  for (uint64_t round = 0;; report("disk", ++round)) {
    size_t block = random() % on_disk.size();
    fill(outgoing, on_disk[block] = random() | 1);
    require(pwrite(disk, outgoing.data(), kBlockBytes, block * kBlockBytes) == kBlockBytes,
            "a disk write failed");
    if (round % 64 == 0) require(fdatasync(disk) == 0, "a disk flush failed");

    do block = random() % on_disk.size();
    while (on_disk[block] == 0);
    const Words buffer = buffers.subspan(round % kBuffers * kBlockWords, kBlockWords);
    require(holds(buffer, in_buffer[round % kBuffers]),
            "the disk gave other data than was written");
    require(pread(disk, buffer.data(), kBlockBytes, block * kBlockBytes) == kBlockBytes,
            "a disk read failed");
    in_buffer[round % kBuffers] = on_disk[block];
  }
}

// As a database commits. Write n fills a block with n, so ledger.py can check the disk from
// outside. Each line also has the longest wait for a write since the last, in microseconds.
[[noreturn]] void keep_ledger() {
  using namespace std::chrono_literals;
  using Clock = std::chrono::steady_clock;
  constexpr size_t kBlockBytes = 4096;
  const int disk = open("/dev/vda", O_RDWR | O_DIRECT);
  require(disk >= 0, "there is no disk");
  const uint64_t blocks = lseek(disk, 0, SEEK_END) / kBlockBytes;
  const auto place = [&](uint64_t n) { return (n * 0x9e3779b97f4a7c15 >> 24) % blocks; };
  std::unordered_map<uint64_t, uint64_t> last;  // by block
  const Words block = allocate(kBlockBytes);
  std::mt19937_64 random(std::time(nullptr));
  Clock::duration worst{};
  for (uint64_t n = 1;; ++n) {
    std::ranges::fill(block, last[place(n)] = n);
    const Clock::time_point began = Clock::now();
    require(pwrite(disk, block.data(), kBlockBytes, place(n) * kBlockBytes) == kBlockBytes,
            "a disk write failed");
    if (n % 25 == 0) require(fdatasync(disk) == 0, "a disk flush failed");
    worst = std::max(worst, Clock::now() - began);
    if (n % 4 == 0) {
      const uint64_t old = place(n - random() % (n % 8 == 0 ? n : std::min<uint64_t>(n, 200)));
      require(pread(disk, block.data(), kBlockBytes, old * kBlockBytes) == kBlockBytes,
              "a disk read failed");
      require(std::ranges::count(block, last[old]) == std::ssize(block), "a block is stale");
    }
    if (n % 100 == 0) {
      std::printf("ferry-lab: ledger %lu %ld\n", n, static_cast<long>(worst / 1us));
      worst = {};
    }
    std::this_thread::sleep_until(began + 2ms);
  }
}

// Checks nothing itself. No buffer is used again for long, so a write that dirty tracking missed
// stays missed, for whoever compares the two images.
[[noreturn]] void read_disk() {
  constexpr size_t kBlockBytes = 64 << 10;
  constexpr size_t kBuffers = 48;
  constexpr int kDoublings = 4;
  size_t reader = 0;
  for (int i = 0; i < kDoublings; ++i) reader = 2 * reader + (fork() == 0);
  const int disk = open("/dev/vda", O_RDONLY | O_DIRECT);
  char* buffers = reinterpret_cast<char*>(allocate(kBuffers * kBlockBytes).data());
  for (uint64_t round = 0;; ++round) {
    char* buffer = buffers + round % kBuffers * kBlockBytes;
    require(pread(disk, buffer, kBlockBytes, 2 * reader * kBlockBytes) == kBlockBytes,
            "a disk read failed");
    if (reader == 0) report("reads", round);
  }
}

[[noreturn]] void churn_memory() {
  struct Region {
    Words words;
    uint64_t key = 0;
  };
  std::vector<Region> regions(24);
  std::mt19937_64 random(std::time(nullptr));

  for (uint64_t round = 0;; report("churn", ++round)) {
    auto& [words, key] = regions[random() % regions.size()];
    require(holds(words, key), "memory changed by itself");
    if (words.empty() || random() % 4 == 0) {
      munmap(words.data(), words.size_bytes());
      words = allocate((1 + random() % 512) * 4096);
      require(holds(words, key = 0), "new memory is not zeros");
    }
    switch (random() % 4) {
      case 0:
        madvise(words.data(), words.size_bytes(), MADV_DONTNEED);
        require(holds(words, key = 0), "freed memory is not zeros");
        break;
      case 1:
        fill(words, key = 0);
        break;
      case 2:
        fill(words, key = random() | 1);
        break;
      default: {
        const pid_t child = fork();
        if (child == 0) {
          const bool inherited = holds(words, key);
          fill(words, key + 2);
          _exit(inherited && holds(words, key + 2) ? 0 : 1);
        }
        int status = 1;
        waitpid(child, &status, 0);
        require(status == 0, "a forked child saw wrong memory");
      }
    }
  }
}

[[noreturn]] void use_video_memory() {
  constexpr size_t kBytes = 8 << 20;
  const int card = open("/sys/bus/pci/devices/0000:00:09.0/resource0", O_RDWR);
  void* memory = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, card, 0);
  require(memory != MAP_FAILED, "there is no video memory");
  const Words words(static_cast<uint64_t*>(memory), kBytes / sizeof(uint64_t));
  fill(words, 1);
  for (uint64_t round = 0;; report("video", ++round)) {
    require(holds(words, 1), "video memory changed by itself");
    usleep(200'000);
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string_view load = argc == 2 ? argv[1] : "";
  if (load == "disk") use_disk();
  if (load == "ledger") keep_ledger();
  if (load == "reads") read_disk();
  if (load == "churn") churn_memory();
  if (load == "video") use_video_memory();
  require(false, "there is no such load");
}
