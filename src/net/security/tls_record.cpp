#include "net/security/tls_record.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <string_view>

#include "net/security/openssl.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kHeaderSize = 5;
constexpr std::byte kAlert{SSL3_RT_ALERT};
constexpr std::byte kHandshake{SSL3_RT_HANDSHAKE};
constexpr std::byte kApplicationData{SSL3_RT_APPLICATION_DATA};
// Every protected record claims to be application data of TLS 1.2. Its length follows.
constexpr std::array kHeaderStart = {kApplicationData, std::byte{3}, std::byte{3}};
// The message type, a 24-bit length of 1, and update_not_requested.
constexpr std::array kKeyUpdate = {std::byte{SSL3_MT_KEY_UPDATE}, std::byte{0}, std::byte{0}, std::byte{1},
                                   std::byte{SSL_KEY_UPDATE_NOT_REQUESTED}};

// Runs `cipher` in steps, and prefetches the plain text of each during the previous one. Frames' buffers are rarely in
// the CPU cache, and the CPU's own prefetcher stops at each 4 KiB page.
template <CipherDirection kDirection>
void update_with_prefetch(AesGcm& cipher, Bytes input, std::byte* output) {
  // A multiple of the 96 and 768 bytes that the two ciphers process at a time.
  constexpr std::size_t kStepSize = 3 * kKiB;
  constexpr bool kIsDecrypting = kDirection == CipherDirection::kDecrypt;
  const std::byte* const plain_text = kIsDecrypting ? output : input.data();
  const std::size_t prefetch_size = input.size() < kStepSize ? 0 : input.size();
  for (std::size_t offset = 0; offset < input.size(); offset += kStepSize) {
    for (std::size_t line = offset; line < std::min(offset + kStepSize, prefetch_size); line += kCacheLineSize) {
      __builtin_prefetch(plain_text + line + kStepSize, kIsDecrypting);
    }
    cipher.update(input.subspan(offset, std::min(kStepSize, input.size() - offset)), output + offset);
  }
}

OSSL_PARAM make_parameter(const char* name, const void* data, std::size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), size);
}

// HKDF-Expand-Label with an empty context.
void expand_label(const TrafficSecret& secret, std::string_view label, std::span<unsigned char> output) {
  constexpr std::string_view kPrefix = "tls13 ";
  const OpensslPointer<EVP_KDF, EVP_KDF_free> function(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function.get()));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(OSSL_DIGEST_NAME_SHA2_256), 0),
      make_parameter(OSSL_KDF_PARAM_KEY, secret.bytes.data(), secret.bytes.size()),
      make_parameter(OSSL_KDF_PARAM_PREFIX, kPrefix.data(), kPrefix.size()),
      make_parameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  check_openssl(context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1,
                "derive a TLS key");
}

}  // namespace

TrafficSecret::~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

PieceCursor::PieceCursor(std::span<const iovec> pieces) : pieces_(pieces) {
  for (const iovec& piece : pieces) remaining_size_ += piece.iov_len;
}

std::size_t PieceCursor::count_bytes_before_large_piece(std::size_t max_size) const {
  std::size_t size = pieces_.front().iov_len - offset_;
  for (const iovec& piece : pieces_.subspan(1)) {
    if (size >= max_size || (size > 0 && piece.iov_len >= max_size)) break;
    size += piece.iov_len;
  }
  return std::min(size, max_size);
}

MutableBytes PieceCursor::take_bytes(std::size_t max_size) {
  for (; offset_ == pieces_.front().iov_len; offset_ = 0) pieces_ = pieces_.subspan(1);
  const iovec& piece = pieces_.front();
  const MutableBytes bytes(static_cast<std::byte*>(piece.iov_base) + offset_,
                           std::min(max_size, piece.iov_len - offset_));
  offset_ += bytes.size();
  remaining_size_ -= bytes.size();
  return bytes;
}

TrafficKey::TrafficKey(const TrafficSecret& secret, CipherDirection direction)
    : secret_(secret), direction_(direction) {
  derive_key();
}

AesGcm& TrafficKey::start_record(Bytes header) {
  AesGcm::Nonce nonce = initialization_vector_;
  const std::uint64_t sequence_number = record_count_++;
  for (std::size_t index = 0; index < sizeof sequence_number; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number >> 8 * index);
  }
  cipher_->start(nonce, header);
  return *cipher_;
}

void TrafficKey::update() {
  expand_label(TrafficSecret(secret_), "traffic upd", secret_.bytes);
  derive_key();
}

