#include "parquet_helper/chunk_writer.h"

#include <parquet/column_page.h>
#include <parquet/statistics.h>

#include <bit>
#include <optional>

#include "parquet_helper/heap_pool.h"
#include "parquet_helper/value_encoding.h"

namespace pipesort::parquet_helper {
namespace {

// Readers skip whole pages by their statistics.
constexpr std::int64_t kMaxPageRowCount = 20'000;

// All columns of the process's file have the same codec.
std::shared_ptr<arrow::Buffer> compress_page(std::string_view page, const parquet::WriterProperties& properties) {
  const parquet::ColumnProperties& defaults = properties.default_column_properties();
  thread_local const std::unique_ptr<arrow::util::Codec> codec =
      parquet::GetCodec(defaults.compression(), *defaults.codec_options());
  thread_local std::vector<std::uint8_t> output;
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(page.data());
  output.resize(std::max<std::size_t>(output.size(), codec->MaxCompressedLen(std::ssize(page), bytes)));
  PARQUET_ASSIGN_OR_THROW(const std::int64_t size,
                          codec->Compress(std::ssize(page), bytes, std::ssize(output), output.data()));
  return arrow::Buffer::FromString(std::string(reinterpret_cast<const char*>(output.data()), size));
}

// Returns the smallest and the largest value of `list`, which must have one, in the order of unsigned bytes.
std::pair<std::string_view, std::string_view> find_bounds(const ColumnHeader& column, const ValueList& list) {
  std::string_view min_value;
  std::string_view max_value;
  std::uint64_t min_prefix = UINT64_MAX;
  std::uint64_t max_prefix = 0;
  visit_values(column, list, [&](std::string_view value) {
    const std::uint64_t prefix = __builtin_bswap64(load_prefix(value));
    if (prefix <= min_prefix && (prefix < min_prefix || min_value.data() == nullptr || value < min_value))
      std::tie(min_prefix, min_value) = std::pair(prefix, value);
    if (prefix >= max_prefix && (prefix > max_prefix || value >= max_value))
      std::tie(max_prefix, max_value) = std::pair(prefix, value);
  });
  return {min_value, max_value};
}

template <typename Type>
class TypedChunkWriter final : public ChunkWriter {
 public:
  TypedChunkWriter(const ColumnHeader& column, const parquet::ColumnDescriptor& descriptor,
                   const parquet::WriterProperties& properties, bool uses_dictionary)
      : column_(column), descriptor_(descriptor), properties_(properties) {
    if (descriptor.sort_order() != parquet::SortOrder::UNKNOWN) {
      page_statistics_ = parquet::MakeStatistics<Type>(&descriptor, &get_heap_pool());
      chunk_statistics_ = parquet::MakeStatistics<Type>(&descriptor, &get_heap_pool());
    }
    if (uses_dictionary && !kIsBoolean) dictionary_.emplace(column, properties.dictionary_pagesize_limit());
  }

  void add_rows(const ColumnView& view) override {
    ValueList list{view.values, view.characters};
    std::span<const std::int16_t> levels = view.levels;
    std::size_t row_count = view.row_count;
    if (dictionary_) {
      ValueBuffer new_values;
      const ValueList rest = dictionary_->encode_values(list, indexes_, new_values);
      update_bounds(new_values.get_list());
      const std::size_t value_count = (list.values.size() - rest.values.size()) / column_.value_size;
      const std::size_t encoded_row_count = rest.values.empty() ? row_count : count_rows(levels, value_count);
      add_levels(levels, encoded_row_count, value_count);
      index_count_ += value_count;
      if (!rest.values.empty()) finish_dictionary();
      row_count -= encoded_row_count;
      list = rest;
    }
    if (!dictionary_) {
      append_plain(column_, list, plain_values_);
      update_bounds(list);
      add_levels(levels, row_count, list.values.size() / column_.value_size);
    }
    const std::size_t size = plain_values_.size() + sizeof(std::uint16_t) * (indexes_.size() + levels_.size());
    if (page_row_count_ >= kMaxPageRowCount || std::cmp_greater_equal(size, properties_.data_pagesize())) finish_page();
  }

