#pragma once

#include <ctime>
#include <map>
#include <string>

#include "net/s3/s3_settings.h"
#include "util/buffer.h"

// AWS Signature Version 4. The signer of Debian 12's libcurl fails on queries and on keys with "=".
namespace pipesort::net {

// By name. Header names are in lowercase.
using HttpFields = std::map<std::string, std::string>;

struct S3Request {
  std::string method;
  // Without escapes. It begins with a slash.
  std::string path;
  HttpFields query;
  HttpFields headers;
  // The signature covers it only through the header content-md5.
  Bytes body;
};

// Returns the path and the query, escaped as the signature requires.
std::string format_request_target(const S3Request& request);

// Returns the headers of `request`, which must include host and x-amz-content-sha256, with those of the signature.
HttpFields sign_request(const S3Request& request, const S3Credentials& credentials, const std::string& region,
                        std::time_t time);

// Returns the value of the header content-md5.
std::string compute_content_md5(Bytes body);

}  // namespace pipesort::net
