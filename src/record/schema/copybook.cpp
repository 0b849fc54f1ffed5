#include "record/schema/copybook.h"

#include <algorithm>
#include <functional>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "record/schema/copybook_entries.h"
#include "record/schema/copybook_picture.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

struct CobolItem {
  CopybookEntry entry;
  std::vector<CobolItem> children;
  // Of the first occurrence, without a name.
  pb::SchemaField field;
  // Of the item or any descendant.
  bool has_name = false;
  std::uint32_t alignment = 1;

  std::uint64_t get_end() const {
    return field.offset() + std::uint64_t{field.length()} * entry.occurrence_count.value_or(1);
  }
};

bool is_printable(const pb::SchemaField& field) {
  return field.type() == pb::SchemaField::text || field.type() == pb::SchemaField::zoned ||
         field.type() == pb::SchemaField::zoned_leading || field.type() == pb::SchemaField::decimal;
}

class CopybookLayout {
 public:
  CopybookLayout(const std::string& path, bool is_mainframe) : path_(path), is_mainframe_(is_mainframe) {}

  pb::Schema lay_out(std::span<const CopybookEntry> entries) {
    CobolItem root{.entry = {.line_number = 1}};
    add_children(root, entries);
    lay_out_children(root, /*is_in_table=*/false);
    schema_.set_record_size(root.field.length());
    std::vector<std::string_view> group_names;
    for (const CobolItem& child : root.children) add_fields(child, 0, "", /*is_overlay=*/false, group_names);
    qualify_duplicates();
    for (int index = 0; index < schema_.fields_size(); ++index) {
      add_line_to_error(*origins_[index].item,
                        [&] { validate_schema_field(schema_.fields(index), schema_.record_size()); });
    }
    return std::move(schema_);
  }

 private:
  struct FieldOrigin {
    const CobolItem* item;
    // The groups that may still qualify the name, the innermost last.
    std::vector<std::string_view> group_names;
  };

  [[noreturn]] void refuse(const CobolItem& item, std::string_view message) const {
    throw InvalidInputError("{}:{}: {}", path_, item.entry.line_number, message);
  }

  void add_line_to_error(const CobolItem& item, const std::function<void()>& function) const {
    try {
      function();
    } catch (const InvalidInputError& error) {
      refuse(item, error.what());
    }
  }

  // Levels ascend along the recursion, so its depth is at most 49.
  static void add_children(CobolItem& group, std::span<const CopybookEntry>& entries) {
    while (!entries.empty() && entries.front().level > group.entry.level) {
      CobolItem& child = group.children.emplace_back(CobolItem{entries.front()});
      entries = entries.subspan(1);
      if (!child.entry.usage) child.entry.usage = group.entry.usage;
      if (!child.entry.sign) child.entry.sign = group.entry.sign;
      child.entry.is_synchronized |= group.entry.is_synchronized;
      add_children(child, entries);
      child.has_name |= !child.entry.name.empty();
      group.has_name |= child.has_name;
    }
  }

  void lay_out_item(CobolItem& item, std::uint32_t offset, bool is_in_table) {
    const std::uint32_t count = item.entry.occurrence_count.value_or(1);
    if (count == 0) refuse(item, "OCCURS 0 describes no bytes");
    if (item.children.empty()) {
      add_line_to_error(item, [&] { item.field = describe_elementary_item(item.entry, is_mainframe_); });
      item.field.set_offset(align_item(item, offset, is_in_table));
    } else {
      if (!item.entry.picture.empty()) refuse(item, "the entry has both a PICTURE and subordinate entries");
      item.field.set_offset(offset);
      lay_out_children(item, is_in_table || count > 1);
    }
    if (count > 1 && item.field.length() % item.alignment != 0) refuse_slack_bytes(item);
    if (item.get_end() > kMaxRecordSize)
      refuse(item, fmt::format("the record exceeds the largest record_size={}", kMaxRecordSize));
  }

  // Returns the offset after the slack bytes of SYNCHRONIZED.
  std::uint32_t align_item(CobolItem& item, std::uint32_t offset, bool is_in_table) const {
    const CobolUsage usage = item.entry.usage.value_or(CobolUsage::kDisplay);
    const bool is_integer = usage == CobolUsage::kBinary || usage == CobolUsage::kNativeBinary;
    if (!item.entry.is_synchronized || !(is_integer || usage == CobolUsage::kFloat || usage == CobolUsage::kDouble))
      return offset;
    item.alignment = item.field.length();
    const std::uint64_t aligned_offset = round_up(offset, item.alignment);
    // Some compilers align integers of 8 bytes to 4.
    if (aligned_offset != offset && (is_in_table || (is_integer && aligned_offset - offset >= 4)))
      refuse_slack_bytes(item);
    return aligned_offset;
  }

  [[noreturn]] void refuse_slack_bytes(const CobolItem& item) const {
    refuse(item, "compilers differ in the slack bytes of SYNCHRONIZED here; replace that clause with FILLER entries");
  }

  // Siblings that share their storage form a union. Further entries of level 1 redefine the first.
  void lay_out_children(CobolItem& group, bool is_in_table) {
    std::uint64_t end = group.field.offset();
    for (std::span<CobolItem> rest = group.children; !rest.empty();) {
      const auto union_end = std::ranges::find_if(rest.subspan(1), [](const CobolItem& item) {
        return item.entry.redefined_name.empty() && item.entry.level != 1;
      });
      const std::span<CobolItem> alternatives(rest.begin(), union_end);
      end = lay_out_union(alternatives, end, is_in_table);
      rest = rest.subspan(alternatives.size());
    }
    group.field.set_length(end - group.field.offset());
    const bool is_text = std::ranges::all_of(group.children, is_printable, &CobolItem::field);
    group.field.set_type(is_text ? pb::SchemaField::text : pb::SchemaField::bytes);
    for (const CobolItem& child : group.children) group.alignment = std::max(group.alignment, child.alignment);
  }

