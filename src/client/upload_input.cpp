#include "client/upload_input.h"

#include <sys/stat.h>

#include <algorithm>

#include "util/natural_order.h"

namespace pipesort::client {
namespace {

namespace fs = std::filesystem;

class InputLister {
 public:
  InputLister(const record::InputLayout& layout, const record::DecodeOptions& decoding)
      : layout_(layout), decoding_(std::make_shared<record::DecodeOptions>(decoding)) {}

  void add_argument(const std::string& argument) {
    const std::size_t previous_count = listing_.inputs.size();
    // The next path is last.
    std::vector<std::string> pending_paths{argument};
    while (!pending_paths.empty()) {
      const std::string path = std::move(pending_paths.back());
      pending_paths.pop_back();
      const struct stat status = visited_paths_.visit_path(path);
      if (path != "-" && S_ISDIR(status.st_mode)) {
        const std::vector<std::string> children = list_directory(path);
        pending_paths.insert(pending_paths.end(), children.rbegin(), children.rend());
      } else if (path != "-" && S_ISREG(status.st_mode)) {
        add_file(path, status, argument);
      } else if (path == argument) {
        listing_.inputs.push_back(record::inspect_input_source(path, status, layout_, decoding_));
      } else {
        throw InvalidInputError("input {} is neither a regular file nor a directory", path);
      }
    }
    if (listing_.inputs.size() == previous_count) {
      throw InvalidInputError("directory {} has no input file; names that begin with _ or . are skipped", argument);
    }
  }

  UploadListing take_listing() { return std::move(listing_); }

 private:
  std::vector<std::string> list_directory(const std::string& directory) {
    storage::reject_unfinished_directory(directory);
    std::vector<std::string> paths;
    const auto add_name = [&](const std::string& name) {
      const fs::path path = fs::path(directory) / name;
      if (storage::is_skipped_name(name)) {
        storage::add_skipped_path(listing_.skipped, path);
      } else {
        paths.push_back(path);
      }
    };
    if (io::get_file_system().scandir(directory, add_name) != 0) {
      throw InvalidInputError("cannot read input {}: {}", directory, describe_errno());
    }
    std::ranges::sort(paths, NaturalLess());
    return paths;
  }

  void add_file(const std::string& path, const struct stat& status, const std::string& argument) {
    storage::reject_unfinished_file(path, argument);
    // A shell may have expanded a pattern in an unfinished directory.
    if (path == argument) storage::reject_unfinished_directory(fs::absolute(path).parent_path());
    listing_.inputs.push_back(record::inspect_input_source(path, status, layout_, decoding_));
  }

  const record::InputLayout layout_;
  const std::shared_ptr<const record::DecodeOptions> decoding_;
  UploadListing listing_;
  record::VisitedPaths visited_paths_;
};

}  // namespace

UploadListing list_upload_inputs(const std::vector<std::string>& paths, const record::InputLayout& layout,
                                 const record::DecodeOptions& decoding) {
  InputLister lister(layout, decoding);
  for (const std::string& path : paths) lister.add_argument(path);
  return lister.take_listing();
}

std::optional<std::uint64_t> get_total_size(const std::vector<record::InputSource>& inputs) {
  std::uint64_t total_size = 0;
  for (const record::InputSource& input : inputs) {
    if (!input.has_known_size()) return std::nullopt;
    total_size += input.get_size();
  }
  return total_size;
}

void validate_counts(const UploadListing& listing, const std::vector<std::uint64_t>& record_counts,
                     const storage::InputExpectation& expectation) {
  storage::InputCounts counts;
  for (std::size_t index = 0; index < record_counts.size(); ++index) {
    counts.add_file(listing.inputs[index].file.path, record_counts[index]);
  }
  storage::validate_input_counts("the input has", counts, expectation, listing.skipped);
}

}  // namespace pipesort::client