void TrafficKey::derive_key() {
  AesGcm::Key key{};
  expand_label(secret_, "key", key);
  cipher_ = create_aes_gcm(key, direction_);
  OPENSSL_cleanse(key.data(), key.size());
  expand_label(secret_, "iv", initialization_vector_);
  record_count_ = 0;
}

Bytes RecordEncryptor::encrypt(PieceCursor& input, MutableBytes output) {
  std::size_t size = 0;
  while (input.get_remaining_size() > 0 && output.size() - size >= kMinTlsOutputSize) {
    if (key_.get_record_count() >= kTlsRecordsPerKey) {
      const iovec piece{.iov_base = const_cast<std::byte*>(kKeyUpdate.data()), .iov_len = kKeyUpdate.size()};
      PieceCursor message({&piece, 1});
      size += encrypt_record(kHandshake, message, kKeyUpdate.size(), output.subspan(size));
      key_.update();
    }
    size += encrypt_record(kApplicationData, input, input.count_bytes_before_large_piece(kMaxTlsContentSize),
                           output.subspan(size));
  }
  return output.first(size);
}

std::size_t RecordEncryptor::encrypt_record(std::byte content_type, PieceCursor& input, std::size_t size,
                                            MutableBytes output) {
  const MutableBytes record = output.first(size + kTlsRecordOverhead);
  const std::size_t length = record.size() - kHeaderSize;
  std::ranges::copy(kHeaderStart, record.begin());
  record[kHeaderSize - 2] = static_cast<std::byte>(length >> 8);
  record[kHeaderSize - 1] = static_cast<std::byte>(length);
  AesGcm& cipher = key_.start_record(record.first(kHeaderSize));
  for (std::size_t offset = 0; offset < size;) {
    const Bytes bytes = input.take_bytes(size - offset);
    update_with_prefetch<CipherDirection::kEncrypt>(cipher, bytes, &record[kHeaderSize + offset]);
    offset += bytes.size();
  }
  cipher.update({&content_type, 1}, &record[kHeaderSize + size]);
  check_openssl(cipher.finish(record.last<AesGcm::kTagSize>()), "encrypt a TLS record");
  return record.size();
}

std::size_t RecordDecryptor::get_record_size(Bytes bytes) {
  if (bytes.size() < kHeaderSize) return kTlsRecordOverhead;
  const std::size_t size = kHeaderSize + (std::to_integer<std::size_t>(bytes[kHeaderSize - 2]) << 8) +
                           std::to_integer<std::size_t>(bytes[kHeaderSize - 1]);
  if (!std::ranges::equal(bytes.first(kHeaderStart.size()), kHeaderStart) || size < kTlsRecordOverhead ||
      size > kMaxTlsContentSize + kTlsRecordOverhead) {
    throw UnavailableError("TLS: invalid record header with type={} and record_size={}", std::to_integer<int>(bytes[0]),
                           size);
  }
  return size;
}

MutableBytes RecordDecryptor::decrypt(MutableBytes record, PieceCursor& output) {
  AesGcm& cipher = key_.start_record(record.first(kHeaderSize));
  // The content and its type.
  MutableBytes text = record.subspan(kHeaderSize, record.size() - kHeaderSize - AesGcm::kTagSize);
  // The type is not known yet, but alerts and key updates are never longer.
  const bool may_be_control = text.size() - 1 <= kKeyUpdate.size();
  while (!may_be_control && text.size() > 1 && output.get_remaining_size() > 0) {
    const MutableBytes destination = output.take_bytes(text.size() - 1);
    update_with_prefetch<CipherDirection::kDecrypt>(cipher, text.first(destination.size()), destination.data());
    text = text.subspan(destination.size());
  }
  cipher.update(text, text.data());
  if (!cipher.finish(record.last<AesGcm::kTagSize>())) throw UnavailableError("TLS: a record does not match its tag");
  const std::byte content_type = text.back();
  const MutableBytes content = text.first(text.size() - 1);
  if (content_type == kApplicationData) return content;
  if (may_be_control && content_type == kHandshake && std::ranges::equal(content, kKeyUpdate)) {
    key_.update();
    return {};
  }
  if (may_be_control && content_type == kAlert && !content.empty()) {
    throw UnavailableError("TLS: alert {}", SSL_alert_desc_string_long(std::to_integer<int>(content.back())));
  }
  throw UnavailableError("TLS: unexpected record with content_type={}", std::to_integer<int>(content_type));
}

}  // namespace pipesort::net
