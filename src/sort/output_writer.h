#pragma once

#include <functional>

#include "sort/output_sink.h"
#include "sort/record_sorter.h"

namespace pipesort {

// Returns the next tagged records, which are valid until the next call, or none at the end.
using SliceSource = std::function<RecordPointers()>;

struct OutputReport {
  OutputSummary summary;
  double check_seconds = 0;
  // Time that the calling thread spent on the proof, or waiting for the thread that runs it.
  double check_wait_seconds = 0;
  double sink_wait_seconds = 0;
};

// Copies the records from `get_slice` into the stripes of `sink`. Their order and tally are established from the bytes
// of each stripe before it is submitted, on a second thread if `use_check_thread` is set.
// Throws ProofError unless the sort keys ascend strictly, CancelledError, and the errors of the source and the sink.
OutputReport write_output(const SortKeyFormat& format, const SliceSource& get_slice, OutputSink& sink,
                          bool use_check_thread, const std::stop_token& stop);

}  // namespace pipesort
