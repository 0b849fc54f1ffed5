#include <memory>
#include <utility>

#include "proto/record_filter.pb.h"
#include "util/error.h"
#include "util/hex.h"
#include "util/json.h"

namespace pipesort {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

constexpr std::size_t kMaxDepth = 32;
// Replaces kMaxJsonTokenSize inside a filter, which has a long condition and a whole file of keys.
constexpr std::size_t kMaxFilterTokenSize = std::size_t{9} << 20;

// Which elements of each list and map the message keeps.
enum class KeptElements : std::uint8_t { kAll, kLast };

// Stores the parser's events directly in a message, so that memory use is that of the message and not of a JSON tree.
// Error messages name fields but not their values, which may be keys.
class MessageReader final : public nlohmann::json_sax<Json> {
 public:
  MessageReader(Message& root, UnknownFields unknown_fields, KeptElements kept_elements)
      : root_(root), unknown_fields_(unknown_fields), kept_elements_(kept_elements) {}

  // Called for each byte that the parser reads.
  void count_byte() {
    if (++token_size_ <= kMaxJsonTokenSize || unknown_fields_ != UnknownFields::kRefuse) return;
    const FieldDescriptor* const field = scopes_.empty() ? nullptr : scopes_.back().field;
    const bool is_in_filter = field != nullptr && field->containing_type() == pb::RecordFilter::descriptor();
    if (const std::size_t max_size = is_in_filter ? kMaxFilterTokenSize : kMaxJsonTokenSize; token_size_ > max_size) {
      throw InvalidInputError("{}: a JSON name or value, with the text before it, exceeds max_size={}",
                              root_.GetDescriptor()->name(), max_size);
    }
  }

  bool null() override { return store(nullptr); }
  bool boolean(bool value) override { return store(value); }
  bool number_integer(std::int64_t value) override { return store(value); }
  bool number_unsigned(std::uint64_t value) override { return store(value); }
  bool number_float(double value, const std::string& /*text*/) override { return store(value); }
  bool string(std::string& value) override { return store(std::move(value)); }
  bool binary(binary_t& /*value*/) override { return false; }

  bool key(std::string& name) override {
    token_size_ = 0;
    Scope& scope = scopes_.back();
    if (scope.kind == ScopeKind::kMap) {
      begin_element(*scope.parent, *scope.parent_field);
      scope.message = scope.parent->GetReflection()->AddMessage(scope.parent, scope.parent_field);
      scope.message->GetReflection()->SetString(scope.message, scope.message->GetDescriptor()->map_key(), name);
      scope.field = scope.message->GetDescriptor()->map_value();
    } else if (scope.kind == ScopeKind::kMessage) {
      scope.field = find_field(*scope.message, name);
    }
    return true;
  }

  bool start_object(std::size_t /*size*/) override {
    if (scopes_.empty()) return open({.kind = ScopeKind::kMessage, .message = &root_});
    const Scope& scope = get_scope();
    if (scope.field == nullptr) return open({.kind = ScopeKind::kIgnored});
    if (scope.field->is_map()) {
      return open({.kind = ScopeKind::kMap, .parent = scope.message, .parent_field = scope.field});
    }
    add_element(scope.field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE);
    const Reflection* reflection = scope.message->GetReflection();
    return open({.kind = ScopeKind::kMessage,
                 .message = scope.field->is_repeated() ? reflection->AddMessage(scope.message, scope.field)
                                                       : reflection->MutableMessage(scope.message, scope.field)});
  }

  bool start_array(std::size_t /*size*/) override {
    const Scope& scope = get_scope();
    if (scope.field == nullptr) return open({.kind = ScopeKind::kIgnored});
    require(scope.kind == ScopeKind::kMessage && scope.field->is_repeated() && !scope.field->is_map());
    return open({.kind = ScopeKind::kArray, .message = scope.message, .field = scope.field});
  }

  bool end_object() override { return close(); }
  bool end_array() override { return close(); }

