#include "sort/runs/block_codec.h"

#include <cstring>

namespace pipesort::sort {

Bytes BlockCodec::compress(Bytes records) {
  if (block_count_++ % record::kFramesPerEncodingChoice == 0) encoding_ = codec_.choose_encoding(records, tagged_size_);
  return codec_.encode_frame(records, tagged_size_, encoding_);
}

void BlockCodec::decompress(Bytes compressed, std::size_t record_count) {
  decompressed_ = codec_.decode_frame(compressed, tagged_size_, record_count);
}

void BlockCodec::copy_records(std::size_t first_index, MutableBytes destination) const {
  std::memcpy(destination.data(), &decompressed_[first_index * tagged_size_], destination.size());
}

}  // namespace pipesort::sort
