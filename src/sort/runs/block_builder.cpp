#include "sort/runs/block_builder.h"

namespace pipesort::sort {
namespace {

// The margin makes a second attempt at compressing a block rare.
constexpr double kTargetPageFill = 0.985;

}  // namespace

BlockBuilder::BlockBuilder(const SortContext& context, std::size_t builder_count)
    : context_(context),
      layout_(context.layout),
      builder_count_(builder_count),
      policy_(context.compression),
      codec_(context.layout.tagged_size) {}

void BlockBuilder::append(RecordPointers records, BlockSink& sink) {
  while (!records.empty()) {
    if (pending_count_ == 0) begin_block(sink);
    const std::size_t count = std::min(records.size(), target_count_ - pending_count_);
    std::byte* pending_records = raw_page_ ? raw_page_.data() + kBlockHeaderSize : staging_.data();
    gather_records(records, layout_.tagged_size, pending_records + pending_count_ * layout_.tagged_size, count);
    records = records.subspan(count);
    pending_count_ += count;
    while (pending_count_ >= target_count_) emit_block(sink);
  }
}

void BlockBuilder::flush(BlockSink& sink) {
  while (pending_count_ > 0) emit_block(sink);
}

void BlockBuilder::begin_block(BlockSink& sink) {
  if (policy_.should_compress_block()) {
    staging_.resize(kMaxBlockExpansion * layout_.page_size);
    target_count_ = estimate_block_record_count();
  } else {
    raw_page_ = sink.acquire_page();
    target_count_ = layout_.records_per_page;
  }
}

std::size_t BlockBuilder::estimate_block_record_count() const {
  const double count = static_cast<double>(layout_.records_per_page) * policy_.get_expected_ratio() * kTargetPageFill;
  return std::clamp(static_cast<std::size_t>(count), layout_.records_per_page,
                    kMaxBlockExpansion * layout_.records_per_page);
}

void BlockBuilder::emit_block(BlockSink& sink) {
  if (raw_page_) {
    Block block{.page = std::move(raw_page_), .record_count = static_cast<std::uint32_t>(pending_count_)};
    pending_count_ = 0;
    const std::byte* first_record = block.get_payload();
    sink.add_block(std::move(block), first_record);
    return;
  }
  Block block = encode_staged_records(sink.acquire_page());
  const std::size_t encoded_size = block.record_count * layout_.tagged_size;
  pending_count_ -= block.record_count;
  sink.add_block(std::move(block), staging_.data());
  std::memmove(staging_.data(), staging_.data() + encoded_size, pending_count_ * layout_.tagged_size);
  target_count_ = estimate_block_record_count();
}

// Returns a block with as many of the staged records as fit.
Block BlockBuilder::encode_staged_records(Buffer page) {
  Block block{.page = std::move(page)};
  const std::size_t payload_capacity = layout_.page_size - kBlockHeaderSize;
  std::size_t count = std::min(pending_count_, target_count_);
  while (count >= layout_.records_per_page) {
    const Bytes records = Bytes(staging_).first(count * layout_.tagged_size);
    const Stopwatch stopwatch;
    const Bytes compressed = codec_.compress(records);
    policy_.record_block(records.size(), compressed.size(), stopwatch.get_seconds(),
                         context_.disks.get_bytes_per_second() / static_cast<double>(builder_count_));
    // Records that fit in a raw block were only a probe.
    if (count == layout_.records_per_page) break;
    if (compressed.size() <= payload_capacity) {
      std::memcpy(block.get_payload(), compressed.data(), compressed.size());
      block.record_count = count;
      block.compressed_size = compressed.size();
      return block;
    }
    count =
        static_cast<std::size_t>(static_cast<double>(count * payload_capacity) * kTargetPageFill) / compressed.size();
  }
  block.record_count = std::min(pending_count_, layout_.records_per_page);
  std::memcpy(block.get_payload(), staging_.data(), block.record_count * layout_.tagged_size);
  return block;
}

}  // namespace pipesort::sort
