#include "net/security/vector_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>
#include <random>

#include "net/security/openssl.h"

namespace pipesort::net {
namespace {

using ByteVector = std::vector<unsigned char>;
using CipherPointer = OpensslPointer<EVP_CIPHER, EVP_CIPHER_free>;

constexpr int kTagSize = 16;

struct GcmMessage {
  ByteVector nonce;
  ByteVector associated_data;
  ByteVector text;
  ByteVector tag;

  bool operator==(const GcmMessage&) const = default;
};

// Makes the calls of OpenSSL's TLS 1.3 record layer, with one key for many messages.
class RecordCipher {
 public:
  RecordCipher(const CipherPointer& cipher, const ByteVector& key, bool is_encrypting) : is_encrypting_(is_encrypting) {
    EXPECT_EQ(EVP_CipherInit_ex(get_context(), cipher.get(), nullptr, key.data(), nullptr, is_encrypting), 1);
  }

  // Returns nothing if a call fails. An empty nonce or tag is not set.
  std::optional<GcmMessage> transform(GcmMessage message) {
    const auto update = [&](unsigned char* output, const ByteVector& input) {
      int size = 0;
      return EVP_CipherUpdate(get_context(), output, &size, input.data(), static_cast<int>(input.size())) == 1;
    };
    const auto control_tag = [&](int command) {
      message.tag.resize(kTagSize);
      return EVP_CIPHER_CTX_ctrl(get_context(), command, kTagSize, message.tag.data()) == 1;
    };
    int final_size = 0;
    const bool has_succeeded =
        (message.nonce.empty() ||
         EVP_CipherInit_ex(get_context(), nullptr, nullptr, nullptr, message.nonce.data(), is_encrypting_) == 1) &&
        (is_encrypting_ || message.tag.empty() || control_tag(EVP_CTRL_AEAD_SET_TAG)) &&
        update(nullptr, message.associated_data) && update(message.text.data(), message.text) &&
        EVP_CipherFinal_ex(get_context(), message.text.data(), &final_size) == 1 &&
        (!is_encrypting_ || control_tag(EVP_CTRL_AEAD_GET_TAG));
    ERR_clear_error();
    return has_succeeded ? std::optional(message) : std::nullopt;
  }

 private:
  EVP_CIPHER_CTX* get_context() const { return context_.get(); }

  const bool is_encrypting_;
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

class VectorGcmTest : public testing::Test {
 protected:
  void SetUp() override {
    if (get_vector_gcm_library() == nullptr) GTEST_SKIP() << "needs VAES with AVX-512, and FIPS mode off";
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())), "vector-gcm");
  }

  ByteVector generate_bytes(std::size_t size) {
    ByteVector bytes(size);
    for (unsigned char& byte : bytes) byte = static_cast<unsigned char>(random());
    return bytes;
  }

  GcmMessage generate_message(std::size_t size) {
    return {.nonce = generate_bytes(12), .associated_data = generate_bytes(5), .text = generate_bytes(size)};
  }

  std::mt19937 random{1};
  const ByteVector key = generate_bytes(16);
  const CipherPointer cipher{EVP_CIPHER_fetch(get_vector_gcm_library(), "id-aes128-GCM", kVectorGcmQuery)};
  RecordCipher encryptor{cipher, key, /*is_encrypting=*/true};
  RecordCipher decryptor{cipher, key, /*is_encrypting=*/false};
};

TEST_F(VectorGcmTest, MatchesOpensslAtAllBlockBoundaries) {
  const CipherPointer reference_cipher(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", "provider=default"));
  RecordCipher reference(reference_cipher, key, /*is_encrypting=*/true);
  for (std::size_t size = 1; size <= 16'400; size += size < 2'100 || size > 16'300 ? 1 : 97) {
    const GcmMessage message = generate_message(size);
    const GcmMessage expected = reference.transform(message).value();
    ASSERT_EQ(encryptor.transform(message), expected) << size;
    ASSERT_EQ(decryptor.transform(expected).value().text, message.text) << size;
  }
}

TEST_F(VectorGcmTest, RejectsEveryChangedByte) {
  const GcmMessage encrypted = encryptor.transform(generate_message(300)).value();
  for (const auto field : {&GcmMessage::nonce, &GcmMessage::associated_data, &GcmMessage::text, &GcmMessage::tag}) {
    for (std::size_t index = 0; index < (encrypted.*field).size(); ++index) {
      GcmMessage changed = encrypted;
      (changed.*field)[index] ^= 1U << index % 8;
      EXPECT_EQ(decryptor.transform(changed), std::nullopt) << index;
    }
  }
}

TEST_F(VectorGcmTest, DoesNotReuseThePreviousNonceOrTag) {
  GcmMessage message = generate_message(100);
  GcmMessage encrypted = encryptor.transform(message).value();
  message.nonce.clear();
  EXPECT_EQ(encryptor.transform(message), std::nullopt);

  ASSERT_NE(decryptor.transform(encrypted), std::nullopt);
  encrypted.tag.clear();
  EXPECT_EQ(decryptor.transform(encrypted), std::nullopt);
}

}  // namespace
}  // namespace pipesort::net
