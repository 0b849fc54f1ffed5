#include "net/security/aes_gcm.h"

#include <openssl/evp.h>

#if defined(__x86_64__)
#include <intel-ipsec-mb.h>
#endif

#include "net/security/openssl.h"

namespace pipesort::net {
namespace {

const unsigned char* get_data(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* get_data(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

class OpensslAesGcm final : public AesGcm {
 public:
  OpensslAesGcm(const Key& key, CipherDirection direction) : is_encrypting_(direction == CipherDirection::kEncrypt) {
    check_openssl(context_ && EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr,
                                                 static_cast<int>(is_encrypting_), nullptr) == 1,
                  "create an AES-GCM context");
  }

  void start(const Nonce& nonce, Bytes associated_data) override {
    check_openssl(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), /*enc=*/-1, nullptr) == 1,
                  "set an AES-GCM nonce");
    update(associated_data, nullptr);
  }

  // Without `output`, `input` is the associated data.
  void update(Bytes input, std::byte* output) override {
    int size = 0;
    check_openssl(
        EVP_CipherUpdate(context_.get(), get_data(output), &size, get_data(input), static_cast<int>(input.size())) == 1,
        "run AES-GCM");
  }

  bool finish(Tag tag) override {
    if (!is_encrypting_) transfer_tag(EVP_CTRL_AEAD_SET_TAG, tag);
    int size = 0;
    const bool has_succeeded = EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
    if (is_encrypting_) transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag);
    return has_succeeded;
  }

 private:
  void transfer_tag(int command, Tag tag) {
    check_openssl(EVP_CIPHER_CTX_ctrl(context_.get(), command, kTagSize, tag.data()) == 1, "transfer an AES-GCM tag");
  }

  const bool is_encrypting_;
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#if defined(__x86_64__)
// The library's function table for this processor. Its GCM functions keep no state in it.
IMB_MGR* get_manager() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* const manager = alloc_mb_mgr(/*flags=*/0);
    if (manager == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(manager, /*arch=*/nullptr);
    return manager;
  }();
  return kManager;
}

class VectorAesGcm final : public AesGcm {
 public:
  VectorAesGcm(const Key& key, CipherDirection direction) : is_encrypting_(direction == CipherDirection::kEncrypt) {
    IMB_AES128_GCM_PRE(get_manager(), key.data(), &key_);
  }
  ~VectorAesGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void start(const Nonce& nonce, Bytes associated_data) override {
    IMB_AES128_GCM_INIT(get_manager(), &key_, &message_, nonce.data(), get_data(associated_data),
                        associated_data.size());
  }

  void update(Bytes input, std::byte* output) override {
    if (is_encrypting_) {
      IMB_AES128_GCM_ENC_UPDATE(get_manager(), &key_, &message_, get_data(output), get_data(input), input.size());
    } else {
      IMB_AES128_GCM_DEC_UPDATE(get_manager(), &key_, &message_, get_data(output), get_data(input), input.size());
    }
  }

  bool finish(Tag tag) override {
    if (is_encrypting_) {
      IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &key_, &message_, get_data(tag.data()), kTagSize);
      return true;
    }
    std::array<unsigned char, kTagSize> actual_tag{};
    IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &key_, &message_, actual_tag.data(), kTagSize);
    return CRYPTO_memcmp(actual_tag.data(), tag.data(), kTagSize) == 0;
  }

 private:
  // The library's header declares this alignment only if the macro LINUX is defined.
  alignas(64) gcm_key_data key_{};
  gcm_context_data message_{};
  const bool is_encrypting_;
};
#endif

}  // namespace

std::unique_ptr<AesGcm> create_openssl_aes_gcm(const AesGcm::Key& key, CipherDirection direction) {
  return std::make_unique<OpensslAesGcm>(key, direction);
}

std::unique_ptr<AesGcm> create_aes_gcm(const AesGcm::Key& key, CipherDirection direction) {
#if defined(__x86_64__)
  if (EVP_default_properties_is_fips_enabled(nullptr) != 1 &&
      (get_manager()->features & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2) {
    return std::make_unique<VectorAesGcm>(key, direction);
  }
#endif
  return create_openssl_aes_gcm(key, direction);
}

}  // namespace pipesort::net
