#pragma once

#include <string>
#include <vector>

namespace pipesort::net {

// All members are PEM text.
struct IssuedCertificate {
  std::string ca;
  std::string certificate;
  std::string key;
};

// Creates a CA, and one ECDSA P-256 certificate for server and client authentication that names `hosts`. Both are valid
// for ten years. The CA's key is discarded, so it can sign nothing else. Throws InvalidInputError for a bad host.
IssuedCertificate issue_certificate(const std::vector<std::string>& hosts);

// Returns the DNS names and IP addresses in a PEM certificate. Throws InvalidInputError.
std::vector<std::string> parse_certificate_hosts(const std::string& certificate);

}  // namespace pipesort::net
