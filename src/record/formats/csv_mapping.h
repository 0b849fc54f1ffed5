#pragma once

#include <memory>

#include "proto/schema.pb.h"
#include "record/formats/csv_source.h"

namespace pipesort::record {

// Returns the mapping in which each field of `schema` that is not an overlay has the column of its name. Other named
// columns are ignored. Bytes outside the fields are blanks.
std::shared_ptr<const CsvMapping> create_csv_mapping(const pb::Schema& schema);

// Returns `value`, or if it may have a decimal comma, a copy in `buffer` with a point instead. That needs another
// `separator` than the comma.
std::string_view convert_decimal_comma(std::string_view value, char separator, std::string& buffer);

// Returns whether the comma or point of the number `value` could also separate thousands, as in 1,234. Only files with
// semicolons have points between thousands.
bool may_separate_thousands(std::string_view value, char separator);

}  // namespace pipesort::record
