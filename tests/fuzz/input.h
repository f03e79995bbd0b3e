// What every fuzzer shares. Each defines fuzz(), which must survive any input and trip no check.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"

namespace ferry::fuzz {

// The fuzzer's bytes, read as a run of choices.
class Input : public FuzzedDataProvider {
 public:
  Input(const uint8_t* data, size_t size) : FuzzedDataProvider(data, size) {}

  bool done() { return remaining_bytes() == 0; }
  size_t below(size_t count) { return ConsumeIntegralInRange<size_t>(0, count - 1); }
  std::string some() { return ConsumeRandomLengthString(); }
  std::string rest() { return ConsumeRemainingBytesAsString(); }

  // Changes one field, at any depth. Random bytes seldom get past a decoder's first checks, but a
  // valid message with one wrong field does. A text field usually becomes one of `names`, if given.
  void mutate(google::protobuf::Message& message, std::span<const std::string> names = {});

 private:
  uint64_t number_near(uint64_t old);
  std::string text(std::span<const std::string> names, bool any_bytes);
  void mutate_value(google::protobuf::Message& message,
                    const google::protobuf::FieldDescriptor* field, int index,
                    std::span<const std::string> names);
};

// An empty folder that this process may use, and which goes when it exits.
std::filesystem::path fresh_folder();

void fuzz(Input& input);

}  // namespace ferry::fuzz
