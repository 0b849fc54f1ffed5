#include "cli/filter_options.h"

#include <iostream>

#include "cli/argument_parsers.h"
#include "cli/schema_options.h"
#include "record/schema/text_encoding.h"
#include "util/error.h"

namespace pipesort::cli {
namespace {

constexpr std::size_t kMaxKeysFileBytes = kGiB;

void add_field_names(std::string_view list, google::protobuf::RepeatedPtrField<std::string>& names) {
  for (std::size_t offset = 0; offset <= list.size();) {
    std::string_view name = list.substr(offset, list.find(',', offset) - offset);
    offset += name.size() + 1;
    name.remove_prefix(std::min(name.find_first_not_of(' '), name.size()));
    names.Add(parse_utf8_string(std::string(name.substr(0, name.find_last_not_of(' ') + 1))));
  }
}

}  // namespace

void add_selection_options(Command command, pb::RecordFilter& filter) {
  command.add_option("--where", "CONDITION",
                     "Keep only the records that match, in SQL: \"amount > 0 AND card LIKE '4%'\"",
                     [&filter](const std::string& text) {
                       if (!record::TextEncoding::get("utf-8").is_valid(text))
                         throw InvalidInputError("the condition is not valid UTF-8; write bytes as X'00FF'");
                       filter.set_condition(text);
                     });
  command
      .add_option("--fields", "FIELD,...", "Keep only these fields, in this order",
                  [&filter](const std::string& list) { add_field_names(list, *filter.mutable_fields()); })
      .allow_repeats();
}

void add_filter_options(Command command, pb::RecordFilter& filter) {
  add_selection_options(command, filter);
  command.add_option("--omit-keys-from", "KEYS",
                     "Drop the records of the keys in this file: one on each line, with tabs between fields",
                     [&filter](const std::string& path) {
                       filter.set_omitted_keys(read_keys_file(path));
                       // A failed export leaves such a file, but so does a day without requests.
                       if (filter.omitted_keys().empty())
                         std::cerr << "pipesort: warning: --omit-keys-from: the file is empty\n";
                     });
}

void add_sort_filter_options(Command command, pb::RecordFilter& filter) {
  add_filter_options(command, filter);
  command.add_flag("--hex", "The file of --omit-keys-from has the fields' bytes in hex",
                   [&filter] { filter.set_has_hex_keys(true); });
  command
      .add_option("--sum", "FIELD", "Write one record for each key, with the exact sum of this field; repeatable",
                  [&filter](const std::string& list) { add_field_names(list, *filter.mutable_sum_fields()); })
      .allow_repeats();
  command.add_flag("--count", "Write one record for each key, with the number of its records",
                   [&filter] { filter.set_counts_records(true); });
}

std::string read_keys_file(const std::string& path) { return read_option_file(path, kMaxKeysFileBytes); }

void warn_of_unmatched_keys(std::string_view option, const record::UnmatchedKeys& keys) {
  if (keys.unmatched_count == 0) return;
  std::cerr << fmt::format("pipesort: warning: {}: no record matches {} of {} keys, the first in line {}\n", option,
                           keys.unmatched_count, keys.key_count, keys.first_line_number);
}

}  // namespace pipesort::cli
