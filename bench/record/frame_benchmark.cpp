// Ratio and rate of the frame codec on one core, for each distribution that resembles real records.
#include <benchmark/benchmark.h>

#include "record/frames/frame_codec.h"
#include "record/generator.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kFrameCount = 256;

// The frames are spread over a day of a billion records.
std::vector<std::vector<std::byte>> generate_frames(const std::string& distribution, std::size_t record_size) {
  constexpr std::uint64_t kRecordCount = 1'000'000'000;
  const RecordGenerator generator({distribution, record_size, kRecordCount});
  std::vector frames(kFrameCount, std::vector<std::byte>(choose_frame_record_count(record_size) * record_size));
  for (std::size_t index = 0; index < kFrameCount; ++index)
    generator.generate(kRecordCount / kFrameCount * index, frames[index]);
  return frames;
}

void benchmark_frames(benchmark::State& state, const std::string& distribution, FrameEncoding encoding, bool decodes) {
  const std::size_t record_size = state.range();
  const std::vector<std::vector<std::byte>> frames = generate_frames(distribution, record_size);
  FrameCodec codec;
  std::vector<std::vector<std::byte>> stored_frames;
  double stored_size = 0;
  for (const std::vector<std::byte>& frame : frames) {
    const Bytes stored = codec.encode_frame(frame, record_size, encoding);
    stored_frames.emplace_back(stored.begin(), stored.end());
    stored_size += static_cast<double>(stored.size());
  }
  const std::size_t frame_size = frames.front().size();
  for (std::size_t index = 0; state.KeepRunning(); index = (index + 1) % kFrameCount) {
    benchmark::DoNotOptimize(decodes ? codec.decode_frame(stored_frames[index], record_size, frame_size / record_size)
                                     : codec.encode_frame(frames[index], record_size, encoding));
  }
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(frame_size));
  state.counters["ratio"] = static_cast<double>(kFrameCount * frame_size) / stored_size;
}

void register_benchmarks(const std::string& distribution) {
  for (const auto& [encoding, encoding_name] : {std::pair(FrameEncoding::kRows, "/rows"),
                                                {FrameEncoding::kColumns, "/columns"},
                                                {FrameEncoding::kPackedColumns, "/packed"}}) {
    for (const bool decodes : {false, true}) {
      const std::string name = distribution + encoding_name + (decodes ? "/decode" : "/encode");
      benchmark::RegisterBenchmark(name.c_str(), benchmark_frames, distribution, encoding, decodes)
          ->Arg(100)
          ->Arg(1000);
    }
  }
}

}  // namespace
}  // namespace pipesort::record

int main(int argument_count, char** arguments) {
  for (const char* distribution :
       {"transactions", "transactions-encrypted", "transactions-mixed", "payments", "uniform"}) {
    pipesort::record::register_benchmarks(distribution);
  }
  benchmark::Initialize(&argument_count, arguments);
  benchmark::RunSpecifiedBenchmarks();
}
