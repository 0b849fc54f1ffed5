#include "net/s3/curl_library.h"

#include <dlfcn.h>

#include "util/error.h"

namespace pipesort::net {
namespace {

CurlLibrary open_curl_library() {
  void* const handle = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) throw Error(ErrorCode::kFailed, "an object store needs libcurl: {}", dlerror());
  const auto resolve = [handle]<typename Function>(const char* name, Function& function) {
    function = reinterpret_cast<Function>(dlsym(handle, name));
    if (function == nullptr) throw Error(ErrorCode::kFailed, "libcurl lacks the function {}", name);
  };
  CurlLibrary library;
  resolve("curl_easy_init", library.easy_init);
  resolve("curl_easy_cleanup", library.easy_cleanup);
  resolve("curl_easy_reset", library.easy_reset);
  resolve("curl_easy_setopt", library.easy_setopt);
  resolve("curl_easy_getinfo", library.easy_getinfo);
  resolve("curl_easy_perform", library.easy_perform);
  resolve("curl_easy_strerror", library.easy_strerror);
  resolve("curl_slist_append", library.slist_append);
  resolve("curl_slist_free_all", library.slist_free_all);
  decltype(&curl_global_init) initialize = nullptr;
  resolve("curl_global_init", initialize);
  if (const CURLcode code = initialize(CURL_GLOBAL_DEFAULT); code != CURLE_OK) {
    throw Error(ErrorCode::kFailed, "libcurl cannot be initialized: {}", library.easy_strerror(code));
  }
  return library;
}

}  // namespace

const CurlLibrary& load_curl() {
  static const CurlLibrary kLibrary = open_curl_library();
  return kLibrary;
}

}  // namespace pipesort::net
