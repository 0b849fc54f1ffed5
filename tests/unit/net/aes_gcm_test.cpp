#include "net/security/aes_gcm.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

namespace pipesort::net {
namespace {

struct GcmMessage {
  AesGcm::Nonce nonce{};
  std::vector<std::byte> associated_data;
  std::vector<std::byte> text;
  std::array<std::byte, AesGcm::kTagSize> tag{};

  bool operator==(const GcmMessage&) const = default;
};

using CreateCipher = std::unique_ptr<AesGcm> (*)(const AesGcm::Key&, CipherDirection);

// Without AVX-512, the fastest implementation is OpenSSL's.
class AesGcmTest : public testing::TestWithParam<CreateCipher> {
 protected:
  void fill_randomly(auto& bytes) {
    for (std::byte& byte : std::as_writable_bytes(std::span(bytes))) byte = static_cast<std::byte>(random());
  }

  GcmMessage generate_message(std::size_t size) {
    GcmMessage message{.associated_data = std::vector<std::byte>(5), .text = std::vector<std::byte>(size)};
    fill_randomly(message.nonce);
    fill_randomly(message.associated_data);
    fill_randomly(message.text);
    return message;
  }

  // Passes the text in pieces of random sizes. Returns nothing if the tag is wrong.
  std::optional<GcmMessage> transform(AesGcm& cipher, GcmMessage message) {
    cipher.start(message.nonce, message.associated_data);
    for (MutableBytes text = message.text; !text.empty();) {
      const std::size_t size = 1 + random() % text.size();
      cipher.update(text.first(size), text.data());
      text = text.subspan(size);
    }
    return cipher.finish(message.tag) ? std::optional(message) : std::nullopt;
  }

  std::mt19937 random{1};
  const AesGcm::Key key{1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233};
  const std::unique_ptr<AesGcm> encryptor = GetParam()(key, CipherDirection::kEncrypt);
  const std::unique_ptr<AesGcm> decryptor = GetParam()(key, CipherDirection::kDecrypt);
};

INSTANTIATE_TEST_SUITE_P(AllLibraries, AesGcmTest, testing::Values(create_aes_gcm, create_openssl_aes_gcm));

TEST_P(AesGcmTest, MatchesOpensslAtAllBlockBoundaries) {
  const std::unique_ptr<AesGcm> reference = create_openssl_aes_gcm(key, CipherDirection::kEncrypt);
  for (std::size_t size = 1; size <= 16'400; size += size < 2'100 || size > 16'300 ? 1 : 97) {
    const GcmMessage message = generate_message(size);
    const GcmMessage expected = transform(*reference, message).value();
    ASSERT_EQ(transform(*encryptor, message), expected) << size;
    ASSERT_EQ(transform(*decryptor, expected).value().text, message.text) << size;
  }
}

TEST_P(AesGcmTest, RejectsEveryChangedByte) {
  GcmMessage message = transform(*encryptor, generate_message(300)).value();
  for (const MutableBytes field :
       {MutableBytes(std::as_writable_bytes(std::span(message.nonce))), MutableBytes(message.associated_data),
        MutableBytes(message.text), MutableBytes(message.tag)}) {
    for (std::size_t index = 0; index < field.size(); ++index) {
      field[index] ^= std::byte{1} << index % 8;
      EXPECT_EQ(transform(*decryptor, message), std::nullopt) << index;
      field[index] ^= std::byte{1} << index % 8;
    }
  }
  EXPECT_NE(transform(*decryptor, message), std::nullopt);
}

}  // namespace
}  // namespace pipesort::net
