#include "deploy/revision/packing.hpp"

#include <gmock/gmock.h>

#include "base/file.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/revision/layout.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using namespace std::string_literals;

constexpr std::size_t kLarge = 300'000;

/// As format 3 has it, with one controller and one empty file.
std::string stored_as_json(const std::string& description) {
  return R"({"accepts_loss":true,"controllers":{"c":{"files":[["p.st",)"
         R"("cae66941d9efbd404e4d88758ea67670"]],"initial_values":[["Seed","7"]],)"
         R"("program_name":"Main","step_budget":9}},"description":")" +
         description +
         R"(","format":3,"number":1,"placements":{"c":{"closed":2,"order":[1,0],"period_class":1,)"
         R"("phase_ns":5,"pinned":["a"],"seats":["a","b"]}},"texts":[""],"time":"t","user":"u"})"
         "\n";
}

Revision large() {
  return decode_revision(stored_as_json(std::string(kLarge, 'x')));
}

std::string with_head(std::string_view flat) {
  return R"({"accepts_loss":true,"format":5,"number":1,"time":"t","user":"u"})"
         "\n" +
         pack(flat);
}

TEST(Packing, ALargeRevisionIsCompressedAndComesBackWhole) {
  const std::string stored = encode(large());
  EXPECT_LT(stored.size(), 1000);
  Revision read = decode_revision(stored);
  EXPECT_EQ(read.description, std::string(kLarge, 'x'));
  read.description = "x";
  EXPECT_EQ(encode(read), encode(decode_revision(stored_as_json("x"))));
}

TEST(Packing, TheFifthFormatStaysAsItWasWritten) {
  const std::string digest = "\40\0\0\0cae66941d9efbd404e4d88758ea67670"s;
  const std::string flat =
      "\1\0\0\0x"s +  // The description, and then the sources, placements and texts.
      "\1\0\0\0\1\0\0\0c\1\0\0\0\4\0\0\0p.st"s + digest +
      "\4\0\0\0Main\11\0\0\0\1\0\0\0\4\0\0\0Seed\1\0\0\0"s + "7\0\0\0\0"s +
      "\1\0\0\0\1\0\0\0c\2\0\0\0\1\0\0\0a\1\0\0\0b\1\0\0\0\1\0\0\0a"s +
      "\1\0\0\0\5\0\0\0\0\0\0\0\2\0\0\0\1\0\2"s + "\1\0\0\0"s + digest + "\0\0\0\0"s;
  EXPECT_EQ(encode(decode_revision(with_head(flat))), with_head(flat));
  EXPECT_EQ(encode(decode_revision(stored_as_json("x"))), with_head(flat));
  for (std::size_t size = 0; size < flat.size(); ++size) {
    EXPECT_THAT([&] { decode_revision(with_head(flat.substr(0, size))); },
                ThrowsMessage<std::runtime_error>(HasSubstr("ends too soon")));
  }
}

TEST(Packing, AMapOfCouplersIsKeptAndCountsAsLayout) {
  Revision revision = large();
  const std::string plain = layout_digest(revision);
  Sources& sources = revision.controllers.at("c");
  sources.step_budget = 10;
  EXPECT_EQ(layout_digest(revision), plain);
  sources.io = IoMap{.couplers = {{.name = "door"}}, .segments = {{.couplers = 1}}};
  EXPECT_NE(layout_digest(revision), plain);
  EXPECT_EQ(decode_revision(encode(revision)).controllers, revision.controllers);
}

TEST(Packing, DamageIsRefused) {
  const std::string stored = encode(large());
  for (std::size_t size = 0; size < stored.size(); ++size) {
    EXPECT_THROW(decode_revision(stored.substr(0, size)), std::runtime_error) << size;
  }
  std::string flipped = stored;
  flipped[flipped.size() - 10] ^= 1;
  EXPECT_THROW(decode_revision(flipped), std::runtime_error);
  Revision edited = large();
  edited.texts.begin()->second = "another text";
  EXPECT_THROW(decode_revision(encode(edited)), std::runtime_error);
}

TEST(Packing, NoFlippedBitChangesWhatARevisionSays) {
  Revision revision = decode_revision(stored_as_json("x"));
  revision.id = "5eed";
  revision.stopped_by["c"] = 1;
  revision.controllers.at("c").dialect.addresses = st::Addresses::words;
  const std::string stored = encode(revision);
  for (std::size_t bit = 0; bit < stored.size() * 8; ++bit) {
    std::string flipped = stored;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    try {
      ASSERT_EQ(encode(decode_revision(flipped)), stored) << bit;
    } catch (const std::runtime_error&) {
      // It is known to be damaged.
    }
  }
}

TEST(Packing, AStoredMapKeepsNoOldAddressOfAName) {
  const auto at = [](std::uint32_t ip) {
    return IoMap{.segments = {{.address = NamedAddress({ip, 4200}, "motor")}}};
  };
  for (const std::uint32_t now : {0U, 2U})
    EXPECT_EQ(with_addresses(at(1), at(now)).segments[0].address.ip, now);
}

TEST(Packing, ALargeRevisionInAnOlderFormatIsReadAndCopiedAsItIs) {
  const st::TemporaryFolder from;
  const st::TemporaryFolder to;
  const std::string stored = stored_as_json(std::string(kLarge, 'x'));
  write_file(from.path() / "1.json", stored);
  const Revision read = folder_archive(from.path())->copy_to(*folder_archive(to.path()), 1);
  EXPECT_EQ(read.description.size(), kLarge);
  EXPECT_EQ(read_file(to.path() / "1.json", kMaxRevisionBytes), stored);
}

TEST(Packing, ADialectComesBack) {
  for (const std::size_t size : {std::size_t{1}, kLarge}) {
    Revision revision = decode_revision(stored_as_json(std::string(size, 'x')));
    st::Dialect& dialect = revision.controllers.at("c").dialect;
    EXPECT_EQ(dialect, st::Dialect{.rules = Level::k0_7});
    dialect = {st::Addresses::words};
    EXPECT_EQ(decode_revision(encode(revision)).controllers.at("c").dialect, dialect);
  }
}

}  // namespace
}  // namespace vplc::deploy