  bool parse_error(std::size_t offset, const std::string& /*token*/, const Json::exception& /*error*/) override {
    throw InvalidInputError("{}: invalid JSON at offset={}", root_.GetDescriptor()->name(), offset);
  }

 private:
  enum class ScopeKind : std::uint8_t { kMessage, kArray, kMap, kIgnored };

  // One open JSON object or array.
  struct Scope {
    ScopeKind kind;
    // Where the next value goes. `field` is null if the value is ignored.
    Message* message = nullptr;
    const FieldDescriptor* field = nullptr;
    // The map field of a kMap scope.
    Message* parent = nullptr;
    const FieldDescriptor* parent_field = nullptr;
  };

  const FieldDescriptor* find_field(const Message& message, const std::string& name) const {
    const google::protobuf::Descriptor* type = message.GetDescriptor();
    const FieldDescriptor* field = type->FindFieldByName(name);
    if (field == nullptr && unknown_fields_ == UnknownFields::kRefuse) {
      throw InvalidInputError("{}: unknown field {:.100}", type->name(), name);
    }
    const google::protobuf::OneofDescriptor* oneof = field == nullptr ? nullptr : field->real_containing_oneof();
    if (oneof != nullptr && message.GetReflection()->HasOneof(message, oneof)) {
      throw InvalidInputError("{}: fields {} and {} are mutually exclusive", type->name(),
                              message.GetReflection()->GetOneofFieldDescriptor(message, oneof)->name(), name);
    }
    return field;
  }

  bool store(const Json& value) {
    if (value.is_string() || value.is_number()) token_size_ = 0;
    const Scope& scope = get_scope();
    if (scope.field == nullptr || (value.is_null() && unknown_fields_ == UnknownFields::kIgnore)) return true;
    add_element(true);
    const auto set = [&](auto set_singular, auto add_repeated, auto converted) {
      const Reflection* reflection = scope.message->GetReflection();
      (reflection->*(scope.field->is_repeated() ? add_repeated : set_singular))(scope.message, scope.field,
                                                                                std::move(converted));
      return true;
    };
    switch (scope.field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT32:
        return set(&Reflection::SetInt32, &Reflection::AddInt32, get_integer<std::int32_t>(value));
      case FieldDescriptor::CPPTYPE_INT64:
        return set(&Reflection::SetInt64, &Reflection::AddInt64, get_integer<std::int64_t>(value));
      case FieldDescriptor::CPPTYPE_UINT32:
        return set(&Reflection::SetUInt32, &Reflection::AddUInt32, get_integer<std::uint32_t>(value));
      case FieldDescriptor::CPPTYPE_UINT64:
        return set(&Reflection::SetUInt64, &Reflection::AddUInt64,
                   scope.field->type() == FieldDescriptor::TYPE_FIXED64
                       ? require_value(parse_hex_number(get_string(value)))
                       : get_integer<std::uint64_t>(value));
      case FieldDescriptor::CPPTYPE_DOUBLE:
        require(value.is_number());
        return set(&Reflection::SetDouble, &Reflection::AddDouble, value.get<double>());
      case FieldDescriptor::CPPTYPE_BOOL:
        require(value.is_boolean());
        return set(&Reflection::SetBool, &Reflection::AddBool, value.get<bool>());
      case FieldDescriptor::CPPTYPE_ENUM: {
        const auto* enum_value = scope.field->enum_type()->FindValueByName(get_string(value));
        require(enum_value != nullptr);
        return set(&Reflection::SetEnum, &Reflection::AddEnum, enum_value);
      }
      case FieldDescriptor::CPPTYPE_STRING:
        return set(&Reflection::SetString, &Reflection::AddString,
                   scope.field->type() == FieldDescriptor::TYPE_BYTES ? require_value(decode_hex(get_string(value)))
                                                                      : get_string(value));
      default:
        throw_wrong_type();
    }
  }

