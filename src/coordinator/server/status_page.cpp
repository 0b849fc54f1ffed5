#include "coordinator/server/status_page.h"

namespace pipesort::coordinator {
namespace {

Route create_file_route(const std::string& path, const std::string& content_type, const char* content) {
  return {.method = "GET",
          .path = path,
          .handler =
              [=](const HttpRequest&) {
                return HttpResponse{content, content_type + "; charset=utf-8"};
              },
          .requires_token = false};
}

// CMakeLists.txt wraps each file in a string literal.
constexpr const char* kDocument =
#include "status_page/index.html.inc"
    ;
constexpr const char* kStyles =
#include "status_page/status.css.inc"
    ;
constexpr const char* kScript =
#include "status_page/status.js.inc"
    ;
constexpr const char* kChartScript =
#include "status_page/charts.js.inc"
    ;
constexpr const char* kJobScript =
#include "status_page/jobs.js.inc"
    ;
constexpr const char* kBreakdownScript =
#include "status_page/breakdown.js.inc"
    ;
constexpr const char* kDomScript =
#include "status_page/dom.js.inc"
    ;

}  // namespace

std::vector<Route> create_status_page_routes() {
  return {create_file_route("/", "text/html", kDocument),
          create_file_route("/status.css", "text/css", kStyles),
          create_file_route("/status.js", "text/javascript", kScript),
          create_file_route("/charts.js", "text/javascript", kChartScript),
          create_file_route("/jobs.js", "text/javascript", kJobScript),
          create_file_route("/breakdown.js", "text/javascript", kBreakdownScript),
          create_file_route("/dom.js", "text/javascript", kDomScript)};
}

}  // namespace pipesort::coordinator
