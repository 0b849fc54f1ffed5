#include "record/schema/schema_file.h"

#include <gmock/gmock.h>

#include "record/schema/schema.h"
#include "record/schema/text_encoding.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// Returns the record size and NAME=OFFSET:LENGTH:TYPE[/SCALE] for each field, with overlays in parentheses, or the
// error.
std::string describe_schema_file(std::string_view text, const std::optional<std::string>& encoding = {}) try {
  const pb::Schema schema = parse_schema_file(text, {.path = "file", .encoding = encoding});
  EXPECT_EQ(parse_schema_file(format_schema(schema), {}).SerializeAsString(), schema.SerializeAsString());
  std::string description = std::to_string(schema.record_size());
  for (const pb::SchemaField& field : schema.fields()) {
    const std::string entry =
        fmt::format("{}={}:{}:{}{}", field.name(), field.offset(), field.length(), get_field_type_name(field.type()),
                    field.scale() == 0 ? "" : fmt::format("/{}", field.scale()));
    description += field.overlay() ? " (" + entry + ")" : " " + entry;
  }
  return description;
} catch (const InvalidInputError& error) {
  return error.what();
}

TEST(CopybookTest, ElementaryItemsHaveTheSizesOfIbmCobol) {
  for (const auto& [clauses, expected] : std::vector<std::pair<std::string, std::string>>{
           {"PIC X(3)A", "4:text"},
           {"picture is 9(3)v99", "5:zoned/2"},
           {"PIC S999 SIGN IS LEADING SEPARATE CHARACTER", "4:zoned"},
           {"TRAILING SEPARATE PIC S9", "2:zoned"},
           {"PIC S999 SIGN LEADING", "3:zoned-leading"},
           {"PIC S9(4)V99 COMP-3 VALUE -1.5", "4:packed/2"},
           {"USAGE IS PACKED-DECIMAL PIC 9(7)", "4:packed"},
           {"PIC 99PPP COMPUTATIONAL-3", "2:packed/-3"},
           {"PIC SVPP9", "1:zoned/3"},
           {"PIC S9 COMP", "2:int-be"},
           {"PIC 9(5) BINARY", "4:uint-be"},
           {"PIC S9(8)V99 COMP-4", "8:int-be/2"},
           {"PIC S9(9) COMP-5", "4:int-le"},
           {"PIC 9(7) COMP-X", "3:uint-be"},
           {"COMP-2", "8:float-le"},
           {"PIC ZZ9.99-", "7:decimal/2"},
           {"PIC -ZZ9.99", "7:text"},
           {"PIC $$,$$9.99CR BLANK WHEN ZERO", "11:text"},
           {"PIC N(4)", "8:bytes"},
           {"PIC X(9) JUSTIFIED RIGHT VALUE ALL 'A. ''B'", "9:text"},
       }) {
    EXPECT_THAT(describe_schema_file("05 ITEM " + clauses + "."), testing::EndsWith(" ITEM=0:" + expected)) << clauses;
  }
}

TEST(CopybookTest, EbcdicSelectsTheNativeFormatsOfAMainframe) {
  EXPECT_EQ(describe_schema_file("05 A PIC S9(4) COMP-5. 05 B COMP-1. 05 C PIC Z9.", "ebcdic"),
            "8 A=0:2:int-be B=2:4:bytes C=6:2:text");
}

TEST(CopybookTest, GroupsPassOnUsageAndSign) {
  EXPECT_EQ(
      describe_schema_file("01 R. 05 G COMP-3. 10 A PIC 9(3). 05 SIGN LEADING SEPARATE. 10 B PIC S9. 10 C PIC 9."),
      "5 (R=0:5:bytes) (G=0:2:bytes) A=0:2:packed B=2:2:zoned C=4:1:zoned");
}

TEST(CopybookTest, RedefinitionsAreOverlaysUnlessTheOriginalHasNoName) {
  EXPECT_EQ(describe_schema_file("05 D PIC 9(4). 05 P REDEFINES D. 10 Y PIC 99. 10 PIC XX. 05 W REDEFINES D PIC X(5)."
                                 " 05 FILLER PIC X(2). 05 N REDEFINES FILLER PIC 9 COMP."),
            "7 D=0:4:zoned (P=0:4:text) (Y=0:2:zoned) (W=0:5:text) N=5:2:uint-be");
  EXPECT_EQ(describe_schema_file("01 A PIC X(2). 01 B. 02 C PIC 9(5) COMP-3."),
            "3 A=0:2:bytes (B=0:3:bytes) (C=0:3:packed)");
}

