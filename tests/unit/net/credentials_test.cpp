#include "io/small_file.h"
#include "net/security/certificate.h"
#include "network_fixture.h"
#include "util/error.h"

namespace pipesort::net {
namespace {

namespace fs = std::filesystem;
using testing::UnorderedElementsAre;

using CredentialsTest = NetworkTest;

TEST_F(CredentialsTest, FilesArePrivate) {
  const fs::path path = credentials.ca_path.parent_path();
  rotate_credentials(path);
  rotate_credentials(path);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
    EXPECT_EQ(entry.status().permissions(), static_cast<fs::perms>(entry.is_directory() ? 0700 : 0600)) << entry;
  }
}

TEST_F(CredentialsTest, AcceptsOnlyItsToken) {
  EXPECT_TRUE(credentials.authenticate(credentials.token));
  EXPECT_FALSE(credentials.authenticate(""));
  EXPECT_FALSE(credentials.authenticate(credentials.token.substr(1)));
  EXPECT_FALSE(credentials.authenticate(create_credentials(directory.get_path() / "other").token));
}

TEST_F(CredentialsTest, RotationKeepsAndAddsHosts) {
  const fs::path path = directory.get_path() / "hosts";
  const Credentials original = create_credentials(path, {"*.example.com", "10.0.0.1"});
  rotate_credentials(path, {"fd00::1", "10.0.0.1"});
  EXPECT_THROW(rotate_credentials(path, {"late.example.com"}), InvalidInputError);
  rotate_credentials(path);
  rotate_credentials(path);
  EXPECT_THAT(parse_certificate_hosts(io::read_small_file(original.certificate_path)),
              UnorderedElementsAre("localhost", "127.0.0.1", "::1", "*.example.com", "10.0.0.1", "fd00::1"));
  EXPECT_FALSE(load_credentials(path).authenticate(original.token));
  EXPECT_EQ(rotate_credentials(path), RotationStage::kPrepared);
}

TEST_F(CredentialsTest, RefusesToOverwriteAndRejectsBadHosts) {
  EXPECT_THROW(create_credentials(credentials.ca_path.parent_path()), RefusedError);
  EXPECT_THROW(create_credentials(directory.get_path() / "bad", {"a,DNS:b"}), InvalidInputError);
  EXPECT_FALSE(fs::exists(directory.get_path() / "bad"));
}

TEST_F(CredentialsTest, LoadRejectsMissingMalformedAndPublicFiles) {
  const std::vector<std::function<void(const fs::path&)>> faults = {
      [](const fs::path& path) { fs::remove(path / "ca.pem"); },
      [](const fs::path& path) { fs::remove(path / "token"); },
      [](const fs::path& path) { io::write_file_atomically(path / "token", "short", io::kPrivateFileMode); },
      [](const fs::path& path) { fs::permissions(path / "key.pem", fs::perms::others_read, fs::perm_options::add); },
      [&](const fs::path& path) {
        fs::copy(credentials.key_path, path / "key.pem", fs::copy_options::overwrite_existing);
      },
  };
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const fs::path path = directory.get_path() / std::to_string(index);
    create_credentials(path);
    faults[index](path);
    EXPECT_THROW(load_credentials(path), InvalidInputError) << "index=" << index;
  }
}

}  // namespace
}  // namespace pipesort::net
