#pragma once

#include "record/record_random.h"

namespace pipesort::record {

// Fills `record` with 100-byte rows that resemble card transactions; the last row is truncated to fit. Transposed by
// byte, they compress about 2:1 with LZ4. docs/test-data.md lists the fields.
void write_payment_record(MutableBytes record, RecordRandom& random);

}  // namespace pipesort::record
