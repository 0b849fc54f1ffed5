#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "net/security/credentials.h"

namespace pipesort::catalog {

// Encrypts catalog values and backups with AES-256-GCM, under a key that HKDF-SHA256 derives from the cluster's token.
// A ciphertext is a random 12-byte nonce, the encrypted bytes and a 16-byte tag. Thread-safe.
class CatalogCipher {
 public:
  struct Plaintext {
    std::string bytes;
    // False if the key was that of another token than the presented one.
    bool has_current_key = false;
  };

  explicit CatalogCipher(const net::Credentials& credentials);

  // `label` is authenticated but not stored, so that a ciphertext is valid only where it was written.
  std::string encrypt(std::string_view label, std::string_view plaintext) const;

  // Throws InvalidInputError unless `ciphertext` was encrypted with `label` and an accepted or retired token.
  Plaintext decrypt(std::string_view label, std::string_view ciphertext) const;

 private:
  using Key = std::array<unsigned char, 32>;

  static Key derive_key(const std::string& token);

  // The first one encrypts.
  std::vector<Key> keys_;
};

}  // namespace pipesort::catalog
