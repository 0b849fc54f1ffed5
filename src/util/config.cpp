#include "util/config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "util/error.h"
#include "util/units.h"

namespace pipesort {
namespace {

struct Document {
  std::filesystem::path path;
  toml::table root;
  std::set<const toml::node*> read_nodes;
};

std::string format_value(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

void reject_unread_keys(const Document& document, const toml::node& node, const std::string& key_path) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, child] : *table) {
      const std::string child_path = fmt::format("{}{}{}", key_path, key_path.empty() ? "" : ".", key.str());
      if (!document.read_nodes.contains(&child)) {
        throw InvalidInputError("{}:{}: unknown key {}", document.path.string(), key.source().begin.line, child_path);
      }
      reject_unread_keys(document, child, child_path);
    }
  }
}

}  // namespace

struct ConfigTable::State {
  std::shared_ptr<Document> document;
  // Null for a table that the file omits.
  const toml::table* table;
  // Such as "emulation". Empty for the root.
  std::string key_path;
  bool is_array_element = false;

  std::string qualify_key(std::string_view key) const {
    return key_path.empty() ? std::string(key) : fmt::format("{}.{}", key_path, key);
  }

  // Returns null if `key` is missing.
  const toml::node* read_node(std::string_view key) const {
    const toml::node* node = table != nullptr ? table->get(key) : nullptr;
    if (node != nullptr) document->read_nodes.insert(node);
    return node;
  }

  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const {
    const toml::node* node = read_node(key);
    if (node == nullptr) {
      const std::string line = is_array_element ? fmt::format(":{}", table->source().begin.line) : "";
      throw InvalidInputError("{}{}: {}: {}", document->path.string(), line, qualify_key(key), reason);
    }
    throw InvalidInputError("{}:{}: {}={}: {}", document->path.string(), node->source().begin.line, qualify_key(key),
                            format_value(*node), reason);
  }

  template <typename Value>
  Value get_default(std::string_view key, const std::optional<Value>& default_value) const {
    if (!default_value) reject_value(key, "required key is missing");
    return *default_value;
  }

  template <typename Value>
  Value get_scalar(std::string_view key, const std::optional<Value>& default_value, std::string_view type_name) const {
    const toml::node* node = read_node(key);
    if (node == nullptr) return get_default(key, default_value);
    if (!node->is<Value>()) reject_value(key, fmt::format("expected {}", type_name));
    return node->as<Value>()->get();
  }

  template <typename Value>
  Value get_quantity(std::string_view key, const std::optional<Value>& default_value,
                     Value (*parse)(std::string_view)) const {
    const toml::node* node = read_node(key);
    if (node == nullptr) return get_default(key, default_value);
    try {
      return parse(node->is_string() ? node->as_string()->get() : format_value(*node));
    } catch (const InvalidInputError& error) {
      reject_value(key, error.what());
    }
  }

  std::filesystem::path resolve_path(std::string_view key, const std::string& value) const {
    if (value.empty()) reject_value(key, "expected a path");
    return (std::filesystem::absolute(document->path).parent_path() / value).lexically_normal();
  }
};

ConfigTable ConfigTable::parse(const std::filesystem::path& path, std::string_view text) {
  // toml++ recurses for each part of a dotted key, without a limit.
  constexpr std::ptrdiff_t kMaxDotCount = 4096;
  if (const std::ptrdiff_t dot_count = std::ranges::count(text, '.'); dot_count > kMaxDotCount) {
    throw InvalidInputError("{}: the file has dot_count={}, expected at most {}", path.string(), dot_count,
                            kMaxDotCount);
  }
  try {
    auto document = std::make_shared<Document>(Document{.path = path, .root = toml::parse(text)});
    return ConfigTable(std::make_shared<State>(State{.document = document, .table = &document->root}));
  } catch (const toml::parse_error& error) {
    throw InvalidInputError("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

bool ConfigTable::contains(std::string_view key) const {
  return state_->table != nullptr && state_->table->contains(key);
}

std::string ConfigTable::get_string(std::string_view key, const std::optional<std::string>& default_value) const {
  return state_->get_scalar(key, default_value, "a string");
}

bool ConfigTable::get_bool(std::string_view key, std::optional<bool> default_value) const {
  return state_->get_scalar(key, default_value, "true or false");
}

std::int64_t ConfigTable::get_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum,
                                      std::optional<std::int64_t> default_value) const {
  const std::int64_t value = state_->get_scalar(key, default_value, "an integer");
  if (contains(key) && (value < minimum || value > maximum)) {
    reject_value(key, fmt::format("expected a value in [{}, {}]", minimum, maximum));
  }
  return value;
}

std::uint64_t ConfigTable::get_size(std::string_view key, std::optional<std::uint64_t> default_value) const {
  return state_->get_quantity(key, default_value, parse_size);
}

double ConfigTable::get_rate(std::string_view key, std::optional<double> default_value) const {
  return state_->get_quantity(key, default_value, parse_rate);
}

Seconds ConfigTable::get_duration(std::string_view key, std::optional<Seconds> default_value) const {
  return state_->get_quantity(key, default_value, parse_duration);
}

std::filesystem::path ConfigTable::get_path(std::string_view key) const {
  return state_->resolve_path(key, get_string(key));
}

std::vector<std::string> ConfigTable::get_strings(std::string_view key) const {
  const toml::node* node = state_->read_node(key);
  if (node == nullptr) return {};
  const toml::array* array = node->as_array();
  if (array == nullptr || (!array->empty() && !array->is_homogeneous(toml::node_type::string))) {
    reject_value(key, "expected an array of strings");
  }
  std::vector<std::string> values;
  for (const toml::node& element : *array) values.push_back(element.as_string()->get());
  return values;
}

std::vector<std::filesystem::path> ConfigTable::get_paths(std::string_view key) const {
  std::vector<std::filesystem::path> paths;
  for (const std::string& value : get_strings(key)) paths.push_back(state_->resolve_path(key, value));
  return paths;
}

ConfigTable ConfigTable::get_table(std::string_view key) const {
  const toml::node* node = state_->read_node(key);
  if (node != nullptr && !node->is_table()) reject_value(key, "expected a table");
  const toml::table* table = node != nullptr ? node->as_table() : nullptr;
  return ConfigTable(std::make_shared<State>(State{state_->document, table, state_->qualify_key(key)}));
}

std::vector<ConfigTable> ConfigTable::get_tables(std::string_view key) const {
  const toml::node* node = state_->read_node(key);
  if (node == nullptr) return {};
  if (!node->is_array_of_tables()) {
    throw InvalidInputError("{}:{}: expected tables that begin with [[{}]]", state_->document->path.string(),
                            node->source().begin.line, state_->qualify_key(key));
  }
  std::vector<ConfigTable> tables;
  for (const toml::node& element : *node->as_array()) {
    tables.push_back(ConfigTable(std::make_shared<State>(
        State{state_->document, element.as_table(), state_->qualify_key(key), /*is_array_element=*/true})));
  }
  return tables;
}

void ConfigTable::reject_value(std::string_view key, std::string_view reason) const {
  state_->reject_value(key, reason);
}

void ConfigTable::reject_unknown_keys() const {
  if (state_->table != nullptr) reject_unread_keys(*state_->document, *state_->table, state_->key_path);
}

std::string quote_toml(std::string_view text) { return format_value(toml::value<std::string>(text)); }

}  // namespace pipesort
