#include "net/s3/http_connection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "net/s3/curl_library.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"

namespace pipesort::net {
namespace {

constexpr long kTransferBufferBytes = 128 * kKiB;
// The marker of an export with 100,000 objects has 20 MB.
constexpr std::size_t kMaxResponseBodyBytes = 64 * kMiB;
constexpr std::size_t kMaxResponseHeaderCount = 1000;

// The state of one request, for libcurl's callbacks.
struct HttpTransfer {
  CURL* handle = nullptr;
  MutableBytes destination;
  std::stop_token stop;
  HttpResponse response;
  bool is_destination_exceeded = false;
};

std::size_t receive_response_header(const char* data, std::size_t /*unit*/, std::size_t size, HttpTransfer* transfer) {
  const std::string_view line(data, size);
  const std::size_t separator = line.find(':');
  const std::size_t start = line.find_first_not_of(" \t\r\n", separator + 1);
  if (separator == std::string_view::npos || start == std::string_view::npos) return size;
  std::string name(line.substr(0, separator));
  std::ranges::transform(name, name.begin(), [](unsigned char character) { return std::tolower(character); });
  transfer->response.headers[name] = line.substr(start, line.find_last_not_of(" \t\r\n") + 1 - start);
  return transfer->response.headers.size() <= kMaxResponseHeaderCount ? size : 0;
}

std::size_t receive_response_body(const char* data, std::size_t /*unit*/, std::size_t size, HttpTransfer* transfer) {
  HttpResponse& response = transfer->response;
  load_curl().easy_getinfo(transfer->handle, CURLINFO_RESPONSE_CODE, &response.status);
  if (transfer->destination.empty() || response.status / 100 != 2) {
    response.body.append(data, size);
    return response.body.size() <= kMaxResponseBodyBytes ? size : 0;
  }
  const std::size_t copied_size = std::min(size, transfer->destination.size() - response.destination_size);
  std::memcpy(transfer->destination.data() + response.destination_size, data, copied_size);
  response.destination_size += copied_size;
  transfer->is_destination_exceeded = copied_size < size;
  return copied_size;
}

// libcurl calls it at least once a second.
int check_transfer_stop(HttpTransfer* transfer, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return transfer->stop.stop_requested() ? 1 : 0;
}

template <typename Value>
void set_curl_option(CURL* handle, CURLoption option, Value value) {
  if (const CURLcode code = load_curl().easy_setopt(handle, option, value); code != CURLE_OK) {
    throw Error(ErrorCode::kFailed, "libcurl refuses option={}: {}", static_cast<int>(option),
                load_curl().easy_strerror(code));
  }
}

CURL* create_curl_handle() {
  CURL* const handle = load_curl().easy_init();
  if (handle == nullptr) throw Error(ErrorCode::kFailed, "libcurl cannot create a handle");
  return handle;
}

void set_connection_options(CURL* handle, const S3Settings& settings, Seconds stall_timeout) {
  const long stall_seconds = std::lround(std::ceil(stall_timeout.count()));
  set_curl_option(handle, CURLOPT_PROTOCOLS_STR, settings.endpoint.uses_tls ? "https" : "http");
  // An empty value also overrides the environment.
  set_curl_option(handle, CURLOPT_PROXY, "");
  set_curl_option(handle, CURLOPT_PATH_AS_IS, 1L);
  set_curl_option(handle, CURLOPT_NOSIGNAL, 1L);
  set_curl_option(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  set_curl_option(handle, CURLOPT_SSLVERSION, static_cast<long>(CURL_SSLVERSION_TLSv1_2));
  if (!settings.ca_file.empty()) {
    set_curl_option(handle, CURLOPT_CAINFO, settings.ca_file.c_str());
    set_curl_option(handle, CURLOPT_CAPATH, nullptr);
  }
  set_curl_option(handle, CURLOPT_CONNECTTIMEOUT, stall_seconds);
  set_curl_option(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  set_curl_option(handle, CURLOPT_LOW_SPEED_TIME, stall_seconds);
  set_curl_option(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  set_curl_option(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
}

void set_transfer_callbacks(HttpTransfer& transfer) {
  set_curl_option(transfer.handle, CURLOPT_HEADERFUNCTION, receive_response_header);
  set_curl_option(transfer.handle, CURLOPT_HEADERDATA, &transfer);
  set_curl_option(transfer.handle, CURLOPT_WRITEFUNCTION, receive_response_body);
  set_curl_option(transfer.handle, CURLOPT_WRITEDATA, &transfer);
  set_curl_option(transfer.handle, CURLOPT_XFERINFOFUNCTION, check_transfer_stop);
  set_curl_option(transfer.handle, CURLOPT_XFERINFODATA, &transfer);
  set_curl_option(transfer.handle, CURLOPT_NOPROGRESS, 0L);
}

using CurlHeaderList = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

CurlHeaderList make_header_list(const HttpFields& headers) {
  // Waiting for "100 Continue" would cost each upload a round trip.
  CurlHeaderList list(load_curl().slist_append(nullptr, "Expect:"), load_curl().slist_free_all);
  for (const auto& [name, value] : headers) {
    if (!list || load_curl().slist_append(list.get(), fmt::format("{}: {}", name, value).c_str()) == nullptr)
      throw std::bad_alloc();
  }
  return list;
}

}  // namespace

HttpConnection::HttpConnection(const S3Settings& settings)
    : settings_(settings), handle_(create_curl_handle(), load_curl().easy_cleanup) {}

HttpResponse HttpConnection::send(const S3Request& request, const HttpFields& headers, MutableBytes destination,
                                  Seconds stall_timeout, const std::stop_token& stop) {
  CURL* const handle = handle_.get();
  // A reset keeps the connection, and drops the pointers to this function's variables.
  const std::unique_ptr<CURL, void (*)(CURL*)> reset_guard(handle, load_curl().easy_reset);
  HttpTransfer transfer{handle, destination, stop};
  const CurlHeaderList header_list = make_header_list(headers);
  std::array<char, CURL_ERROR_SIZE> error_text{};
  set_connection_options(handle, settings_, stall_timeout);
  set_transfer_callbacks(transfer);
  set_curl_option(handle, CURLOPT_ERRORBUFFER, error_text.data());
  set_curl_option(handle, CURLOPT_URL, (settings_.endpoint.format() + format_request_target(request)).c_str());
  set_curl_option(handle, CURLOPT_HTTPHEADER, header_list.get());
  set_curl_option(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    set_curl_option(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set_curl_option(handle, CURLOPT_POSTFIELDS,
                    request.body.empty() ? "" : reinterpret_cast<const char*>(request.body.data()));
  }
  const CURLcode code = load_curl().easy_perform(handle);
  throw_if_cancelled(stop);
  load_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer.response.status);
  if (code == CURLE_OK || transfer.is_destination_exceeded) return std::move(transfer.response);
  const char* const reason = error_text[0] != '\0' ? error_text.data() : load_curl().easy_strerror(code);
  if (code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE) {
    throw Error(ErrorCode::kFailed, "cannot verify the certificate of s3_endpoint={}: {}; s3_ca_file names its CA",
                settings_.endpoint.format(), reason);
  }
  throw UnavailableError("{}", reason);
}

}  // namespace pipesort::net
