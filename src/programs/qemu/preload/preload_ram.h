#pragma once

// The part of the library that lays QEMU's memory backends side by side, as one mapping of the
// image. QEMU itself would map each from the start of the file, and anywhere.

namespace ferry::qemu::preload {

// ferry-emulator lists here the offset and the size of each backend, in the order in which QEMU
// will map them. It is empty if one fills the image.
constexpr const char* kPartsVariable = "FERRY_PARTS";

// Call it before QEMU has threads. Returns an errno or 0.
int watch_image(int fd);

bool is_image(int fd);

}  // namespace ferry::qemu::preload
