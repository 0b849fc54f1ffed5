#pragma once

#include <sys/uio.h>

#include "net/security/aes_gcm.h"
#include "util/numeric.h"

// The record protection of TLS_AES_128_GCM_SHA256 after the handshake (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3),
// without I/O. Unlike OpenSSL's, it reads and writes the caller's buffers directly; see journal/tls-record-layer.md.
namespace pipesort::net {

inline constexpr std::size_t kMaxTlsContentSize = 16 * kKiB;
// The header, the content type and the tag.
inline constexpr std::size_t kTlsRecordOverhead = 5 + 1 + AesGcm::kTagSize;
// A full record, and the key update that may precede it.
inline constexpr std::size_t kMinTlsOutputSize = kMaxTlsContentSize + 2 * kTlsRecordOverhead + 5;
// At most 4 GiB. RFC 8446 section 5.5 allows 2^24.5 full records under one AES-GCM key.
inline constexpr std::uint64_t kTlsRecordsPerKey = 1 << 18;

struct TrafficSecret {
  ~TrafficSecret();

  std::array<unsigned char, 32> bytes{};
};

// Walks through the bytes of an I/O vector, which must outlive it.
class PieceCursor {
 public:
  explicit PieceCursor(std::span<const iovec> pieces);

  std::size_t get_remaining_size() const { return remaining_size_; }
  // Returns how many of the next `max_size` bytes precede the start of a later piece that has at least `max_size`.
  std::size_t count_bytes_before_large_piece(std::size_t max_size) const;
  // Passes and returns up to `max_size` contiguous bytes. Requires remaining bytes.
  MutableBytes take_bytes(std::size_t max_size);

 private:
  std::span<const iovec> pieces_;
  // Within the first piece.
  std::size_t offset_ = 0;
  std::size_t remaining_size_ = 0;
};

// The key and the sequence number of one direction.
class TrafficKey {
 public:
  TrafficKey(const TrafficSecret& secret, CipherDirection direction);

  // Starts the message of the next record, with a nonce that no other record has.
  AesGcm& start_record(Bytes header);
  // Changes to the next generation of the secret.
  void update();
  std::uint64_t get_record_count() const { return record_count_; }

 private:
  void derive_key();

  TrafficSecret secret_;
  const CipherDirection direction_;
  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce initialization_vector_{};
  std::uint64_t record_count_ = 0;
};

// Not thread-safe.
class RecordEncryptor {
 public:
  explicit RecordEncryptor(const TrafficSecret& secret) : key_(secret, CipherDirection::kEncrypt) {}

  // Encrypts `input` as long as `output` has space for kMinTlsOutputSize, and returns the records. A large piece starts
  // a record, so that the receiver can decrypt a frame's header before it has buffers for the payload.
  Bytes encrypt(PieceCursor& input, MutableBytes output);

 private:
  std::size_t encrypt_record(std::byte content_type, PieceCursor& input, std::size_t size, MutableBytes output);

  TrafficKey key_;
};

// Accepts application data without padding, and key updates that request no answer. Everything else throws
// UnavailableError, after which the object must not be used. Not thread-safe.
class RecordDecryptor {
 public:
  explicit RecordDecryptor(const TrafficSecret& secret) : key_(secret, CipherDirection::kDecrypt) {}

  // Returns the size of the record that `bytes` start with, or a lower bound above bytes.size() if they lack its
  // header.
  static std::size_t get_record_size(Bytes bytes);

  // Decrypts the application data of one record to `output`, and what does not fit there in place. Returns the latter.
  // After an exception, `output` may contain unauthenticated bytes.
  MutableBytes decrypt(MutableBytes record, PieceCursor& output);

 private:
  TrafficKey key_;
};

}  // namespace pipesort::net
