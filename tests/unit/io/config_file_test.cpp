#include "io/config_file.h"

#include <gmock/gmock.h>

#include "io/small_file.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::io {
namespace {

using testing::ElementsAre;

auto throws_with(const std::string& text) {
  return testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr(text));
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTable load_text(std::string_view text) const {
    write_file_atomically(get_directory() / "test.toml", text);
    return load_config_file(get_directory() / "test.toml");
  }

  const std::filesystem::path& get_directory() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, ReadsTypedValuesWithByteOrderMarkAndCrlf) {
  const ConfigTable table =
      load_text("\xef\xbb\xbfmemory = \"1KiB\"\r\nlimit = 77\r\ntls = true\r\n[link]\r\nrate = \"8Mb/s\"\r\n");
  EXPECT_EQ(table.get_size("memory"), 1024);
  EXPECT_EQ(table.get_size("limit"), 77);
  EXPECT_TRUE(table.get_bool("tls"));
  EXPECT_EQ(table.get_table("link").get_rate("rate"), 1e6);
  EXPECT_EQ(table.get_table("absent").get_duration("timeout", Seconds(3)).count(), 3);
  EXPECT_NO_THROW(table.reject_unknown_keys());
}

TEST_F(ConfigTest, RelativePathsResolveAgainstTheFile) {
  EXPECT_THAT(load_text(R"(disks = ["a/../b", "/c"])").get_paths("disks"), ElementsAre(get_directory() / "b", "/c"));
}

TEST_F(ConfigTest, ErrorsNameFileLineKeyAndValue) {
  const ConfigTable table = load_text("threads = 0\n[disk]\nsize = \"big\"\nnames = [1]\n");
  const ConfigTable disk = table.get_table("disk");
  EXPECT_THAT([&] { table.get_integer("threads", 1, 8); },
              throws_with("test.toml:1: threads=0: expected a value in [1, 8]"));
  EXPECT_THAT([&] { table.get_string("threads"); }, throws_with("threads=0: expected a string"));
  EXPECT_THAT([&] { disk.get_size("size"); }, throws_with("test.toml:3: disk.size=\"big\""));
  EXPECT_THAT([&] { disk.get_strings("names"); }, throws_with("expected an array of strings"));
  EXPECT_THAT([&] { table.get_path("root"); }, throws_with("test.toml: root: required key is missing"));
}

TEST_F(ConfigTest, UnknownNestedKeyIsRefused) {
  const ConfigTable table = load_text("[disk]\nsize = 1\nszie = 2\n");
  table.get_table("disk").get_size("size");
  EXPECT_THAT([&] { table.reject_unknown_keys(); }, throws_with("test.toml:3: unknown key disk.szie"));
}

TEST_F(ConfigTest, MalformedAndMissingFilesAreInvalidInput) {
  EXPECT_THAT([&] { load_text("a = 1\nb = \n"); }, throws_with("test.toml:2"));
  EXPECT_THAT([&] { load_config_file(get_directory() / "absent.toml"); }, throws_with("absent.toml"));
}

TEST_F(ConfigTest, QuotedStringsRoundTrip) {
  const std::string text = "a \"b\" \\ 'c'\n\xc3\xa9";
  EXPECT_EQ(load_text("name = " + quote_toml(text)).get_string("name"), text);
}

}  // namespace
}  // namespace pipesort::io
