#pragma once

#include "record/record_random.h"

namespace pipesort::record {

// Fills `record` with 100-byte rows that resemble card transactions; the last row is truncated to fit. Transposed by
// byte, they compress about 2:1. docs/test-data.md lists the fields.
void write_payment_record(MutableBytes record, RecordRandom& random);

// Which transactions have random bytes in place of their last fields. kSome are those of a quarter of the keys, and
// those of a quarter of the day.
enum class Encryption : std::uint8_t { kNone, kAll, kSome };

struct TransactionOptions {
  // Of the whole day.
  std::uint64_t record_count = 0;
  Encryption encryption = Encryption::kNone;
};

// The same for record `index` of a day of transactions, whose cards and merchants recur, and whose fields are mostly
// text.
void write_transaction_record(MutableBytes record, const TransactionOptions& options, std::uint64_t index,
                              RecordRandom& random);

}  // namespace pipesort::record
