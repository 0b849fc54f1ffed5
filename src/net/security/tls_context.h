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

// Makes a named client trust only the last CA of its file, which is that of its token's generation, and name it to the
// server. A file from a rotation also has the old CA, for other programs. Does nothing for the cluster's credentials.
// Throws InvalidInputError.
void restrict_named_client_ca(SSL_CTX* context, const Credentials& credentials);

// In the first stage of a rotation, makes a server present the new certificate to a client that names its CA. Throws
// InvalidInputError.
void add_next_certificate(SSL_CTX* context, const Credentials& credentials);

}  // namespace pipesort::net
