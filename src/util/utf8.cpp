#include "util/utf8.h"

#include "util/json.h"

namespace pipesort {

std::string replace_invalid_utf8(std::string_view text) { return Json::parse(format_json(Json(text))); }

}  // namespace pipesort
