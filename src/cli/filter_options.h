#pragma once

#include "cli/command.h"
#include "proto/record_filter.pb.h"
#include "record/query/key_line_checks.h"

namespace pipesort::cli {

// Adds --where and --fields. `filter` must outlive the parser.
void add_selection_options(Command command, pb::RecordFilter& filter);

// Adds those and --omit-keys-from.
void add_filter_options(Command command, pb::RecordFilter& filter);

// Also adds --hex, --sum and --count.
void add_sort_filter_options(Command command, pb::RecordFilter& filter);

// Returns the contents of the file of --keys-from or --omit-keys-from. Throws InvalidInputError.
std::string read_keys_file(const std::string& path);

// Prints a warning on stderr if any key of the file of `option` has matched no record.
void warn_of_unmatched_keys(std::string_view option, const record::UnmatchedKeys& keys);

}  // namespace pipesort::cli
