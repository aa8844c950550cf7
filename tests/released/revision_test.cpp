// Writing a released revision again gives its bytes, so nothing in it was dropped or misread.
#include <gtest/gtest.h>
#include <zstd.h>

#include "base/file.hpp"
#include "deploy/packing.hpp"

namespace vplc::deploy {
namespace {

std::string stored(const std::string& file) {
  return read_file(VPLC_ROOT "/tests/released/" + file, kMaxRevisionBytes);
}

TEST(ReleasedRevision, InJsonComesBackByteForByte) {
  for (const char* file :
       {"0.1.0/revisions/1.json", "0.1.0/revisions/2.json", "0.2.0/revisions/1.json",
        "0.2.0/revisions/2.json", "0.2.0/revisions/3.json"}) {
    EXPECT_EQ(encode(decode_revision(stored(file))), stored(file)) << file;
  }
}

// Versions of zstd compress differently, so this compares what was compressed.
TEST(ReleasedRevision, CompressedComesBackByteForByte) {
  const std::string text = stored("0.2.0/revisions/4.json");
  const std::size_t bulk = text.find('\n') + 1;
  std::string flat(1U << 20, '\0');
  flat.resize(ZSTD_decompress(flat.data(), flat.size(), &text[bulk], text.size() - bulk));
  const Revision revision = decode_revision(text);
  EXPECT_TRUE(flatten(revision) == flat);
  EXPECT_EQ(encode(revision).substr(0, bulk), text.substr(0, bulk));

  const Revision before = decode_revision(stored("0.2.0/revisions/3.json"));
  EXPECT_EQ(revision.description, before.description);
  EXPECT_EQ(layout_digest(revision), layout_digest(before));
  EXPECT_EQ(revision.controllers.at("line").io.value().couplers.size(), 2);
}

}  // namespace
}  // namespace vplc::deploy