  template <typename Integer>
  Integer get_integer(const Json& value) const {
    require(value.is_number_unsigned()
                ? std::in_range<Integer>(value.get<std::uint64_t>())
                : value.is_number_integer() && std::in_range<Integer>(value.get<std::int64_t>()));
    return value.get<Integer>();
  }

  std::string get_string(const Json& value) const {
    require(value.is_string());
    return value.get<std::string>();
  }

  template <typename Value>
  Value require_value(std::optional<Value> value) const {
    if (!value) throw_wrong_type();
    return std::move(*value);
  }

  // Checks that the next value has the right type, and is inside an array exactly if its field is repeated.
  void add_element(bool has_field_type) {
    const Scope& scope = get_scope();
    require(has_field_type && scope.field->is_repeated() == (scope.kind == ScopeKind::kArray));
    if (scope.field->is_repeated()) begin_element(*scope.message, *scope.field);
  }

  void begin_element(Message& message, const FieldDescriptor& field) {
    if (++element_count_ > kMaxJsonElementCount && unknown_fields_ == UnknownFields::kRefuse) {
      throw InvalidInputError("{}.{}: the lists of the request exceed max_element_count={}",
                              field.containing_type()->name(), field.name(), kMaxJsonElementCount);
    }
    if (kept_elements_ == KeptElements::kLast) message.GetReflection()->ClearField(&message, &field);
  }

  void require(bool condition) const {
    if (!condition) throw_wrong_type();
  }

  [[noreturn]] void throw_wrong_type() const {
    const FieldDescriptor* field = get_scope().field;
    throw InvalidInputError("{}.{}: expected a value of type {}{}", field->containing_type()->name(), field->name(),
                            field->is_repeated() ? "repeated " : "", field->type_name());
  }

  const Scope& get_scope() const {
    if (scopes_.empty()) throw InvalidInputError("{}: expected a JSON object", root_.GetDescriptor()->name());
    return scopes_.back();
  }

  bool open(const Scope& scope) {
    if (scopes_.size() == kMaxDepth) {
      throw InvalidInputError("{}: JSON nesting exceeds max_depth={}", root_.GetDescriptor()->name(), kMaxDepth);
    }
    scopes_.push_back(scope);
    return true;
  }

  bool close() {
    scopes_.pop_back();
    return true;
  }

  Message& root_;
  const UnknownFields unknown_fields_;
  const KeptElements kept_elements_;
  std::vector<Scope> scopes_;
  std::size_t element_count_ = 0;
  std::size_t token_size_ = 0;
};

// Reports each byte to the reader, because the parser has no limit on the size of a token.
struct CountingIterator {
  // NOLINTBEGIN(readability-identifier-naming): std::iterator_traits needs these names.
  using iterator_category = std::input_iterator_tag;
  using value_type = char;
  using difference_type = std::ptrdiff_t;
  using pointer = const char*;
  using reference = const char&;
  // NOLINTEND(readability-identifier-naming)

  const char& operator*() const { return *position; }
  CountingIterator& operator++() {
    reader->count_byte();
    ++position;
    return *this;
  }
  bool operator==(const CountingIterator&) const = default;

  const char* position;
  MessageReader* reader;
};

void read_message(std::string_view text, Message& message, UnknownFields unknown_fields, KeptElements kept_elements) {
  MessageReader reader(message, unknown_fields, kept_elements);
  Json::sax_parse(CountingIterator{text.begin(), &reader}, CountingIterator{text.end(), &reader}, &reader);
}

}  // namespace

void merge_json(std::string_view text, Message& message, UnknownFields unknown_fields) {
  if (unknown_fields == UnknownFields::kRefuse) {
    // A first pass finds any error in constant memory. Otherwise a refused request would allocate up to
    // kMaxJsonElementCount messages, about 125 MB, which the thread's malloc arena can retain.
    const std::unique_ptr<Message> scratch_message(message.New());
    read_message(text, *scratch_message, unknown_fields, KeptElements::kLast);
  }
  read_message(text, message, unknown_fields, KeptElements::kAll);
}

}  // namespace pipesort
