#include "storage/copied_files.h"

#include "util/utf8.h"

namespace pipesort::storage {

void CopiedFileList::add_file(const std::string& path, const std::string& worker, std::uint64_t record_count) {
  name_bytes_ += path.size() + worker.size();
  if (files_.size() == kMaxCopiedFileCount || name_bytes_ > kMaxCopiedNameBytes) return;
  pb::CopiedFile& file = *files_.Add();
  file.set_path(replace_invalid_utf8(path));
  file.set_worker(worker);
  file.set_record_count(record_count);
}

}  // namespace pipesort::storage
