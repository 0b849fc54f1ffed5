#include "util/json.h"

#include "util/hex.h"
#include "util/random_id.h"

namespace pipesort {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

// Appends JSON text to a string. A manifest has millions of values, for which a tree would need gigabytes.
class MessageWriter {
 public:
  std::string write(const Message& message) && {
    write_message(message);
    return std::move(text_);
  }

 private:
  void write_message(const Message& message) {
    text_ += '{';
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const FieldDescriptor* field = message.GetDescriptor()->field(index);
      if (field->has_presence() && !message.GetReflection()->HasField(message, field)) continue;
      text_.append("\"").append(field->name()).append("\":");
      write_field(message, field);
      text_ += ',';
    }
    close('}');
  }

  void write_field(const Message& message, const FieldDescriptor* field) {
    if (!field->is_repeated()) return write_value(message, field, /*index=*/0);
    if (field->is_map()) return write_map(message, field);
    text_ += '[';
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      write_value(message, field, index);
      text_ += ',';
    }
    close(']');
  }

  // Keys are strings, and are written in ascending order.
  void write_map(const Message& message, const FieldDescriptor* field) {
    std::map<std::string, const Message*> entries;
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      const Message& entry = message.GetReflection()->GetRepeatedMessage(message, field, index);
      entries[entry.GetReflection()->GetString(entry, field->message_type()->map_key())] = &entry;
    }
    text_ += '{';
    for (const auto& [key, entry] : entries) {
      text_.append(format_json(Json(key))).append(":");
      write_value(*entry, field->message_type()->map_value(), /*index=*/0);
      text_ += ',';
    }
    close('}');
  }

  // `index` is ignored unless `field` is repeated.
  void write_value(const Message& message, const FieldDescriptor* field, int index) {
    const auto get = [&](auto get_singular, auto get_repeated) -> decltype(auto) {
      const Reflection* reflection = message.GetReflection();
      return field->is_repeated() ? (reflection->*get_repeated)(message, field, index)
                                  : (reflection->*get_singular)(message, field);
    };
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT32:
        return write_plain(get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32));
      case FieldDescriptor::CPPTYPE_INT64:
        return write_plain(get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64));
      case FieldDescriptor::CPPTYPE_UINT32:
        return write_plain(get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32));
      case FieldDescriptor::CPPTYPE_UINT64: {
        const std::uint64_t value = get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
        return field->type() == FieldDescriptor::TYPE_FIXED64 ? write_escaped(format_id(value)) : write_plain(value);
      }
      case FieldDescriptor::CPPTYPE_BOOL:
        return write_plain(get(&Reflection::GetBool, &Reflection::GetRepeatedBool));
      case FieldDescriptor::CPPTYPE_DOUBLE:
        return write_escaped(get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble));
      case FieldDescriptor::CPPTYPE_FLOAT:
        return write_escaped(get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat));
      case FieldDescriptor::CPPTYPE_ENUM:
        return write_escaped(get(&Reflection::GetEnum, &Reflection::GetRepeatedEnum)->name());
      case FieldDescriptor::CPPTYPE_STRING: {
        const std::string value = get(&Reflection::GetString, &Reflection::GetRepeatedString);
        return write_escaped(field->type() == FieldDescriptor::TYPE_BYTES ? encode_hex(value) : value);
      }
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return write_message(field->is_repeated() ? message.GetReflection()->GetRepeatedMessage(message, field, index)
                                                  : message.GetReflection()->GetMessage(message, field));
    }
  }

  template <typename Value>
  void write_plain(Value value) {
    text_ += fmt::to_string(value);
  }

  void write_escaped(const Json& value) { text_ += format_json(value); }

  void close(char bracket) {
    if (text_.back() == ',') text_.pop_back();
    text_ += bracket;
  }

  std::string text_;
};

}  // namespace

Json convert_to_json(const Message& message) { return Json::parse(format_json(message)); }

std::string format_json(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string format_json(const Message& message) { return MessageWriter().write(message); }

}  // namespace pipesort
