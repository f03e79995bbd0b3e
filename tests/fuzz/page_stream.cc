// The pre-copy that a VM's QEMU writes. Its guest may have taken that QEMU over.
#include "input.h"
#include "programs/qemu/writes/testing_stream.h"
#include "programs/qemu/writes/written_pages.h"

namespace ferry::fuzz {
namespace {

using qemu::page_stream::TestingStream;

// The image is one word of bits, with padding between its two nodes.
constexpr uint64_t kNodePages = 24, kSecondNode = 32;
constexpr uint64_t kOneNode = (uint64_t{1} << kNodePages) - 1;

std::vector<TestingStream::Page> draw_pages(Input& input, uint64_t& written) {
  constexpr std::array kBlocks{"first", "second", "video"};
  std::vector<TestingStream::Page> pages(input.below(6));
  for (size_t last = kBlocks.size(); TestingStream::Page & page : pages) {
    const size_t block = input.below(kBlocks.size());
    page = {std::exchange(last, block) == block ? "" : kBlocks.at(block), input.below(kNodePages),
            input.below(8) == 0};
    if (block < 2) written |= uint64_t{1} << (block * kSecondNode + page.index);
  }
  return pages;
}

}  // namespace

void fuzz(Input& input) {
  constexpr uint64_t kBytes = kNodePages * kPageBytes;
  TestingStream stream(input.ConsumeBool());
  stream.begin({{"second", kBytes}, {"video", kBytes}, {"first", kBytes}});
  if (input.ConsumeBool()) stream.open(3, "dirty-bitmap", 1).put(1, 1).close(3);
  uint64_t written = 0;
  for (size_t left = input.below(4); left > 0; --left) stream.list(draw_pages(input, written));
  std::string text = stream.end(draw_pages(input, written), "devices").take();

  const size_t most = input.ConsumeBool() ? 1 + input.below(64) : SIZE_MAX;
  const size_t faults = input.below(4);
  for (size_t left = faults; left > 0; --left) {
    const size_t at = input.below(text.size() + 1);
    const size_t lost = input.below(16);
    text.replace(at, lost, input.some());
  }

  qemu::WrittenPages pages(qemu::BlockPlaces{{"first", {0, kNodePages}},
                                             {"second", {kSecondNode, kSecondNode + kNodePages}}},
                           [](const std::string& name) { return name != "first"; });
  const Result<std::string> devices =
      qemu::page_stream::read_all(qemu::page_stream::reader_of(text, most), pages);
  uint64_t dirty = 0;
  pages.take({0, 64}, {&dirty, 1});
  FERRY_CHECK((dirty & ~(kOneNode | kOneNode << kSecondNode)) == 0);
  FERRY_CHECK(faults > 0 || (devices && devices->ends_with("\4devices") && dirty == written));
}

}  // namespace ferry::fuzz
