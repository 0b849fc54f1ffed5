#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "util/buffer.h"

namespace pipesort::record {

struct GeneratorOptions {
  // One of get_distribution_names().
  std::string distribution = "uniform";
  std::size_t record_size = 100;
  // Of the whole dataset. Ordered distributions scale their keys to it.
  std::uint64_t record_count = 0;
  // For the gensort distributions it is the number of the first record, as in `gensort -b`.
  std::uint64_t seed = 0;
};

std::vector<std::string> get_distribution_names();

// Produces test records. Each record is a pure function of the options and its index. Distributions shape the first 10
// bytes (the default key), or the whole record if it is shorter. Immutable and thread-safe.
class RecordGenerator {
 public:
  // Throws InvalidInputError for an unknown distribution, a record size or count out of range, or a gensort
  // distribution with a record size other than 100.
  explicit RecordGenerator(const GeneratorOptions& options);

  // Fills `output`, whose size must be a multiple of the record size, with the records from `first_index` on.
  void generate(std::uint64_t first_index, MutableBytes output) const { fill_(first_index, output); }

 private:
  std::function<void(std::uint64_t, MutableBytes)> fill_;
};

// Returns all records of a dataset that fits in memory.
std::vector<std::byte> generate_records(const GeneratorOptions& options);

}  // namespace pipesort::record
