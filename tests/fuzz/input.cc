#include "input.h"

#include <unistd.h>

#include <algorithm>

namespace ferry::fuzz {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

uint64_t Input::number_near(uint64_t old) {
  switch (below(5)) {
    case 0:
      return old + below(5) - 2;
    case 1:
      return below(256);
    case 2:
      return (uint64_t{1} << below(64)) - below(2);
    case 3:
      return -below(256);
    default:
      return ConsumeIntegral<uint64_t>();
  }
}

// Protobuf's parser refuses text that is not UTF-8, so none could reach the code under test.
std::string Input::text(std::span<const std::string> names, bool any_bytes) {
  if (!names.empty() && below(8) > 0) return names[below(names.size())];
  std::string made = ConsumeBool() ? some() : std::string(size_t{1} << below(16), 'x');
  if (!any_bytes) std::ranges::transform(made, made.begin(), [](char c) { return c & 0x7f; });
  return made;
}

void Input::mutate(Message& message, std::span<const std::string> names) {
  const auto* type = message.GetDescriptor();
  const auto* access = message.GetReflection();
  if (type->field_count() == 0) return;
  const FieldDescriptor* field = type->field(static_cast<int>(below(type->field_count())));
  if (field->is_map() || below(8) == 7) return access->ClearField(&message, field);
  const int size = field->is_repeated() ? access->FieldSize(message, field) : 0;
  mutate_value(message, field, static_cast<int>(below(size + 1)), names);
}

// In a list, the index past the end adds an element; a new message begins as a copy of the last.
void Input::mutate_value(Message& message, const FieldDescriptor* field, int index,
                         std::span<const std::string> names) {
  const auto* access = message.GetReflection();
  const bool list = field->is_repeated();
  const bool adds = list && index == access->FieldSize(message, field);

#define FERRY_MUTATE(Type, change)                                                                 \
  if (adds) access->Add##Type(&message, field, {});                                                \
  return list                                                                                      \
             ? access->SetRepeated##Type(&message, field, index,                                   \
                                         change(access->GetRepeated##Type(message, field, index))) \
             : access->Set##Type(&message, field, change(access->Get##Type(message, field)))

  const auto number = [&](auto old) { return static_cast<decltype(old)>(number_near(old)); };
  const auto small = [&](int) { return static_cast<int>(below(10)); };
  const auto real = [&](double) { return ConsumeFloatingPoint<double>(); };
  const auto words = [&](const auto&) { return text(names, field->type() == field->TYPE_BYTES); };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      FERRY_MUTATE(Int32, number);
    case FieldDescriptor::CPPTYPE_INT64:
      FERRY_MUTATE(Int64, number);
    case FieldDescriptor::CPPTYPE_UINT32:
      FERRY_MUTATE(UInt32, number);
    case FieldDescriptor::CPPTYPE_UINT64:
      FERRY_MUTATE(UInt64, number);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      FERRY_MUTATE(Double, real);
    case FieldDescriptor::CPPTYPE_BOOL:
      FERRY_MUTATE(Bool, !);
    case FieldDescriptor::CPPTYPE_ENUM:
      FERRY_MUTATE(EnumValue, small);
    case FieldDescriptor::CPPTYPE_STRING:
      FERRY_MUTATE(String, words);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return;
    case FieldDescriptor::CPPTYPE_MESSAGE:
      break;
  }
#undef FERRY_MUTATE

  if (!list) return mutate(*access->MutableMessage(&message, field), names);
  if (adds) {
    Message* added = access->AddMessage(&message, field);
    if (index > 0) added->CopyFrom(access->GetRepeatedMessage(message, field, index - 1));
  }
  mutate(*access->MutableRepeatedMessage(&message, field, index), names);
}

std::filesystem::path fresh_folder() {
  static const struct Folder {
    std::filesystem::path path = "/dev/shm/ferry-fuzz-" + std::to_string(::getpid());
    ~Folder() { std::filesystem::remove_all(path); }
  } folder;
  std::filesystem::remove_all(folder.path);
  std::filesystem::create_directory(folder.path);
  return folder.path;
}

}  // namespace ferry::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const google::protobuf::LogSilencer silence;
  ferry::fuzz::Input input(data, size);
  ferry::fuzz::fuzz(input);
  return 0;
}
