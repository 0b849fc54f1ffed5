#pragma once

#include <cstdint>
#include <vector>

namespace pipesort::client {

// Divides the memory of an ordered download among the sections that are read ahead. Equal shares would stall all
// streams with partial sections. The schedule staggers them instead: if all sections are read at the same rate, each
// stream runs without a stall, and the memory is full whenever a section ends. Immutable.
class ReadSchedule {
 public:
  struct Options {
    // The most sections that are read at once.
    std::size_t stream_count = 0;
    // What each stream holds in its own buffers.
    std::uint64_t reader_bytes = 0;
    // The capacity of the buffer that the streams share.
    std::uint64_t shared_bytes = 0;
  };

  // `section_sizes` are bytes, in output order.
  ReadSchedule(const std::vector<std::uint64_t>& section_sizes, const Options& options);

  // Returns the index of the section that the output must have reached before section `index` may put a piece into the
  // shared buffer. `remaining_bytes` of the section follow that piece. The result is at most `index`.
  std::size_t find_required_section(std::size_t index, std::uint64_t remaining_bytes) const;

 private:
  // The part of reader_bytes that the schedule relies on. The rest is slack: a stream that is behind the schedule when
  // its section becomes the current one delays all others, and such delays add up.
  const std::uint64_t credited_bytes_;
  // For each section, the bytes that the last section still has to read when this one ends. Never ascending.
  std::vector<std::uint64_t> lead_bytes_;
};

}  // namespace pipesort::client
