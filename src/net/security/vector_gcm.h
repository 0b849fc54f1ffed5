#pragma once

#include <openssl/types.h>

namespace pipesort::net {

// The property query that prefers the cipher of get_vector_gcm_library().
inline constexpr const char* kVectorGcmQuery = "?provider=vector-gcm";

// Returns an OpenSSL library context that adds the AES-128-GCM of Intel's Multi-Buffer Crypto library, which uses VAES
// and is almost five times as fast as that of OpenSSL 3.0. The cipher supports only what TLS 1.3 needs: 12-byte nonces,
// 16-byte tags, and associated data in one piece. Returns null, which is OpenSSL's default context, on a processor
// without VAES and AVX-512, where it is no faster, and if the system is configured for FIPS. Thread-safe.
OSSL_LIB_CTX* get_vector_gcm_library();

}  // namespace pipesort::net