  // Returns the end of the largest alternative. The first one with a name has the default columns.
  std::uint64_t lay_out_union(std::span<CobolItem> alternatives, std::uint64_t offset, bool is_in_table) {
    std::uint64_t end = offset;
    std::unordered_set<std::string> names;
    bool has_columns = false;
    for (CobolItem& item : alternatives) {
      const std::string& target = item.entry.redefined_name;
      if (!target.empty() && item.entry.level != 1 && !names.contains(normalize_field_name(target)))
        refuse(item, "REDEFINES does not name the preceding entry of the same level");
      names.insert(normalize_field_name(item.entry.name.empty() ? "FILLER" : item.entry.name));
      lay_out_item(item, offset, is_in_table);
      offset = alternatives.front().field.offset();
      end = std::max(end, item.get_end());
      item.field.set_overlay(has_columns);
      has_columns |= item.has_name;
    }
    if (std::ranges::all_of(alternatives, is_printable, &CobolItem::field)) return end;
    for (CobolItem& item : alternatives) {
      if (item.field.type() == pb::SchemaField::text) item.field.set_type(pb::SchemaField::bytes);
    }
    return end;
  }

  // `shift` is the distance from the first occurrence of the enclosing tables, and `subscripts` names this one.
  void add_fields(const CobolItem& item, std::uint32_t shift, const std::string& subscripts, bool is_overlay,
                  std::vector<std::string_view>& group_names) {
    if (!item.has_name) return;
    is_overlay |= item.field.overlay();
    for (std::uint32_t index = 0; index < item.entry.occurrence_count.value_or(1); ++index) {
      const std::string suffix = item.entry.occurrence_count ? fmt::format("{}-{}", subscripts, index + 1) : subscripts;
      const std::uint32_t item_shift = shift + index * item.field.length();
      if (!item.entry.name.empty()) {
        if (schema_.fields_size() == kMaxSchemaFieldCount)
          refuse(item, fmt::format("the record exceeds max_field_count={}", kMaxSchemaFieldCount));
        pb::SchemaField& field = *schema_.add_fields() = item.field;
        field.set_name(item.entry.name.substr(0, kMaxFieldNameSize + 1) + suffix);
        field.set_offset(item.field.offset() + item_shift);
        field.set_overlay(is_overlay || std::ranges::any_of(item.children, &CobolItem::has_name));
        origins_.push_back({&item, group_names});
        group_names.push_back(std::string_view(item.entry.name).substr(0, kMaxFieldNameSize + 1));
      }
      for (const CobolItem& child : item.children) add_fields(child, item_shift, suffix, is_overlay, group_names);
      if (!item.entry.name.empty()) group_names.pop_back();
    }
  }

  // Equal names get the name of their innermost group that tells them apart, and if there is none, a number.
  void qualify_duplicates() {
    std::unordered_map<std::string, std::vector<int>> indexes_by_name;
    for (int index = 0; index < schema_.fields_size(); ++index)
      indexes_by_name[normalize_field_name(schema_.fields(index).name())].push_back(index);
    std::unordered_set<std::string> names;
    std::map<int, std::string> new_names;
    for (const auto& [name, indexes] : indexes_by_name) {
      if (indexes.size() == 1) names.insert(name);
      if (indexes.size() > 1) add_qualified_names(indexes, /*depth=*/1, "", new_names);
    }
    std::unordered_map<std::string, int> numbers;
    for (const auto& [index, name] : new_names) {
      pb::SchemaField& field = *schema_.mutable_fields(index);
      field.set_name(name);
      while (!names.insert(normalize_field_name(field.name())).second)
        field.set_name(fmt::format("{}-{}", name, ++numbers[normalize_field_name(name)] + 1));
    }
  }

  // `depth` counts the groups from the innermost one.
  void add_qualified_names(const std::vector<int>& indexes, std::size_t depth, const std::string& prefix,
                           std::map<int, std::string>& new_names) const {
    std::map<std::string_view, std::vector<int>> indexes_by_group;
    for (const int index : indexes) {
      const std::vector<std::string_view>& groups = origins_[index].group_names;
      indexes_by_group[depth <= groups.size() ? groups[groups.size() - depth] : ""].push_back(index);
    }
    for (const auto& [group, members] : indexes_by_group) {
      const bool is_distinctive = indexes_by_group.size() > 1 && !group.empty();
      const std::string new_prefix = is_distinctive ? fmt::format("{}-{}", group, prefix) : prefix;
      if (members.size() > 1 && !group.empty()) {
        add_qualified_names(members, depth + 1, new_prefix, new_names);
      } else {
        for (const int index : members) new_names[index] = new_prefix + schema_.fields(index).name();
      }
    }
  }

  const std::string& path_;
  const bool is_mainframe_;
  pb::Schema schema_;
  // For each field of schema_.
  std::vector<FieldOrigin> origins_;
};

}  // namespace

pb::Schema parse_copybook(const std::string& path, std::string_view text, const TextEncoding& encoding) {
  const std::vector<CopybookEntry> entries = parse_copybook_entries(path, text);
  if (entries.empty()) throw InvalidInputError("{}: the file has neither TOML's [[fields]] nor COBOL entries", path);
  return CopybookLayout(path, encoding.is_ebcdic()).lay_out(entries);
}

}  // namespace pipesort::record
