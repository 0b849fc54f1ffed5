#pragma once

#include "proto/schema.pb.h"
#include "record/query/condition_parser.h"

namespace pipesort::record {

// Rewrites a condition so that it treats absent fields as SQL treats NULL: neither a comparison with one nor its
// negation keeps a record. Such a field is not valid. The fields of `syntax` must exist.
ConditionSyntax add_presence_guards(const pb::Schema& schema, ConditionSyntax syntax);

}  // namespace pipesort::record
