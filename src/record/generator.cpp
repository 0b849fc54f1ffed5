#include "record/generator.h"

#include <algorithm>
#include <cmath>

#include "record/gensort.h"
#include "record/payment_record.h"
#include "record/sort_key.h"
#include "util/error.h"
#include "util/hex.h"

namespace pipesort::record {
namespace {

using Fill = std::function<void(std::uint64_t first_index, MutableBytes output)>;

constexpr std::size_t kKeySize = 10;
// Keys are the leading bytes of a Uint128.
constexpr Uint128 kMaxKey = ~Uint128{0};

// Returns a Fill that calls write_record(record, index, random) for each record.
template <typename WriteRecord>
Fill make_record_fill(const GeneratorOptions& options, WriteRecord write_record) {
  return
      [record_size = options.record_size, seed = options.seed, write_record](std::uint64_t index, MutableBytes output) {
        for (std::size_t offset = 0; offset < output.size(); offset += record_size, ++index) {
          RecordRandom random(seed, index);
          write_record(output.subspan(offset, record_size), index, random);
        }
      };
}

// Returns a Fill of random records whose keys are make_key(index, random).
template <typename MakeKey>
Fill make_key_fill(const GeneratorOptions& options, MakeKey make_key) {
  return make_record_fill(options, [make_key](MutableBytes record, std::uint64_t index, RecordRandom& random) {
    random.fill(record);
    const Uint128 key = make_key(index, random);
    // A constant size makes the common case two stores.
    if (record.size() >= kKeySize) return store_leading_bytes(record.first<kKeySize>(), key);
    store_leading_bytes(record, key);
  });
}

Uint128 draw_key(RecordRandom& random) {
  const Uint128 high = random.draw_word();
  return high << 64 | random.draw_word();
}

// Returns key number `key_index` of a random set that depends only on `seed`.
Uint128 get_fixed_key(std::uint64_t seed, std::uint64_t key_index) {
  RecordRandom random(~seed, key_index);
  return draw_key(random);
}

// Returns `bit_count` leading bits of `prefix`, followed by random bits.
Uint128 draw_key_with_prefix(Uint128 prefix, int bit_count, RecordRandom& random) {
  return (prefix & ~(kMaxKey >> bit_count)) | draw_key(random) >> bit_count;
}

// Returns the number of records in about `bytes`, but few enough that the dataset has 16 such blocks.
std::uint64_t choose_block_record_count(const GeneratorOptions& options, std::size_t bytes) {
  return std::max<std::uint64_t>(1, std::min(bytes / options.record_size, options.record_count / 16));
}

// Each run of `run_length` records spans the key space in ascending order, or in descending order if `key_mask` is
// kMaxKey.
Fill make_ordered_fill(const GeneratorOptions& options, std::uint64_t run_length, Uint128 key_mask) {
  run_length = std::max<std::uint64_t>(1, run_length);
  const std::uint64_t step = ~std::uint64_t{0} / run_length;
  return make_key_fill(options, [=](std::uint64_t index, RecordRandom& random) {
    const Uint128 high = index % run_length * step + random.draw_below(step);
    return (high << 64 | random.draw_word()) ^ key_mask;
  });
}

Fill make_constant_fill(const GeneratorOptions& options, Uint128 key) {
  return make_key_fill(options, [key](std::uint64_t, RecordRandom&) { return key; });
}

Fill make_uniform_fill(const GeneratorOptions& options) {
  return make_record_fill(options,
                          [](MutableBytes record, std::uint64_t, RecordRandom& random) { random.fill(record); });
}

Fill make_payments_fill(const GeneratorOptions& options) {
  return make_record_fill(
      options, [](MutableBytes record, std::uint64_t, RecordRandom& random) { write_payment_record(record, random); });
}

template <Encryption kEncryption>
Fill make_transactions_fill(const GeneratorOptions& options) {
  return make_record_fill(
      options, [record_count = options.record_count](MutableBytes record, std::uint64_t index, RecordRandom& random) {
        write_transaction_record(record, {record_count, kEncryption}, index, random);
      });
}

// One signed amount of up to 11 digits, as the keys 0:6:packed, 6:11:zoned and 17:13:decimal.
Fill make_amounts_fill(const GeneratorOptions& options) {
  return make_record_fill(options, [](MutableBytes record, std::uint64_t, RecordRandom& random) {
    random.fill(record);
    const std::uint64_t cents = random.draw_below(100'000'000'000 >> random.draw_below(12));
    const bool is_negative = random.draw_below(4) == 0;
    std::string digits = fmt::format("{:011}", cents);
    const std::string packed = decode_hex(digits + (is_negative ? 'd' : 'c')).value_or("");
    digits.back() = (is_negative ? "}JKLMNOPQR" : "{ABCDEFGHI")[cents % 10];
    const std::string decimal = fmt::format("{}{}.{:02}", is_negative ? "-" : "", cents / 100, cents % 100);
    fmt::format_to_n(reinterpret_cast<char*>(record.data()), record.size(), "{}{}{:>13}", packed, digits, decimal);
  });
}

Fill make_heavy_keys_fill(const GeneratorOptions& options) {
  return make_key_fill(options, [seed = options.seed](std::uint64_t, RecordRandom& random) {
    const std::uint64_t percentile = random.draw_below(100);
    return percentile < 30 ? get_fixed_key(seed, percentile % 5) : draw_key(random);
  });
}

// A log-uniform rank in [1, 2^20) has a probability close to 1 / rank.
Fill make_zipf_fill(const GeneratorOptions& options) {
  return make_key_fill(options, [seed = options.seed](std::uint64_t, RecordRandom& random) {
    const double fraction = static_cast<double>(random.draw_word() >> 11) * 0x1p-53;
    return get_fixed_key(seed, static_cast<std::uint64_t>(std::exp2(20 * fraction)));
  });
}

Fill make_few_keys_fill(const GeneratorOptions& options) {
  return make_key_fill(options, [seed = options.seed](std::uint64_t, RecordRandom& random) {
    return get_fixed_key(seed, random.draw_below(16));
  });
}

Fill make_shared_prefix_fill(const GeneratorOptions& options) {
  return make_key_fill(options, [prefix = get_fixed_key(options.seed, 0)](std::uint64_t, RecordRandom& random) {
    return draw_key_with_prefix(prefix, 64, random);
  });
}

Fill make_long_shared_prefix_fill(const GeneratorOptions& options) {
  return make_record_fill(options, [seed = options.seed](MutableBytes record, std::uint64_t, RecordRandom& random) {
    RecordRandom(~seed, 0).fill(record.first(record.size() / 2));
    random.fill(record.subspan(record.size() / 2));
  });
}

Fill make_clustered_fill(const GeneratorOptions& options) {
  const std::uint64_t block_length = choose_block_record_count(options, 1'000'000);
  return make_key_fill(options, [seed = options.seed, block_length](std::uint64_t index, RecordRandom& random) {
    return draw_key_with_prefix(get_fixed_key(seed, index / block_length), 24, random);
  });
}

// The periods are powers of two, so they alias with samplers that use a fixed stride.
Fill make_periodic_fill(const GeneratorOptions& options) {
  return make_key_fill(options, [record_size = options.record_size](std::uint64_t index, RecordRandom& random) {
    const Uint128 prefix = (index * record_size / (256 * kKiB) % 16) << 4 | index % 16;
    return draw_key_with_prefix(prefix << 120, 8, random);
  });
}

template <void kGenerate(Uint128, MutableBytes)>
Fill make_gensort_fill(const GeneratorOptions& options) {
  if (options.record_size != kGensortRecordSize) {
    throw InvalidInputError("distribution={} requires record_size={}, not record_size={}", options.distribution,
                            kGensortRecordSize, options.record_size);
  }
  return [seed = options.seed](std::uint64_t index, MutableBytes output) { kGenerate(Uint128{seed} + index, output); };
}

struct Distribution {
  std::string_view name;
  Fill (*make_fill)(const GeneratorOptions&);
};

constexpr Distribution kDistributions[] = {
    {"uniform", make_uniform_fill},
    {"gensort", make_gensort_fill<generate_gensort_binary>},
    {"gensort-ascii", make_gensort_fill<generate_gensort_ascii>},
    {"gensort-skewed", make_gensort_fill<generate_gensort_skewed>},
    {"heavy-keys", make_heavy_keys_fill},
    {"zipf", make_zipf_fill},
    {"all-equal", [](const auto& options) { return make_constant_fill(options, get_fixed_key(options.seed, 0)); }},
    {"sorted", [](const auto& options) { return make_ordered_fill(options, options.record_count, 0); }},
    {"reversed", [](const auto& options) { return make_ordered_fill(options, options.record_count, kMaxKey); }},
    {"payments", make_payments_fill},
    {"transactions", make_transactions_fill<Encryption::kNone>},
    {"transactions-encrypted", make_transactions_fill<Encryption::kAll>},
    {"transactions-mixed", make_transactions_fill<Encryption::kSome>},
    {"amounts", make_amounts_fill},
    {"shared-prefix", make_shared_prefix_fill},
    {"long-shared-prefix", make_long_shared_prefix_fill},
    {"all-zero", [](const auto& options) { return make_constant_fill(options, 0); }},
    {"all-ones", [](const auto& options) { return make_constant_fill(options, kMaxKey); }},
    {"few-keys", make_few_keys_fill},
    {"clustered", make_clustered_fill},
    {"sorted-runs",
     [](const auto& options) { return make_ordered_fill(options, choose_block_record_count(options, 8 * kMiB), 0); }},
    {"periodic", make_periodic_fill},
};

}  // namespace

std::vector<std::string> get_distribution_names() {
  std::vector<std::string> names;
  for (const Distribution& distribution : kDistributions) names.emplace_back(distribution.name);
  return names;
}

RecordGenerator::RecordGenerator(const GeneratorOptions& options) {
  validate_record_size(options.record_size);
  if (options.record_count > kMaxRecordCount) {
    throw InvalidInputError("record_count={} exceeds the limit of {}", options.record_count, kMaxRecordCount);
  }
  const auto* distribution = std::ranges::find(kDistributions, options.distribution, &Distribution::name);
  if (distribution == std::end(kDistributions)) {
    throw InvalidInputError("distribution={} is not one of {}", options.distribution,
                            fmt::join(get_distribution_names(), ", "));
  }
  fill_ = distribution->make_fill(options);
}

std::vector<std::byte> generate_records(const GeneratorOptions& options) {
  const RecordGenerator generator(options);
  std::vector<std::byte> records(options.record_count * options.record_size);
  generator.generate(0, records);
  return records;
}

}  // namespace pipesort::record
