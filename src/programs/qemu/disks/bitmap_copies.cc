#include "programs/qemu/disks/bitmap_copies.h"

#include <map>

#include "programs/qemu/disks/drives.h"

namespace ferry::qemu {
namespace {

constexpr std::string_view kCopyOf = "ferry-copy-of-";

struct Bitmap {
  int64_t granularity;
  bool is_recording;
  bool is_persistent;
  bool is_spoilt;
};

struct Place {
  std::string node;
  std::string name;

  auto operator<=>(const Place&) const = default;
};

// Of the writable images, since no other gets the mark.
Result<std::map<Place, Bitmap>> list(Qmp& qemu) {
  const Result<Json> nodes = drives::list_nodes(qemu);
  if (!nodes) return fail(nodes.error());
  std::map<Place, Bitmap> all;
  for (const Json& node : items_at(*nodes, "")) {
    if (flag_at(node, "/ro")) continue;
    for (const Json& each : items_at(node, "/dirty-bitmaps")) {
      all[{text_at(node, "/node-name"), text_at(each, "/name")}] = {
          number_at(each, "/granularity"), flag_at(each, "/recording"),
          flag_at(each, "/persistent"), flag_at(each, "/inconsistent")};
    }
  }
  return all;
}

Result<> add(Qmp& qemu, const Place& place, const Bitmap& like, bool is_persistent) {
  return qemu.order("block-dirty-bitmap-add", {{"node", place.node},
                                               {"name", place.name},
                                               {"granularity", like.granularity},
                                               {"disabled", !like.is_recording},
                                               {"persistent", is_persistent}});
}

Result<> merge(Qmp& qemu, const Place& from, const Place& into) {
  return qemu.order("block-dirty-bitmap-merge",
                    {{"node", into.node},
                     {"target", into.name},
                     {"bitmaps", boost::json::array(1, Json(from.name))}});
}

Result<> remove(Qmp& qemu, const Place& place) {
  return qemu.order("block-dirty-bitmap-remove", {{"node", place.node}, {"name", place.name}});
}

}  // namespace

Result<> BitmapCopies::make(Qmp& qemu) {
  finish_restoring(qemu);
  // If the job ended just now, a later finish_restoring() would drop the new copies.
  if (is_put_off_) return fail(drives::kHasBlockJob);
  const auto all = list(qemu);
  if (!all) return fail(all.error());
  may_exist_ = false;
  for (const auto& [place, bitmap] : *all) {
    if (!bitmap.is_persistent || bitmap.is_spoilt) continue;
    may_exist_ = true;
    const Place copy{place.node, std::string(kCopyOf) + place.name};
    Result<> done = all->contains(copy) ? remove(qemu, copy) : Result<>();
    if (done) done = add(qemu, copy, bitmap, /*is_persistent=*/false);
    if (done) done = merge(qemu, place, copy);
    if (!done) return fail("QEMU can't copy a disk's bitmap: " + done.error());
  }
  return {};
}

void BitmapCopies::finish_restoring(Qmp& qemu) {
  if (is_put_off_) restore(qemu);
}

// A failure must not keep the VM stopped. QEMU refuses to use a bitmap that stays spoilt.
void BitmapCopies::restore(Qmp& qemu) {
  if (!may_exist_) return;
  const auto all = list(qemu);
  is_put_off_ = !all && all.error() == drives::kHasBlockJob;
  if (!all) return;
  may_exist_ = false;
  for (const auto& [copy, bitmap] : *all) {
    if (bitmap.is_persistent || !copy.name.starts_with(kCopyOf)) continue;
    const Place place{copy.node, copy.name.substr(kCopyOf.size())};
    const auto old = all->find(place);
    const bool is_spoilt = old != all->end() && old->second.is_spoilt;
    Result<> done = is_spoilt ? remove(qemu, place) : Result<>();
    if (done && is_spoilt) done = add(qemu, place, bitmap, /*is_persistent=*/true);
    // An earlier process may have ended just before this step.
    if (done && old != all->end()) done = merge(qemu, copy, place);
    if (done) done = remove(qemu, copy);
    may_exist_ |= !done;
  }
}

}  // namespace ferry::qemu
