// A released revision that is written again holds all that it did, so nothing was dropped or
// misread.
#include <gtest/gtest.h>
#include <zstd.h>

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "deploy/revision/base64.hpp"
#include "deploy/revision/io_map_json.hpp"
#include "deploy/revision/packing.hpp"

namespace vplc::deploy {
namespace {

std::string stored(const std::string& file) {
  return read_file(VPLC_ROOT "/tests/released/" + file, kMaxRevisionBytes);
}

/// As the releases wrote it. What their files leave out shows only if it was misread as set.
std::string as_json(const Revision& revision, int format) {
  nlohmann::json json{{"format", format},
                      {"number", revision.number},
                      {"user", revision.user},
                      {"time", revision.time},
                      {"accepts_loss", revision.accepts_loss}};
  if (revision.rollback_goal != 0) json["rollback_goal"] = revision.rollback_goal;
  for (const auto& [digest, text] : revision.texts) json["texts"].push_back(to_base64(text));
  for (const auto& [name, each] : revision.controllers) {
    nlohmann::json& sources = json["controllers"][name];
    sources = {{"files", each.files},
               {"program_name", each.program_name},
               {"step_budget", each.step_budget},
               {"initial_values", each.initial_values}};
    if (each.io) sources["io"] = json_of(*each.io);
    if (each.dialect != st::Dialect{.rules = Level::k0_7}) sources["dialect"] = "another";
  }
  if (!revision.description.empty()) json["description"] = revision.description;
  for (const auto& [name, each] : revision.placements) {
    json["placements"][name] = {{"seats", each.seats},
                                {"pinned", each.pinned},
                                {"period_class", each.period_class},
                                {"phase_ns", each.phase_ns}};
    if (!each.order.empty()) json["placements"][name]["order"] = each.order;
    if (each.closed != 0) json["placements"][name]["closed"] = each.closed;
  }
  return json.dump() + '\n';
}

TEST(ReleasedRevision, InJsonComesBackByteForByteThroughTheNewestFormat) {
  for (const char* file :
       {"0.1.0/revisions/1.json", "0.1.0/revisions/2.json", "0.2.0/revisions/1.json",
        "0.2.0/revisions/2.json", "0.2.0/revisions/3.json", "0.3.0/revisions/1.json",
        "0.3.0/revisions/2.json", "0.3.0/revisions/3.json"}) {
    const Revision again = decode_revision(encode(decode_revision(stored(file))));
    EXPECT_EQ(as_json(again, nlohmann::json::parse(stored(file)).at("format")), stored(file))
        << file;
  }
}

// Versions of zstd compress differently, so this compares what was compressed.
void expect_same_when_compressed_again(const std::string& release) {
  SCOPED_TRACE(release);
  const std::string text = stored(release + "/revisions/4.json");
  const std::size_t bulk = text.find('\n') + 1;
  std::string flat(1U << 20, '\0');
  flat.resize(ZSTD_decompress(flat.data(), flat.size(), &text[bulk], text.size() - bulk));
  const Revision revision = decode_revision(text);
  EXPECT_TRUE(flatten(revision) == flat);
  EXPECT_EQ(encode(revision).substr(0, bulk), text.substr(0, bulk));

  const Revision before = decode_revision(stored(release + "/revisions/3.json"));
  EXPECT_EQ(revision.description, before.description);
  EXPECT_EQ(layout_digest(revision), layout_digest(before));
  EXPECT_EQ(revision.controllers.at("line").io.value().couplers.size(), 2);
}

TEST(ReleasedRevision, CompressedComesBackByteForByte) {
  for (const char* release : {"0.2.0", "0.3.0"}) expect_same_when_compressed_again(release);
}

}  // namespace
}  // namespace vplc::deploy
