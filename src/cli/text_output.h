#pragma once

#include <string>
#include <vector>

#include "proto/access.pb.h"
#include "proto/api.pb.h"

// What commands print without --json. Each result ends with a newline unless stated otherwise.
namespace pipesort::cli {

using TableRow = std::vector<std::string>;

// The text of a cell without a value.
inline constexpr const char* kAbsent = "-";

// Such as "42%", without a newline.
std::string format_percentage(double fraction);
// Both without a newline.
std::string format_seconds(double seconds);
std::string format_time(std::int64_t unix_ms);
// Aligns the columns, and replaces control characters.
std::string format_table(const std::vector<TableRow>& rows);

std::string format_dataset_list(const pb::DatasetList& list);
std::string format_client_list(const pb::ClientList& list);
std::string format_node_list(const pb::NodeList& list);
// Measured rates, one row per disk.
std::string format_hardware_list(const pb::NodeList& list);
std::string format_prediction(const pb::Prediction& prediction);

}  // namespace pipesort::cli
