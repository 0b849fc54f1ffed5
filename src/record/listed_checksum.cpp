#include "record/listed_checksum.h"

#include "util/error.h"

namespace pipesort::record {

void check_listed_checksum(const pb::DatasetHeader& header, const Tally& tally) {
  const Tally listed_tally = Tally::from_message(header.tally());
  if (!header.has_listed_checksum() || tally.checksum == listed_tally.checksum) return;
  throw Error(ErrorCode::kFailed,
              "an imported file{} has changed, probably through a mapping: checksum={}, but at the import checksum={}",
              header.name().empty() ? "" : " of dataset " + header.name(), tally.format_checksum(),
              listed_tally.format_checksum());
}

}  // namespace pipesort::record
