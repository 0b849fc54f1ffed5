#include "catalog/catalog_cipher.h"

#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/rand.h>

#include <climits>
#include <optional>

#include "net/security/openssl.h"

namespace pipesort::catalog {
namespace {

constexpr int kNonceSize = 12;
constexpr int kTagSize = 16;
constexpr std::string_view kDerivationInfo = "pipesort catalog key";

using CipherContext = net::OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

enum class Direction : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

const unsigned char* get_data(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

// Writes input.size() bytes to `output`, and returns the context for the tag.
CipherContext apply_cipher(Direction direction, const unsigned char* key, const unsigned char* nonce,
                           std::string_view label, std::string_view input, unsigned char* output) {
  CipherContext context(EVP_CIPHER_CTX_new());
  int size = 0;
  net::check_openssl(
      context && input.size() <= INT_MAX &&
          EVP_CipherInit_ex2(context.get(), EVP_aes_256_gcm(), key, nonce, static_cast<int>(direction), nullptr) == 1 &&
          EVP_CipherUpdate(context.get(), nullptr, &size, get_data(label), static_cast<int>(label.size())) == 1 &&
          EVP_CipherUpdate(context.get(), output, &size, get_data(input), static_cast<int>(input.size())) == 1,
      "apply AES-256-GCM");
  return context;
}

// GCM has no final block, so this only computes or checks the tag.
bool finish_cipher(const CipherContext& context) {
  unsigned char output = 0;
  int size = 0;
  return EVP_CipherFinal_ex(context.get(), &output, &size) == 1;
}

std::optional<std::string> try_decrypt(const unsigned char* key, std::string_view label, std::string_view ciphertext) {
  if (ciphertext.size() < kNonceSize + kTagSize) return std::nullopt;
  std::string plaintext(ciphertext.size() - kNonceSize - kTagSize, '\0');
  std::string tag(ciphertext.substr(kNonceSize + plaintext.size()));
  const CipherContext context =
      apply_cipher(Direction::kDecrypt, key, get_data(ciphertext), label,
                   ciphertext.substr(kNonceSize, plaintext.size()), reinterpret_cast<unsigned char*>(plaintext.data()));
  net::check_openssl(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) == 1, "set a tag");
  if (!finish_cipher(context)) return std::nullopt;
  return plaintext;
}

}  // namespace

CatalogCipher::CatalogCipher(const net::Credentials& credentials) : keys_{derive_key(credentials.token)} {
  for (const std::string& token : credentials.accepted_tokens) {
    if (token != credentials.token) keys_.push_back(derive_key(token));
  }
  for (const std::string& token : credentials.retired_tokens) keys_.push_back(derive_key(token));
}

CatalogCipher::Key CatalogCipher::derive_key(const std::string& token) {
  const net::OpensslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr));
  Key key{};
  std::size_t size = key.size();
  net::check_openssl(
      context && EVP_PKEY_derive_init(context.get()) == 1 &&
          EVP_PKEY_CTX_set_hkdf_md(context.get(), EVP_sha256()) == 1 &&
          EVP_PKEY_CTX_set1_hkdf_key(context.get(), get_data(token), static_cast<int>(token.size())) == 1 &&
          EVP_PKEY_CTX_add1_hkdf_info(context.get(), get_data(kDerivationInfo), kDerivationInfo.size()) == 1 &&
          EVP_PKEY_derive(context.get(), key.data(), &size) == 1,
      "derive the catalog key");
  return key;
}

std::string CatalogCipher::encrypt(std::string_view label, std::string_view plaintext) const {
  std::string ciphertext(kNonceSize + plaintext.size() + kTagSize, '\0');
  auto* const nonce = reinterpret_cast<unsigned char*>(ciphertext.data());
  unsigned char* const tag = nonce + kNonceSize + plaintext.size();
  net::check_openssl(RAND_bytes(nonce, kNonceSize) == 1, "generate a nonce");
  const CipherContext context =
      apply_cipher(Direction::kEncrypt, keys_.front().data(), nonce, label, plaintext, nonce + kNonceSize);
  net::check_openssl(
      finish_cipher(context) && EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1,
      "compute a tag");
  return ciphertext;
}

CatalogCipher::Plaintext CatalogCipher::decrypt(std::string_view label, std::string_view ciphertext) const {
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    if (std::optional<std::string> bytes = try_decrypt(keys_[index].data(), label, ciphertext)) {
      return {.bytes = std::move(*bytes), .has_current_key = index == 0};
    }
  }
  throw InvalidInputError(
      "the catalog's {:?} was encrypted with other credentials: use the cluster's current credentials directory, or "
      "append the token of the earlier one to the file retired_tokens",
      label);
}

}  // namespace pipesort::catalog
