#include "programs/qemu/state/blocks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <set>
#include <sstream>

#include "base/units.h"
#include "programs/qemu/links/domain_xml.h"
#include "wire/regions.h"

namespace ferry::qemu {
namespace {

constexpr auto kQualifiedVersions = std::to_array<std::string_view>({"7.2", "10.0"});

constexpr uint64_t kSamplesOfARange = 4;
constexpr int kTriesAtASample = 8;
using Sample = std::array<uint64_t, 32>;

// Of QEMU's migration stream.
constexpr size_t kHeadBytes = 8;
constexpr char kSectionStart = 1, kSubsection = 5, kConfiguration = 7, kFooter = 0x7e;
constexpr uint64_t kZeros = 2, kSizes = 4, kPage = 8, kEndOfRam = 0x10, kSameBlock = 0x20;
constexpr uint64_t kRamSection = 0xfe77;  // any id that no device has

// A part of a block that the guest sees.
struct Mapped {
  std::string region;
  uint64_t guest_address;
  uint64_t offset;
  uint64_t bytes;
};

// `views` is what `info mtree -f` prints.
std::vector<Mapped> read_system_view(const std::string& views) {
  std::vector<Mapped> all;
  std::istringstream lines(views.substr(std::min(views.find(R"( AS "memory",)"), views.size())));
  for (std::string line; std::getline(lines, line) && !line.starts_with("FlatView");) {
    uint64_t first = 0;
    uint64_t last = 0;
    uint64_t offset = 0;
    std::array<char, 16> kind{};
    std::array<char, 256> region{};
    const int read =
        std::sscanf(line.c_str(), " %" SCNx64 "-%" SCNx64 " (prio %*d, %15[^)]): %255s @%" SCNx64,
                    &first, &last, kind.data(), region.data(), &offset);
    if (read >= 4 && std::string_view(kind.data()) != "i/o") {
      all.push_back({region.data(), first, offset, last - first + 1});
    }
  }
  return all;
}

// A device's block has the device's address before the name of its region.
std::string region_of(const std::string& block) { return block.substr(block.rfind('/') + 1); }

Result<Sample> read_by_monitor(Qmp& monitor, uint64_t guest_address) {
  Sample words{};
  const auto text =
      monitor.ask_in_words(fmt::format("xp /{}gx {:#x}", words.size(), guest_address));
  if (!text) return fail(text.error());
  size_t at = 0;
  for (uint64_t& word : words) {
    at = text->find("0x", at + 1);
    if (at == std::string::npos) return fail("QEMU can't read its VM's memory: " + *text);
    word = std::strtoull(&(*text)[at], nullptr, 16);
  }
  return words;
}

// The VM runs, so only a word that we read alike before and after QEMU did can show a difference.
Result<bool> reads_alike(Qmp& monitor, pid_t qemu, uint64_t guest_address, uint64_t address) {
  Sample before{};
  Sample after{};
  const auto read = [&](Sample& into) {
    return memory::read_memory_of(qemu, address, std::as_writable_bytes(std::span(into)));
  };
  if (!read(before)) return fail_with_errno("can't read QEMU's memory");
  const Result<Sample> theirs = read_by_monitor(monitor, guest_address);
  if (!theirs) return fail(theirs.error());
  if (!read(after)) return fail_with_errno("can't read QEMU's memory");
  for (size_t i = 0; i < before.size(); ++i) {
    if (before[i] == after[i] && before[i] != (*theirs)[i]) return false;
  }
  return true;
}

Result<> compare(Qmp& monitor, pid_t qemu, const Mapped& range, uint64_t address) {
  const uint64_t pages = range.bytes / kPageBytes;
  std::set<uint64_t> offsets;
  for (uint64_t i = 0; i < kSamplesOfARange && pages > 0; ++i) {
    offsets.insert((pages - 1) * i / (kSamplesOfARange - 1) * kPageBytes);
  }
  for (const uint64_t offset : offsets) {
    Result<bool> alike = false;
    // The VM may also have changed a word, and changed it back.
    for (int tries = 0; tries < kTriesAtASample && alike && !*alike; ++tries) {
      alike = reads_alike(monitor, qemu, range.guest_address + offset, address + offset);
    }
    if (!alike) return fail(alike.error());
    if (!*alike) return fail(fmt::format("'{}' is not where QEMU's monitor says", range.region));
  }
  return {};
}

// Zero if QEMU does not list its address, and the guest sees no part of it.
Result<uint64_t> locate(Qmp& monitor, pid_t qemu, const std::vector<Mapped>& view,
                        const RamBlock& block) {
  uint64_t start = block.address;
  for (const Mapped& range : view) {
    if (range.region != region_of(block.name)) continue;
    const auto text = monitor.ask_in_words(fmt::format("gpa2hva {:#x}", range.guest_address));
    if (!text) return fail(text.error());
    const std::string words = fmt::format("({}) is ", range.region);
    const size_t at = text->find(words);
    const uint64_t address =
        at == std::string::npos ? 0 : std::strtoull(&(*text)[at + words.size()], nullptr, 16);
    if (address == 0 || range.offset + range.bytes > block.bytes ||
        (start != 0 && start != address - range.offset)) {
      return fail(fmt::format("QEMU's monitor does not say where '{}' is", block.name));
    }
    start = address - range.offset;
    if (Result<> same = compare(monitor, qemu, range, address); !same) return fail(same.error());
  }
  return start;
}

// The NUMA nodes by their numbers, and then the DIMMs as the XML lists them.
void sort_as_in_the_image(std::vector<std::string>& backends, const std::string& local_xml) {
  std::vector<std::string> dimms =
      select(parse_xml(local_xml), "domain/devices/memory/alias/@name");
  for (std::string& alias : dimms) alias.insert(0, "mem");
  std::ranges::sort(backends, {}, [&](const std::string& id) {
    const auto dimm = std::ranges::find(dimms, id);
    return std::tuple(dimm == dimms.end() ? -1 : dimm - dimms.begin(), id.size(), id);
  });
}

Result<memory::ForeignLayout::Parts> pad(const std::vector<memory::ForeignLayout::Part>& backends) {
  memory::ForeignLayout::Parts parts{};
  size_t count = 0;
  for (const memory::ForeignLayout::Part& backend : backends) {
    if (backend.address == 0) return fail("QEMU's monitor does not list all of its RAM");
    if (count + 2 > parts.size()) return fail("its RAM is in too many parts");
    parts.at(count++) = backend;
    const uint64_t padding = wire::padded_bytes(backend.bytes) - backend.bytes;
    if (padding > 0) parts.at(count++) = {0, padding};
  }
  return parts;
}

void put(std::string& stream, uint64_t number, int bytes) {
  while (bytes-- > 0) stream += static_cast<char>(number >> 8 * bytes);
}

void put_name(std::string& stream, std::string_view name) {
  put(stream, name.size(), 1);
  stream += name;
}

std::string configuration_of(std::string_view machine) {
  std::string section{kConfiguration};
  put(section, machine.size(), 4);
  section.append(machine) += kSubsection;
  put_name(section, "configuration/capabilities");
  put(section, 1, 4);  // its version
  put(section, 1, 4);  // how many
  put_name(section, "x-ignore-shared");
  return section;
}

}  // namespace

bool is_rom(const std::string& block) {
  return block.starts_with("/rom@") || block.ends_with(".rom") || block == "isa-bios";
}

bool is_qualified_version(int64_t major, int64_t minor) {
  return std::ranges::count(kQualifiedVersions, fmt::format("{}.{}", major, minor)) > 0;
}

Result<> check_version(Qmp& monitor) {
  const Result<Json> answer = monitor.call("query-version");
  if (!answer) return fail(answer.error());
  return check_version(number_at(*answer, "/qemu/major"), number_at(*answer, "/qemu/minor"));
}

Result<> check_version(int64_t major, int64_t minor) {
  if (is_qualified_version(major, minor)) return {};
  return fail(fmt::format(
      "it runs under QEMU {}.{}, and only {} is qualified for this: enrol it by `virsh migrate`",
      major, minor, fmt::join(kQualifiedVersions, " or ")));
}

Result<Blocks> Blocks::find(Qmp& monitor, pid_t qemu, const std::string& local_xml, Check check) {
  const std::vector<RamBlock> all = list_ram_blocks(monitor);
  const bool is_trusted = check == Check::kUnlisted && std::ranges::all_of(all, &RamBlock::address);
  const Result<std::string> views =
      is_trusted ? std::string() : monitor.ask_in_words("info mtree -f");
  if (!views) return fail(views.error());
  const std::vector<Mapped> view = read_system_view(*views);
  const Result<Json> listed = monitor.call("query-memdev");
  if (!listed) return fail(listed.error());
  std::vector<std::string> backends;
  for (const Json& backend : items_at(*listed, "")) backends.push_back(text_at(backend, "/id"));
  sort_as_in_the_image(backends, local_xml);

  const Result<std::string> form = monitor.ask_in_words("info migrate");
  if (!form) return fail(form.error());

  Blocks blocks;
  blocks.qemu_ = qemu;
  blocks.has_configuration_ = form->find("send-configuration: off") == std::string::npos;
  blocks.has_footers_ = form->find("send-section-footer: off") == std::string::npos;
  std::set<std::string> regions;
  std::vector<memory::ForeignLayout::Part> found(backends.size());
  std::vector<std::string> names(backends.size());
  for (const RamBlock& block : all) {
    // A card's ROM is mapped only while it is read, and several cards may have one of that name.
    if (is_rom(block.name)) {
      if (block.address != 0) blocks.others_.push_back(block);
      continue;
    }
    const std::string region = region_of(block.name);
    if (!regions.insert(region).second) {
      return fail(fmt::format("two of its devices call their memory '{}'", region));
    }
    const Result<uint64_t> address = locate(monitor, qemu, view, block);
    if (!address) return fail(address.error());
    if (*address == 0) {
      return fail(fmt::format("the guest has not mapped its memory '{}'", block.name));
    }
    const auto backend = std::ranges::find(backends, region);
    if (backend == backends.end()) {
      blocks.others_.push_back({.name = block.name, .bytes = block.bytes, .address = *address});
    } else {
      found.at(backend - backends.begin()) = {*address, block.bytes};
      names.at(backend - backends.begin()) = block.name;
      blocks.in_image_.push_back({.name = block.name, .bytes = block.bytes, .address = *address});
    }
  }
  const Result<memory::ForeignLayout::Parts> parts = pad(found);
  if (!parts) return fail(parts.error());
  blocks.backends_ = *parts;
  for (uint64_t index = 0, first = 0; index < found.size(); ++index) {
    blocks.places_[names[index]] = {first, first + found[index].bytes / kPageBytes};
    first += wire::padded_bytes(found[index].bytes) / kPageBytes;
  }
  return blocks;
}

Result<BlockPlaces> Blocks::places_in(uint64_t address, uint64_t pages) const {
  BlockPlaces places;
  for (const RamBlock& block : in_image_) {
    if (block.address < address || block.address + block.bytes > address + pages * kPageBytes) {
      return fail(fmt::format("its memory '{}' lies outside its image", block.name));
    }
    const uint64_t first = (block.address - address) / kPageBytes;
    places[block.name] = {first, first + block.bytes / kPageBytes};
  }
  return places;
}

Result<std::string> Blocks::ram_section(const KeptBlocks& kept) const {
  std::vector<std::pair<std::string, std::string>> all(kept.begin(), kept.end());
  for (const RamBlock& block : others_) {
    if (kept.contains(block.name)) continue;
    std::string bytes(block.bytes, 0);
    if (!memory::read_memory_of(qemu_, block.address, std::as_writable_bytes(std::span(bytes)))) {
      return fail_with_errno("can't read " + block.name);
    }
    all.emplace_back(block.name, std::move(bytes));
  }
  std::string sizes;
  std::string pages;
  uint64_t total = 0;
  const std::string zeros(kPageBytes, 0);
  for (const auto& [name, bytes] : all) {
    total += bytes.size();
    put_name(sizes, name);
    put(sizes, bytes.size(), 8);
    put(sizes, 0, 8);  // its guest address, which is checked only for a block that is left out
    for (uint64_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
      const std::string_view page = std::string_view(bytes).substr(offset, kPageBytes);
      const bool is_zero = page == zeros;
      put(pages, offset | (is_zero ? kZeros : kPage) | (offset > 0 ? kSameBlock : 0), 8);
      if (offset == 0) put_name(pages, name);
      pages += page.substr(0, is_zero ? 1 : kPageBytes);
    }
  }
  std::string section{kSectionStart};
  put(section, kRamSection, 4);
  put_name(section, "ram");
  put(section, 0, 4);  // its instance
  put(section, 4, 4);  // its version
  put(section, total | kSizes, 8);
  section.append(sizes).append(pages);
  put(section, kEndOfRam, 8);
  if (!has_footers_) return section;
  section += kFooter;
  put(section, kRamSection, 4);
  return section;
}

Result<std::string> Blocks::make_stream(std::string_view machine, std::string_view devices,
                                        const KeptBlocks& kept) const {
  if (devices.size() <= kHeadBytes) return fail("QEMU wrote no state");
  const Result<std::string> ram = ram_section(kept);
  if (!ram) return ram;
  std::string stream(devices.substr(0, kHeadBytes));
  if (has_configuration_) stream += configuration_of(machine);
  stream.append(*ram).append(devices.substr(kHeadBytes));
  return stream;
}

}  // namespace ferry::qemu
