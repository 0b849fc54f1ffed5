#pragma once

#include <vector>

#include "coordinator/server/http_server.h"

namespace pipesort::coordinator {

// Returns the routes that serve the files in status_page/. They need no token and contain no data: the page's script
// calls the API with the token that the user gives it.
std::vector<Route> create_status_page_routes();

}  // namespace pipesort::coordinator
