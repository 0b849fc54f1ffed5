#include "util/version.h"

namespace pipesort {

std::string get_version() { return PIPESORT_VERSION; }

}  // namespace pipesort