TEST(CopybookTest, TablesAreExpandedWithSubscripts) {
  EXPECT_EQ(
      describe_schema_file("05 OCCURS 2 TIMES ASCENDING KEY IS A INDEXED BY I, J. 10 A PIC X. 10 B PIC 9 OCCURS 2."
                           " 05 FILLER PIC X OCCURS 100000."),
      "100006 A-1=0:1:text B-1-1=1:1:zoned B-1-2=2:1:zoned A-2=3:1:text B-2-1=4:1:zoned B-2-2=5:1:zoned");
}

TEST(CopybookTest, EqualNamesAreQualified) {
  EXPECT_EQ(describe_schema_file("05 S. 10 G. 15 A PIC X. 05 T. 10 G. 15 A PIC X. 05 :X:-R PIC X. 05 X-R PIC X."),
            "4 (S=0:1:text) (S-G=0:1:text) S-A=0:1:text (T=1:1:text) (T-G=1:1:text) T-A=1:1:text X-R=2:1:text "
            "X-R-2=3:1:text");
}

TEST(CopybookTest, SynchronizedAddsSlackBytes) {
  EXPECT_EQ(describe_schema_file("05 A PIC X. 05 B PIC 9(5) COMP SYNC."), "8 A=0:1:text B=4:4:uint-be");
}

TEST(CopybookTest, AllSourceFormatsGiveOneLayout) {
  const auto make_card = [](std::string_view line) { return fmt::format("{:72}SEQ00010", line); };
  const std::string fixed = fmt::format(
      "{}\r\n",
      fmt::join(std::array{make_card("000100* It's a comment. 05 OLD PIC X."), make_card("000200/"),
                           make_card("*CHG1  05 DATE-"), make_card("000400-       X PIC X(2) VALUE 'A. 05"),
                           make_card("000500-    'B'."), make_card("000600D    05 DEBUG PIC X."),
                           make_card("           EJECT"), make_card("       88 IS-SET VALUES ARE 'A' THRU 'Z', '0'."),
                           make_card("    10 05 N PIC 9.")},
                "\r\n"));
  std::string cards = fixed;
  std::erase_if(cards, [](char character) { return character == '\r' || character == '\n'; });
  for (const std::string& text : std::vector<std::string>{
           fixed,
           fixed + "\x1A",
           TextEncoding::get("ebcdic").encode(cards),
           TextEncoding::get("ebcdic").encode("05 DATE-X pic xx.\r\u008505 N pic 9.\r\u0085"),
           "  05  DATE-X PIC XX. *> 05 OLD PIC X.\n* Comment\n  05  N PIC 9.",
           "\xEF\xBB\xBF>>SOURCE FORMAT FREE\r\t05 DATE-X\r\t\tPIC XX.\r\t05 N; PIC 9. .\r66 B RENAMES N.",
           fmt::format("000100 05 DATE-X {:>70}\n000200 05 N PIC 9.\n", "PIC XX."),
       }) {
    EXPECT_EQ(describe_schema_file(text), "3 DATE-X=0:2:text N=2:1:zoned") << text;
  }
}

