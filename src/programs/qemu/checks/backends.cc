#include "programs/qemu/checks/backends.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <numeric>

#include "wire/regions.h"

namespace ferry::qemu {
namespace {

namespace json = boost::json;
using Arguments = std::vector<std::string>;

// Before QEMU 5.1's machine types, libvirt gives NUMA nodes only sizes, and QEMU makes one backend
// for them all.
std::vector<uint64_t> sizes_of_bare_nodes(const Arguments& arguments) {
  constexpr std::string_view kSize = ",mem=";
  std::vector<uint64_t> sizes;
  for (const std::string& argument : arguments) {
    const size_t at = argument.find(kSize);
    if (!argument.starts_with("node,nodeid=") || at == std::string::npos) continue;
    sizes.push_back(std::strtoull(&argument[at + kSize.size()], nullptr, 10) * kMiB);
  }
  return sizes;
}

// Names that backend, and returns the nodes' sizes.
std::vector<uint64_t> name_common_backend(Arguments& arguments) {
  std::vector<uint64_t> sizes = sizes_of_bare_nodes(arguments);
  if (sizes.empty()) return sizes;
  const json::object backend{{"qom-type", "memory-backend-ram"},
                             {"id", "pc.ram"},
                             {"size", std::reduce(sizes.begin(), sizes.end())}};
  arguments.insert(arguments.begin() + 1,
                   {"-object", json::serialize(backend), "-machine", "memory-backend=pc.ram"});
  return sizes;
}

json::object in_image(const json::object& libvirts, int image_fd) {
  constexpr const char* kLongName = "x-use-canonical-path-for-ramblock-id";
  // Unless it is aligned, the VM gets no huge mappings.
  json::object ours{{"qom-type", "memory-backend-file"},
                    {"share", true},
                    {"align", 2 * kMiB},
                    {"mem-path", fmt::format("/proc/self/fd/{}", image_fd)}};
  // The block keeps the name that it would have had, which `virsh migrate` needs.
  if (libvirts.at("qom-type") == "memory-backend-ram" || libvirts.at("id") == "pc.ram") {
    ours[kLongName] = false;
  }
  // Not `prealloc`: the agent reserves every page, and QEMU must not write to one that has arrived.
  for (const char* key : {"id", "size", "host-nodes", "policy", kLongName}) {
    if (libvirts.contains(key)) ours[key] = libvirts.at(key);
  }
  return ours;
}

}  // namespace

Result<> check_node_sizes(const Arguments& arguments) {
  const std::vector<uint64_t> sizes = sizes_of_bare_nodes(arguments);
  if (sizes.size() > 1 && !std::ranges::equal(sizes, sizes, {}, wire::padded_bytes)) {
    return fail("with this machine type, each NUMA node's memory must be a multiple of 2 MiB");
  }
  return {};
}

// libvirt lists the backends in the order of wire::read_regions().
Result<std::string> replace_backends(Arguments& arguments, int image_fd,
                                     const Equipment& equipment) {
  std::vector<uint64_t> sizes = name_common_backend(arguments);
  const bool has_common_backend = !sizes.empty();
  if (const Result<> fit = check_node_sizes(arguments); !fit) return fail(fit.error());
  std::string parts;
  uint64_t offset = 0;
  for (std::string& argument : arguments) {
    if (!argument.starts_with(R"({"qom-type":"memory-backend)")) continue;
    const json::object backend = in_image(json::parse(argument).as_object(), image_fd);
    argument = json::serialize(backend);
    const auto bytes = backend.at("size").to_number<uint64_t>();
    if (offset > 0 || !has_common_backend) sizes.push_back(bytes);
    parts += fmt::format(" {} {}", offset, bytes);
    offset += wire::padded_bytes(bytes);
  }
  const bool is_whole = sizes == std::vector{equipment.image_bytes()};
  if (equipment.region_bytes().empty() ? !is_whole
                                       : !std::ranges::equal(sizes, equipment.region_bytes())) {
    return fail(fmt::format(
        "the domain's memory must be the {} MiB that Ferry has reserved, in the same parts. "
        "To give it another size, delete its guest with 'ferry vm delete', and enrol it again",
        equipment.image_bytes() / kMiB));
  }
  return is_whole ? "" : parts;
}

}  // namespace ferry::qemu
