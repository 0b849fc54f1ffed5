#pragma once

#include <openssl/ssl.h>

#include "net/security/credentials.h"
#include "net/security/openssl.h"

namespace pipesort::net {

using TlsContext = OpensslPointer<SSL_CTX, SSL_CTX_free>;

// Returns a context for both roles of mutual TLS 1.3. Any certificate from a trusted CA is accepted, whatever hosts it
// names, because each CA signs only the cluster's one certificate. A named client presents
// none. Throws InvalidInputError.
TlsContext create_tls_context(const Credentials& credentials);

}  // namespace pipesort::net
