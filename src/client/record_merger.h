#pragma once

#include "client/dataset_group.h"
#include "client/transfer.h"
#include "record/schema/record_sink.h"

namespace pipesort::client {

// Writes the selected records of all datasets of `group` to `sink` in key order, and those with equal keys in the order
// of the datasets. Adds them to `transfer`, and verifies the checksum of each whole partition. Does not finish `sink`.
void merge_selections(const DatasetGroup& group, std::vector<std::vector<FoundRecords>> selections, Transfer& transfer,
                      record::RecordSink& sink, const std::stop_token& stop);

}  // namespace pipesort::client
