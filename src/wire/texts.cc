#include "wire/texts.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

namespace ferry::wire {
namespace {

bool is_printable(char32_t code) {
  const auto within = [&](char32_t first, char32_t last) { return code >= first && code <= last; };
  const bool steers_layout =
      within(0x200e, 0x200f) || within(0x2028, 0x202e) || within(0x2066, 0x2069);
  return within(' ', '~') || (within(0xa0, 0x10ffff) && !within(0xd800, 0xdfff) && !steers_layout);
}

// The length of the printable character that the text begins with, or 0.
size_t printable_bytes(std::string_view text) {
  constexpr std::array<char32_t, 5> kLeastCode{0, 0, 0x80, 0x800, 0x10000};  // by its length
  const auto first = static_cast<unsigned char>(text.front());
  const size_t bytes = std::countl_one(first);
  if (bytes == 0) return is_printable(first) ? 1 : 0;
  if (bytes == 1 || bytes >= kLeastCode.size() || bytes > text.size()) return 0;
  char32_t code = first & (0x7fU >> bytes);
  for (const unsigned char next : text.substr(1, bytes - 1)) {
    if ((next & 0xc0U) != 0x80) return 0;
    code = (code << 6U) | (next & 0x3fU);
  }
  return code >= kLeastCode[bytes] && is_printable(code) ? bytes : 0;
}

bool is_short_ascii(std::string_view text) {
  return text.size() <= kLongestText &&
         std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

}  // namespace

std::string plain_text(std::string_view text) {
  std::string plain;
  while (!text.empty()) {
    const size_t bytes = printable_bytes(text);
    const std::string_view character = bytes > 0 ? text.substr(0, bytes) : "?";
    if (plain.size() + character.size() > kLongestText) break;
    plain += character;
    text.remove_prefix(character.size());
  }
  return plain;
}

void make_texts_plain(google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& access = *message.GetReflection();
  std::vector<const Field*> fields;
  access.ListFields(message, &fields);
  std::string scratch;
  for (const Field* field : fields) {
    const bool is_list = field->is_repeated();
    const int count = is_list ? access.FieldSize(message, field) : 1;
    for (int index = 0; index < count && field->type() == Field::TYPE_MESSAGE; ++index) {
      make_texts_plain(is_list ? *access.MutableRepeatedMessage(&message, field, index)
                               : *access.MutableMessage(&message, field));
    }
    for (int index = 0; index < count && field->type() == Field::TYPE_STRING; ++index) {
      const std::string& text =
          is_list ? access.GetRepeatedStringReference(message, field, index, &scratch)
                  : access.GetStringReference(message, field, &scratch);
      if (is_short_ascii(text)) continue;
      is_list ? access.SetRepeatedString(&message, field, index, plain_text(text))
              : access.SetString(&message, field, plain_text(text));
    }
  }
}

}  // namespace ferry::wire
