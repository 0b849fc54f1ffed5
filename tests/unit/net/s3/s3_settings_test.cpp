#include "net/s3/s3_settings.h"

#include <gmock/gmock.h>

#include "io/small_file.h"
#include "net/s3/request_signer.h"
#include "net/security/token_limits.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::net {
namespace {

TEST(ObjectUrlTest, KeyIsLiteral) {
  EXPECT_EQ(parse_object_url("s3://feeds"), (ObjectUrl{"feeds", ""}));
  EXPECT_EQ(parse_object_url("s3://feeds/dt=1/a%20b?c#d/"), (ObjectUrl{"feeds", "dt=1/a%20b?c#d/"}));
}

TEST(ObjectUrlTest, AddressThatAServerCouldResolveOtherwiseIsRefused) {
  for (const char* text : {"s3://", "s3:///a", "s3://../a", "s3://a?b/c", "s3://a@b/c", "s3://a//b", "s3://a/./b",
                           "s3://a/b/..", "s3://a/\xFF", "a/b"}) {
    EXPECT_THROW(parse_object_url(text), InvalidInputError) << text;
  }
}

TEST(ObjectUrlTest, RootEndsAtAComponent) {
  const std::vector<ObjectUrl> roots = {parse_object_url("s3://feeds/team"), parse_object_url("s3://results")};
  EXPECT_TRUE(is_below_roots({"feeds", "team/a"}, roots));
  EXPECT_TRUE(is_below_roots({"results", ""}, roots));
  EXPECT_FALSE(is_below_roots({"feeds", "teams/a"}, roots));
  EXPECT_FALSE(is_below_roots({"results-old", "a"}, roots));
}

TEST(ObjectUrlTest, OnlyAnObjectPrefixOfATokenPermitsObjects) {
  const TokenLimits limits{.read_prefixes = {"s", "s3:", "s3://feeds/"}};
  EXPECT_TRUE(limits.permits_name(Access::kRead, "s3://feeds/a"));
  EXPECT_FALSE(limits.permits_name(Access::kRead, "s3://results/a"));
}

TEST(S3SettingsTest, OnlyLoopbackMayLackTls) {
  EXPECT_EQ(parse_s3_endpoint("https://store.example/").format(), "https://store.example");
  EXPECT_EQ(parse_s3_endpoint("http://127.0.0.1:9000").authority, "127.0.0.1:9000");
  EXPECT_EQ(parse_s3_endpoint("http://[::1]:9000").authority, "[::1]:9000");
  for (const char* url : {"http://store.example", "http://127.0.0.1.example", "http://127.0.0.1@store.example",
                          "https://store.example/bucket", "store.example", "ftp://127.0.0.1"}) {
    EXPECT_THROW(parse_s3_endpoint(url), InvalidInputError) << url;
  }
}

class S3CredentialsTest : public testing::Test {
 protected:
  S3Credentials load_text(std::string_view text) {
    io::write_file_atomically(directory_.get_path() / "credentials", text);
    return load_s3_credentials(directory_.get_path() / "credentials");
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(S3CredentialsTest, FileAsEditorsSaveItIsRead) {
  EXPECT_EQ(load_text("\xEF\xBB\xBF[default] # first\r\n; comment\r\nAWS_ACCESS_KEY_ID=id ; comment\r\n\r\n"
                      "aws_secret_access_key = a/b+c=\r\n[other]\r\naws_access_key_id = x\r\naws_session_token = y"),
            (S3Credentials{"id", "a/b+c=", ""}));
  EXPECT_EQ(load_text("[only]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token=c"),
            (S3Credentials{"a", "b", "c"}));
}

TEST_F(S3CredentialsTest, ErrorHasNothingOfTheFile) {
  for (const char* text : {"", "hidden", "[default]\naws_secret_access_key = hidden", "[hidden]\n[b]",
                           "[default]\naws_access_key_id = hidden\rx\naws_secret_access_key = hidden"}) {
    EXPECT_THAT([&] { load_text(text); },
                testing::ThrowsMessage<InvalidInputError>(testing::Not(testing::HasSubstr("hidden"))));
  }
}

TEST(RequestSignerTest, TargetIsEscapedAndItsQuerySorted) {
  EXPECT_EQ(format_request_target({"GET", "/feeds/dt=1/a b+ü~", {{"uploads", ""}, {"prefix", "a/b"}}}),
            "/feeds/dt%3D1/a%20b%2B%C3%BC~?prefix=a%2Fb&uploads=");
}

}  // namespace
}  // namespace pipesort::net
