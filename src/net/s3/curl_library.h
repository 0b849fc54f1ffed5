#pragma once

#include <curl/curl.h>

namespace pipesort::net {

// The functions of libcurl that are in use, without their prefix.
struct CurlLibrary {
  decltype(&curl_easy_init) easy_init = nullptr;
  decltype(&curl_easy_cleanup) easy_cleanup = nullptr;
  decltype(&curl_easy_reset) easy_reset = nullptr;
  decltype(&curl_easy_setopt) easy_setopt = nullptr;
  decltype(&curl_easy_getinfo) easy_getinfo = nullptr;
  decltype(&curl_easy_perform) easy_perform = nullptr;
  decltype(&curl_easy_strerror) easy_strerror = nullptr;
  decltype(&curl_slist_append) slist_append = nullptr;
  decltype(&curl_slist_free_all) slist_free_all = nullptr;
};

// Loads and initializes libcurl at the first call. Linking it and its 24 libraries would cost every command and worker
// 4 MB and 4 ms. Throws Error. Thread-safe.
const CurlLibrary& load_curl();

}  // namespace pipesort::net
