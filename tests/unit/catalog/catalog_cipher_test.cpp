#include "catalog/catalog_cipher.h"

#include <gtest/gtest.h>

#include "util/error.h"
#include "util/hex.h"

namespace pipesort::catalog {
namespace {

const CatalogCipher kCipher({.token = std::string(64, 'a')});

// Python's package cryptography computed the ciphertext from the description in docs/catalog.md.
TEST(CatalogCipherTest, DecryptsTheDocumentedFormat) {
  const std::string ciphertext =
      decode_hex("000102030405060708090a0bd5d2eaf9fb3f673afe2f8a012a7cb06a01cdd75da5").value_or("");
  EXPECT_EQ(kCipher.decrypt("label", ciphertext).bytes, "value");
}

TEST(CatalogCipherTest, EqualValuesHaveDifferentCiphertexts) {
  EXPECT_NE(kCipher.encrypt("label", "value"), kCipher.encrypt("label", "value"));
}

TEST(CatalogCipherTest, OtherLabelAndEveryTruncationAndBitFlipAreRefused) {
  const std::string ciphertext = kCipher.encrypt("label", "value");
  EXPECT_THROW(kCipher.decrypt("other", ciphertext), InvalidInputError);
  for (std::size_t offset = 0; offset < ciphertext.size(); ++offset) {
    EXPECT_THROW(kCipher.decrypt("label", ciphertext.substr(0, offset)), InvalidInputError) << "size=" << offset;
    std::string altered = ciphertext;
    altered[offset] ^= 1;
    EXPECT_THROW(kCipher.decrypt("label", altered), InvalidInputError) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace pipesort::catalog
