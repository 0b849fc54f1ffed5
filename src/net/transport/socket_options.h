#pragma once

namespace pipesort::net {

// Configures the connected TCP socket of a Connection. Throws UnavailableError.
void set_socket_options(int descriptor, bool is_channel_client);

}  // namespace pipesort::net