TEST(CopybookTest, RefusalNamesTheLineAndTheCause) {
  for (const auto& [entry, cause] : std::vector<std::pair<std::string, std::string>>{
           {"05 B PIC X OCCURS 1 TO 5 DEPENDING ON A.", "OCCURS DEPENDING ON"},
           {"05 B PIC X OCCURS 5 TIMES DEPENDING A.", "OCCURS DEPENDING ON"},
           {"05 B PIC X OCCURS 0.", "OCCURS 0"},
           {"05 B PIC X OCCURS 10000.", "max_field_count=10000"},
           {"05 PIC X(1000) OCCURS 999999999.", "largest record_size"},
           {"05 B PIC X(999999999).", "largest record_size"},
           {"05 B PIC X(0).", "is invalid"},
           {"05 B PIC 9V9V9.", "is invalid"},
           {"05 B PIC X COMP-3.", "is not numeric"},
           {"05 B PIC 9(19) COMP.", "more than 18 digits"},
           {"05 B PIC S9(64).", "1 to 63"},
           {"05 B PIC X PIC X.", "second PICTURE"},
           {"05 B PIC X COMP3.", "found \"COMP3.\""},
           {"05 B POINTER.", "depends on the compiler"},
           {"05 B PIC 9 COMP-6.", "depends on the compiler"},
           {"05 B PIC 9(18) COMP SYNC.", "slack bytes"},
           {"05 B.", "neither a PICTURE"},
           {"05 B PIC X. 10 C PIC X.", "both a PICTURE"},
           {"05 B REDEFINES C PIC X.", "REDEFINES does not name"},
           {"05 B PIC X 05 C PIC X.", "found \"05\""},
           {"88 B VALUE 1 05 C PIC X.", "found \"C\""},
           {"05 B PIC X", "lacks its period"},
           {"77 B PIC X.", "level 77"},
           {"COPY OTHER.", "COPY is not supported"},
       }) {
    for (const std::string_view prefix : {"", "123456 "}) {
      const std::string error = describe_schema_file(fmt::format("{0}05 A PIC X.\n\n{0}{1}\n", prefix, entry));
      EXPECT_THAT(error, testing::AllOf(StartsWith("file:3: "), HasSubstr(cause))) << entry;
    }
  }
}

TEST(CopybookTest, AsteriskInTheSequenceAreaIsAmbiguous) {
  EXPECT_THAT(describe_schema_file("       05 A PIC X.\n*      05 B PIC X.\n"),
              StartsWith("file:2: the line is an entry"));
}

TEST(TomlSchemaTest, FieldsAreTextByDefault) {
  EXPECT_EQ(describe_schema_file(R"(record_size = 9
      fields = [{name = "card number", offset = 0, length = 4},
                {name = "b", offset = 4, length = 2, type = "int-le", scale = 2, overlay = true}])"),
            "9 card number=0:4:text (b=4:2:int-le/2)");
}

TEST(TomlSchemaTest, RefusalNamesTheLineAndTheCause) {
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"(name = "b", offset = 8, length = 2)", "extends beyond record_size=9"},
           {R"(name = "b", offset = 0)", "length: required key is missing"},
           {R"(name = "b", offset = 0, length = 1, type = "money")", "expected one of the types bytes, uint-be"},
           {R"(name = "b", offset = 0, length = 3, type = "float-be")", "needs 4 or 8 bytes"},
           {R"(name = "b", offset = 0, length = 1, scale = 2)", "no implied decimal point"},
           {R"(name = "b", offset = 0, length = 1, scal = 2)", "unknown key fields.scal"},
           {R"(name = "A_1", offset = 0, length = 1)", "an earlier field has this name"},
           {R"(name = "a:b", offset = 0, length = 1)", "is invalid"},
           {R"(name = "12", offset = 0, length = 1)", "is invalid"},
       }) {
    const std::string error =
        describe_schema_file("record_size = 9\nfields = [{name = 'a-1', offset = 0, length = 1},\n{" + keys + "}]");
    EXPECT_THAT(error, testing::AllOf(StartsWith("file:3: "), HasSubstr(cause))) << keys;
  }
}

TEST(TextEncodingTest, OnlyUtf8AndSingleByteCodePagesAreAccepted) {
  EXPECT_EQ(TextEncoding::get("CP1140").encode("€a"), "\x9F\x81");
  EXPECT_THROW(TextEncoding::get("ebcdic").encode("€"), InvalidInputError);
  EXPECT_FALSE(TextEncoding::get("cp1252").is_valid("\x81"));
  EXPECT_FALSE(TextEncoding::get("utf-8").is_valid("a\xC3"));
  for (const char* name : {"utf-16", "shift-jis", "ibm930", "latin1//translit", "unknown"})
    EXPECT_THROW(TextEncoding::get(name), InvalidInputError) << name;
}

}  // namespace
}  // namespace pipesort::record
