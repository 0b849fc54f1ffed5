#include "io/process_status.h"

#include <fmt/format.h>

#include <iterator>
#include <sstream>

#include "io/small_file.h"

namespace pipesort::io {

std::vector<std::string> read_stat_fields(pid_t pid) {
  const std::string line = io::try_read_small_file(fmt::format("/proc/{}/stat", pid));
  if (line.empty()) return {};
  // The second field is the program name in parentheses, which may contain spaces.
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  std::vector<std::string> fields(kStateField);
  fields.insert(fields.end(), std::istream_iterator<std::string>(stream), {});
  return fields;
}

}  // namespace pipesort::io