  void finish_page() override {
    if (page_row_count_ == 0) return;
    parquet::EncodedStatistics statistics;
    if (page_statistics_) {
      page_statistics_->IncrementNumValues(page_value_count_ - page_statistics_->num_values());
      page_statistics_->IncrementNullCount(page_row_count_ - page_value_count_);
      statistics = encode_statistics(*page_statistics_);
      chunk_statistics_->Merge(*page_statistics_);
      page_statistics_->Reset();
    }
    const std::string& page = format_page();
    pages_.emplace_back(compress_page(page, properties_), page_row_count_,
                        dictionary_ ? parquet::Encoding::RLE_DICTIONARY : parquet::Encoding::PLAIN,
                        parquet::Encoding::RLE, parquet::Encoding::RLE, page.size(), statistics, row_count_);
    row_count_ += std::exchange(page_row_count_, 0);
    page_value_count_ = 0;
    levels_.clear();
    indexes_.clear();
    plain_values_.clear();
    if (dictionary_) dictionary_->start_page();
  }

  bool has_useful_dictionary() const override {
    return dictionary_ || (dictionary_page_ && std::cmp_greater(index_count_ / 2, dictionary_page_->num_values()));
  }

  std::int64_t write_pages(parquet::PageWriter& writer, parquet::ColumnChunkMetaDataBuilder& metadata) override {
    const bool has_plain_pages = !dictionary_;
    if (dictionary_) finish_dictionary();
    std::int64_t size = dictionary_page_ ? writer.WriteDictionaryPage(*dictionary_page_) : 0;
    for (const parquet::DataPageV1& page : pages_) size += writer.WriteDataPage(page);
    if (chunk_statistics_) metadata.SetStatistics(encode_statistics(*chunk_statistics_));
    writer.Close(dictionary_page_.has_value(), /*fallback=*/dictionary_page_ && has_plain_pages);
    return size;
  }

 private:
  using Value = typename Type::c_type;
  static constexpr bool kIsBoolean = std::is_same_v<Type, parquet::BooleanType>;

  // Returns the number of rows that precede the value with `value_index`.
  std::size_t count_rows(std::span<const std::int16_t> levels, std::size_t value_index) const {
    if (levels.empty()) return value_index;
    for (std::size_t row_index = 0;; ++row_index) {
      if (std::cmp_equal(levels[row_index], column_.max_level) && value_index-- == 0) return row_index;
    }
  }

  // Removes the levels of these rows from `levels`.
  void add_levels(std::span<const std::int16_t>& levels, std::size_t row_count, std::size_t value_count) {
    const std::size_t level_count = std::min(row_count, levels.size());
    levels_.insert(levels_.end(), levels.begin(), levels.begin() + static_cast<std::ptrdiff_t>(level_count));
    levels = levels.subspan(level_count);
    page_row_count_ += static_cast<std::int64_t>(row_count);
    page_value_count_ += static_cast<std::int64_t>(value_count);
  }

  // The statistics get their counts in finish_page().
  void update_bounds(const ValueList& list) {
    if (!page_statistics_ || list.values.empty()) return;
    if constexpr (std::is_same_v<Value, parquet::ByteArray> || std::is_same_v<Value, parquet::FixedLenByteArray>) {
      std::vector<Value> values;
      const auto add_value = [&](std::string_view value) {
        values.emplace_back().ptr = reinterpret_cast<const std::uint8_t*>(value.data());
        if constexpr (std::is_same_v<Value, parquet::ByteArray>) values.back().len = value.size();
      };
      if (descriptor_.sort_order() == parquet::SortOrder::UNSIGNED) {
        const auto [min_value, max_value] = find_bounds(column_, list);
        add_value(min_value);
        add_value(max_value);
      } else {
        visit_values(column_, list, add_value);
      }
      page_statistics_->Update(values.data(), std::ssize(values), /*null_count=*/0);
    } else {
      page_statistics_->Update(reinterpret_cast<const Value*>(list.values.data()), list.values.size() / sizeof(Value),
                               /*null_count=*/0);
    }
  }

