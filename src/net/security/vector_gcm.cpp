#include "net/security/vector_gcm.h"

#if defined(__x86_64__)

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <utility>

#include "net/security/openssl.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kKeySize = 16;
constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kTagSize = 16;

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

// The functions below implement provider-cipher(7), and return 1 for success.
struct GcmState {
  // A message needs a nonce of its own, and its associated data comes first.
  enum class Stage : std::uint8_t { kNeedsNonce, kHasNonce, kStarted };

  // The library's header declares this alignment only if the macro LINUX is defined.
  alignas(64) gcm_key_data key;
  gcm_context_data message;
  std::array<unsigned char, kNonceSize> nonce;
  // The expected tag when decrypting, and the computed one after encrypting.
  std::array<unsigned char, kTagSize> tag;
  Stage stage;
  bool is_encrypting;
  bool has_key;
  bool has_tag;
};

void* create_state(void* /*provider*/) { return new (std::nothrow) GcmState{}; }

void destroy_state(GcmState* state) {
  OPENSSL_cleanse(state, sizeof(*state));
  delete state;
}

bool export_size(OSSL_PARAM* parameters, const char* name, std::size_t size) {
  OSSL_PARAM* const parameter = OSSL_PARAM_locate(parameters, name);
  return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, size) == 1;
}

int get_cipher_parameters(OSSL_PARAM* parameters) {
  return export_size(parameters, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
         export_size(parameters, OSSL_CIPHER_PARAM_AEAD, 1) &&
         export_size(parameters, OSSL_CIPHER_PARAM_CUSTOM_IV, 1) &&
         export_size(parameters, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
         export_size(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeySize) &&
         export_size(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceSize);
}

int get_state_parameters(const GcmState* state, OSSL_PARAM* parameters) {
  OSSL_PARAM* const tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag != nullptr) {
    return state->is_encrypting && state->has_tag && OSSL_PARAM_set_octet_string(tag, state->tag.data(), kTagSize);
  }
  return export_size(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeySize) &&
         export_size(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceSize);
}

int set_state_parameters(GcmState* state, const OSSL_PARAM* parameters) {
  if (const OSSL_PARAM* const tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (state->is_encrypting || tag->data == nullptr || tag->data_size != kTagSize) return 0;
    std::copy_n(static_cast<const unsigned char*>(tag->data), kTagSize, state->tag.begin());
    state->has_tag = true;
  }
  const OSSL_PARAM* const nonce_size = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_IVLEN);
  std::size_t size = 0;
  return nonce_size == nullptr || (OSSL_PARAM_get_size_t(nonce_size, &size) == 1 && size == kNonceSize);
}

template <bool kIsEncrypting>
int initialize_state(GcmState* state, const unsigned char* key, std::size_t key_size, const unsigned char* nonce,
                     std::size_t nonce_size, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize)) return 0;
  state->is_encrypting = kIsEncrypting;
  state->has_tag = false;
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(get_manager(), key, &state->key);
    state->has_key = true;
  }
  if (nonce != nullptr) std::copy_n(nonce, kNonceSize, state->nonce.begin());
  state->stage = nonce != nullptr ? GcmState::Stage::kHasNonce : GcmState::Stage::kNeedsNonce;
  return set_state_parameters(state, parameters);
}

// Without `output`, `input` is the associated data.
int update_message(GcmState* state, unsigned char* output, std::size_t* output_size, std::size_t output_capacity,
                   const unsigned char* input, std::size_t size) {
  *output_size = size;
  if (output == nullptr) {
    if (!state->has_key || state->stage != GcmState::Stage::kHasNonce) return 0;
    IMB_AES128_GCM_INIT(get_manager(), &state->key, &state->message, state->nonce.data(), input, size);
    state->stage = GcmState::Stage::kStarted;
    return 1;
  }
  if (state->stage != GcmState::Stage::kStarted || output_capacity < size) return 0;
  if (state->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &state->key, &state->message, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(get_manager(), &state->key, &state->message, output, input, size);
  }
  return 1;
}

int finish_message(GcmState* state, unsigned char* /*output*/, std::size_t* output_size, std::size_t /*capacity*/) {
  *output_size = 0;
  if (std::exchange(state->stage, GcmState::Stage::kNeedsNonce) != GcmState::Stage::kStarted) return 0;
  if (state->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &state->key, &state->message, state->tag.data(), kTagSize);
    state->has_tag = true;
    return 1;
  }
  std::array<unsigned char, kTagSize> actual_tag{};
  IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &state->key, &state->message, actual_tag.data(), kTagSize);
  return state->has_tag && CRYPTO_memcmp(actual_tag.data(), state->tag.data(), kTagSize) == 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch(int function_id, Function* function) {
  return {.function_id = function_id, .function = reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_algorithms(void* /*provider*/, int operation_id, int* disables_cache) {
  static const std::array kFunctions = {make_dispatch(OSSL_FUNC_CIPHER_NEWCTX, create_state),
                                        make_dispatch(OSSL_FUNC_CIPHER_FREECTX, destroy_state),
                                        make_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_parameters),
                                        make_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_state_parameters),
                                        make_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_state_parameters),
                                        make_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_state<true>),
                                        make_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_state<false>),
                                        make_dispatch(OSSL_FUNC_CIPHER_UPDATE, update_message),
                                        make_dispatch(OSSL_FUNC_CIPHER_FINAL, finish_message),
                                        OSSL_DISPATCH{}};
  static const std::array kCiphers = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=vector-gcm", kFunctions.data()}, OSSL_ALGORITHM{}};
  *disables_cache = 0;
  return operation_id == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** /*provider*/) {
  static const std::array kFunctions = {make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_algorithms),
                                        OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  return 1;
}

// In the default context, the cipher could be selected for the HTTP API, which also speaks TLS 1.2.
OSSL_LIB_CTX* create_library() {
  if ((get_manager()->features & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) return nullptr;
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1) return nullptr;
  OSSL_LIB_CTX* const library = OSSL_LIB_CTX_new();
  check_openssl(library != nullptr && OSSL_PROVIDER_add_builtin(library, "vector-gcm", initialize_provider) == 1 &&
                    OSSL_PROVIDER_load(library, "default") != nullptr &&
                    OSSL_PROVIDER_load(library, "vector-gcm") != nullptr,
                "load the vector-gcm provider");
  return library;
}

}  // namespace

OSSL_LIB_CTX* get_vector_gcm_library() {
  static OSSL_LIB_CTX* const kLibrary = create_library();
  return kLibrary;
}

}  // namespace pipesort::net

#else

OSSL_LIB_CTX* pipesort::net::get_vector_gcm_library() { return nullptr; }

#endif
