#include "sort/file/output_stream.h"

#include "io/small_file.h"

namespace pipesort::sort {

void OutputStream::submit(Buffer stripe, KnownCrcs /*block_crcs*/, const std::stop_token& /*stop*/) {
  io::write_fully(descriptor_, options_.path, {reinterpret_cast<const char*>(stripe.data()), stripe.size()});
  written_bytes_ += stripe.size();
  options_.report_progress(written_bytes_ / options_.record_size);
}

}  // namespace pipesort::sort