  parquet::EncodedStatistics encode_statistics(parquet::Statistics& statistics) const {
    parquet::EncodedStatistics encoded = statistics.Encode();
    encoded.ApplyStatSizeLimits(properties_.default_column_properties().max_statistics_size());
    encoded.set_is_signed(descriptor_.sort_order() == parquet::SortOrder::SIGNED);
    return encoded;
  }

  // The result is valid until the thread's next call.
  const std::string& format_page() const {
    thread_local std::string page;
    page.clear();
    if (column_.max_level > 0) {
      std::uint32_t size = 0;
      page.resize(sizeof size);
      append_hybrid_runs(levels_, static_cast<int>(std::bit_width(column_.max_level)), page);
      size = page.size() - sizeof size;
      std::memcpy(page.data(), &size, sizeof size);
    }
    if (dictionary_) {
      const auto bit_width =
          static_cast<int>(std::bit_width(std::max<std::size_t>(dictionary_->get_value_count(), 2) - 1));
      page += static_cast<char>(bit_width);
      append_hybrid_runs(indexes_, bit_width, page);
    } else if (kIsBoolean) {
      append_packed_bits(std::vector<std::uint16_t>(plain_values_.begin(), plain_values_.end()), /*bit_width=*/1, page);
    } else {
      page += plain_values_;
    }
    return page;
  }

  void finish_dictionary() {
    finish_page();
    std::string values;
    append_plain(column_, dictionary_->get_values(), values);
    dictionary_page_.emplace(arrow::Buffer::FromString(std::move(values)), dictionary_->get_value_count(),
                             parquet::Encoding::PLAIN);
    dictionary_.reset();
    indexes_.shrink_to_fit();
  }

  const ColumnHeader& column_;
  const parquet::ColumnDescriptor& descriptor_;
  const parquet::WriterProperties& properties_;
  // Null if the type has no order.
  std::shared_ptr<parquet::TypedStatistics<Type>> page_statistics_;
  std::shared_ptr<parquet::TypedStatistics<Type>> chunk_statistics_;
  // Present while the values go to it.
  std::optional<ValueDictionary> dictionary_;
  std::optional<parquet::DictionaryPage> dictionary_page_;
  // The values that have gone to the dictionary.
  std::size_t index_count_ = 0;
  std::vector<parquet::DataPageV1> pages_;
  // Of pages_.
  std::int64_t row_count_ = 0;

  // The open page.
  std::int64_t page_row_count_ = 0;
  std::int64_t page_value_count_ = 0;
  std::vector<std::uint16_t> levels_;
  std::vector<std::uint16_t> indexes_;
  std::string plain_values_;
};

}  // namespace

std::unique_ptr<ChunkWriter> ChunkWriter::create(const ColumnHeader& column,
                                                 const parquet::ColumnDescriptor& descriptor,
                                                 const parquet::WriterProperties& properties, bool uses_dictionary) {
  const auto create_writer = [&]<typename Type>(Type /*type*/) -> std::unique_ptr<ChunkWriter> {
    return std::make_unique<TypedChunkWriter<Type>>(column, descriptor, properties, uses_dictionary);
  };
  switch (descriptor.physical_type()) {
    case parquet::Type::BOOLEAN:
      return create_writer(parquet::BooleanType());
    case parquet::Type::INT32:
      return create_writer(parquet::Int32Type());
    case parquet::Type::INT64:
      return create_writer(parquet::Int64Type());
    case parquet::Type::INT96:
      return create_writer(parquet::Int96Type());
    case parquet::Type::FLOAT:
      return create_writer(parquet::FloatType());
    case parquet::Type::DOUBLE:
      return create_writer(parquet::DoubleType());
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return create_writer(parquet::FLBAType());
    default:
      return create_writer(parquet::ByteArrayType());
  }
}

}  // namespace pipesort::parquet_helper
