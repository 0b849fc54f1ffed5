#pragma once

#include <array>
#include <memory>

#include "util/buffer.h"

namespace pipesort::net {

enum class CipherDirection : std::uint8_t { kEncrypt, kDecrypt };

// AES-128-GCM in one direction with one key. Each message is start(), any number of update(), and finish(). Not
// thread-safe.
class AesGcm {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;
  static constexpr std::size_t kTagSize = 16;
  using Tag = std::span<std::byte, kTagSize>;

  virtual ~AesGcm() = default;

  virtual void start(const Nonce& nonce, Bytes associated_data) = 0;
  // Writes input.size() bytes to `output`, which may be input.data().
  virtual void update(Bytes input, std::byte* output) = 0;
  // Encryption writes `tag` and returns true. Decryption returns whether `tag` is that of the message.
  [[nodiscard]] virtual bool finish(Tag tag) = 0;
};

// Returns the cipher of OpenSSL.
std::unique_ptr<AesGcm> create_openssl_aes_gcm(const AesGcm::Key& key, CipherDirection direction);

// Returns the fastest cipher for this processor, or OpenSSL's on a system configured for FIPS. OpenSSL 3.0 does not use
// VAES. Intel's Multi-Buffer Crypto library does with AVX-512; see journal/cpu-limits.md.
std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key, CipherDirection direction);

}  // namespace pipesort::net
