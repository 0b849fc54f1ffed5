#pragma once

#include <cstdint>

#include "record/tally.h"

namespace pipesort::record {

// What a filter has passed on to a sort. It does not depend on how the input is divided into batches.
struct KeptTally {
  // Of the kept records, with only their kept fields. The output must have this tally. With sums, it has their count,
  // and the sums that Combiner::add_records() returns.
  Tally projected;
  // How often a record has had another spelling of an omitted key.
  std::uint64_t watched_record_count = 0;

  KeptTally& operator+=(const KeptTally& other) {
    projected += other.projected;
    watched_record_count += other.watched_record_count;
    return *this;
  }

  pb::KeptTally to_message() const {
    pb::KeptTally message;
    *message.mutable_projected() = projected.to_message();
    message.set_watched_record_count(watched_record_count);
    return message;
  }

  static KeptTally from_message(const pb::KeptTally& message) {
    return {Tally::from_message(message.projected()), message.watched_record_count()};
  }
};

}  // namespace pipesort::record
