#include "sort/runs/block_builder.h"

namespace pipesort::sort {
namespace {

// The margin makes a second attempt at compressing a block rare.
constexpr double kTargetPageFill = 0.985;
constexpr std::size_t kUncompressedPoolDivisor = 4;

}  // namespace

BlockBuilder::BlockBuilder(const SortContext& context, std::size_t builder_count)
    : context_(context),
      layout_(context.layout),
      builder_count_(builder_count),
      policy_(context.compression),
      codec_(context.layout.tagged_size),
      packer_(context.packing, context.layout),
      uncompressed_record_count_(static_cast<std::size_t>(context.expected_block_record_count)) {}

void BlockBuilder::append(RecordPointers records, BlockSink& sink) {
  while (!records.empty()) {
    const bool should_stage =
        !page_ && (staged_count_ > 0 || (may_overflow_memory() && policy_.should_compress_block()));
    records = records.subspan(should_stage ? stage_records(records, sink) : fill_page(records, sink));
  }
}

// Records of unknown total size, such as those that a filter keeps, are often few.
bool BlockBuilder::may_overflow_memory() const {
  return context_.compression != CompressionMode::kAuto || context_.expected_record_count > 0 ||
         context_.pool->get_free_count() < context_.page_count - context_.page_count / kUncompressedPoolDivisor;
}

void BlockBuilder::flush(BlockSink& sink) {
  while (staged_count_ > 0) emit_staged_records(sink);
  if (page_) emit_page(sink);
}

std::size_t BlockBuilder::fill_page(RecordPointers records, BlockSink& sink) {
  if (!page_) page_ = sink.acquire_page(records.front());
  std::size_t count = 0;
  if (context_.packing.is_enabled) {
    count = packer_.append(records, page_.data());
  } else {
    count = std::min(records.size(), layout_.records_per_page - page_record_count_);
    gather_records(records, layout_.tagged_size, page_.data() + page_record_count_ * layout_.tagged_size, count);
  }
  page_record_count_ += count;
  if (count < records.size()) {
    uncompressed_record_count_ = page_record_count_;
    emit_page(sink);
  }
  return count;
}

void BlockBuilder::emit_page(BlockSink& sink) {
  const auto record_count = static_cast<std::uint32_t>(std::exchange(page_record_count_, 0));
  const BlockDescriptor descriptor =
      context_.packing.is_enabled
          ? packer_.finish(page_.data())
          : BlockDescriptor{.first_prefix = load_prefix(page_.data()), .record_count = record_count};
  sink.add_block({descriptor, std::move(page_)});
}

std::size_t BlockBuilder::stage_records(RecordPointers records, BlockSink& sink) {
  if (staged_count_ == 0) {
    staging_.resize(kMaxBlockExpansion * layout_.page_size);
    target_count_ = choose_staged_record_count();
  }
  const std::size_t count = std::min(records.size(), target_count_ - staged_count_);
  gather_records(records, layout_.tagged_size, &staging_[staged_count_ * layout_.tagged_size], count);
  staged_count_ += count;
  while (staged_count_ >= target_count_) emit_staged_records(sink);
  return count;
}

// Returns the number of records that are expected to fill a compressed block.
std::size_t BlockBuilder::choose_staged_record_count() const {
  const double count = static_cast<double>(uncompressed_record_count_) * policy_.get_expected_ratio() * kTargetPageFill;
  return std::clamp(static_cast<std::size_t>(count), layout_.records_per_page,
                    kMaxBlockExpansion * layout_.records_per_page);
}

void BlockBuilder::emit_staged_records(BlockSink& sink) {
  if (!try_emit_compressed_block(sink)) {
    std::vector<const std::byte*> pointers(std::exchange(staged_count_, 0));
    for (std::size_t index = 0; index < pointers.size(); ++index)
      pointers[index] = &staging_[index * layout_.tagged_size];
    for (RecordPointers records = pointers; !records.empty();) records = records.subspan(fill_page(records, sink));
  }
  target_count_ = choose_staged_record_count();
}

// The block gets as many of the staged records as fit.
bool BlockBuilder::try_emit_compressed_block(BlockSink& sink) {
  const std::size_t capacity = layout_.get_payload_capacity();
  for (std::size_t count = std::min(staged_count_, target_count_); count >= layout_.records_per_page;) {
    const std::size_t size = count * layout_.tagged_size;
    const Stopwatch stopwatch;
    const Bytes compressed = codec_.compress(Bytes(staging_).first(size));
    policy_.record_block(size * layout_.records_per_page / uncompressed_record_count_, compressed.size(),
                         stopwatch.get_seconds(),
                         context_.disks.get_bytes_per_second() / static_cast<double>(builder_count_));
    // Records that fit in a block without compression were only a probe.
    if (count <= uncompressed_record_count_) return false;
    if (compressed.size() <= capacity) {
      Block block{{.first_prefix = load_prefix(staging_.data()),
                   .record_count = static_cast<std::uint32_t>(count),
                   .compressed_size = static_cast<std::uint32_t>(compressed.size()),
                   .encoding = BlockEncoding::kCompressed},
                  sink.acquire_page(staging_.data())};
      std::memcpy(block.get_payload(), compressed.data(), compressed.size());
      sink.add_block(std::move(block));
      staged_count_ -= count;
      std::memmove(staging_.data(), staging_.data() + size, staged_count_ * layout_.tagged_size);
      return true;
    }
    count = static_cast<std::size_t>(static_cast<double>(count * capacity) * kTargetPageFill) / compressed.size();
  }
  return false;
}

std::uint64_t BlockBuilder::load_prefix(const std::byte* record) const {
  return context_.packing.get_prefix(context_.format.load_tagged_window(record));
}

}  // namespace pipesort::sort
