#pragma once

#include <string>

namespace pipesort {

// Returns the release of this program, such as "1.2.3".
std::string get_version();

}  // namespace pipesort
