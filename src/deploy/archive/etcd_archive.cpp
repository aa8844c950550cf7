// Revisions in etcd. Revision 7 of the plant "mill" is the key "/vplc/mill/00000000000000000007",
// and "/vplc/mill/signature/00000000000000000007" signs that key and its value. Machine code
// is under "/vplc/mill/code/", a key for each program, and more below that if it is large. Of a
// revision in pieces the key has the first line, and "/vplc/mill/piece/" each piece by its digest.
// The signature is that of the whole. Reads are linearizable, which is etcd's default.
#include <fmt/core.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "deploy/archive/acceptance.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/archive/revocations.hpp"
#include "deploy/revision/base64.hpp"
#include "deploy/revision/packing.hpp"
#include "deploy/revision/pieces.hpp"
#include "plant/keys/signature.hpp"

namespace vplc::deploy {
namespace {

using Json = nlohmann::json;

/// For the keys and the signature, and for the revision to grow a little.
constexpr std::size_t kRoomInRequest = 64U << 10;
/// By default etcd takes 128 operations in one transaction.
constexpr std::uint64_t kMostProbes = 32;
constexpr std::size_t kMostPieces = 64;

std::string name_of(const std::string& prefix, std::uint64_t number) {
  return fmt::format("{}{:020}", prefix, number);
}

std::string key_of(const std::string& prefix, std::uint64_t number) {
  return to_base64(name_of(prefix, number));
}

Json range_of(const std::string& prefix, std::uint64_t first, std::uint64_t end) {
  return {{"key", key_of(prefix, first)}, {"range_end", key_of(prefix, end)}};
}

Json put_of(const std::string& prefix, std::uint64_t number, const std::string& value) {
  return {{"request_put", {{"key", key_of(prefix, number)}, {"value", to_base64(value)}}}};
}

std::string too_large(std::size_t bytes) {
  return fmt::format(
      "its {} bytes are more than etcd takes in one request. Start every member with "
      "--max-request-bytes={} or more",
      bytes, bytes + kRoomInRequest);
}

/// Empty if the range is.
std::string first_of(const Json& range, const char* field) {
  return range.contains("kvs") ? from_base64(range.at("kvs").at(0).value(field, "")) : "";
}

/// Groups that one transaction can hold.
std::vector<std::vector<Piece>> in_batches(const std::vector<Piece>& pieces) {
  std::vector<std::vector<Piece>> batches;
  std::set<std::string> seen;
  std::size_t bytes = 0;
  for (const Piece& piece : pieces) {
    if (!seen.insert(piece.digest).second) continue;
    bytes += piece.size;
    if (batches.empty() || batches.back().size() == kMostPieces || bytes > kMaxStoredBytes) {
      batches.emplace_back();
      bytes = piece.size;
    }
    batches.back().push_back(piece);
  }
  return batches;
}

class EtcdArchive final : public Archive {
 public:
  EtcdArchive(const plant::Plant& plant, Unsigned policy)
      : gateway_(plant),
        keys_{.keys_folder = plant.keys_folder, .hosts = plant.hosts},
        policy_(policy),
        prefix_("/vplc/" + plant.name + "/"),
        signatures_(prefix_ + "signature/"),
        code_(prefix_ + "code/"),
        pieces_(prefix_ + "piece/") {}

  /// To sort a range, etcd reads all of its values, whatever the limit. So this only counts keys,
  /// which etcd does in its index. While there is no news that takes one request.
  [[nodiscard]] std::uint64_t newest() const override {
    Bounds bounds;
    const std::uint64_t guess = last_newest_;
    narrow(bounds, {guess, guess + 1});
    while (bounds.end - bounds.first > 1) narrow(bounds, bounds.probes());
    return last_newest_ = bounds.first;
  }

  /// With no order asked for, keys come in ascending order and the limit holds.
  [[nodiscard]] std::uint64_t oldest() const override {
    Json request = range_of(prefix_, 0, UINT64_MAX);
    request.update({{"limit", 1}, {"keys_only", true}});
    const std::string name = first_of(gateway_.ask("range", request), "key");
    return name.empty() ? 0 : std::stoull(name.substr(prefix_.size()));
  }

  [[nodiscard]] bool has(std::uint64_t number) const override {
    return gateway_.ask("range", {{"key", key_of(prefix_, number)}, {"keys_only", true}})
        .contains("kvs");
  }

  [[nodiscard]] std::string place() const override { return "etcd under " + prefix_; }

  void sign_for(const std::string& token) override { token_ = token; }

  void sign(const Revision& revision) override {
    store(revision.number, encode(revision), Json::array());
  }

  [[nodiscard]] std::vector<StoredSignature> signatures() const override {
    std::vector<StoredSignature> all;
    for (const auto& [name, signature] : gateway_.entries_under(signatures_)) {
      std::uint64_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      const std::string text = with_pieces(value_of(number), {});
      if (text.empty()) continue;
      all.push_back({signature, plant::is_signed(keys_, signed_part(number, text), signature),
                     fmt::format("revision {}", number)});
    }
    return all;
  }

  [[nodiscard]] std::string signature_of(std::uint64_t number) const override {
    return first_of(gateway_.ask("range", {{"key", key_of(signatures_, number)}}), "value");
  }

  [[nodiscard]] std::string get_code(const std::string& id) const override {
    std::string parcel;
    // A part that is not full is the last.
    for (std::size_t at = 0; at == parcel.size() && at < kMaxRevisionBytes; at += kMaxStoredBytes)
      parcel += first_of(gateway_.ask("range", {{"key", key_of_code(id, at)}}), "value");
    return parcel;
  }

  void put_code(const std::string& id, const std::string& parcel) override {
    for (std::size_t at = 0; at <= parcel.size(); at += kMaxStoredBytes) {
      const std::string part = parcel.substr(at, kMaxStoredBytes);
      try {
        gateway_.ask("put", {{"key", key_of_code(id, at)}, {"value", to_base64(part)}});
      } catch (const RequestTooLarge&) {
        throw std::runtime_error(too_large(part.size()));
      }
    }
  }

  [[nodiscard]] std::vector<std::string> code_ids() const override {
    std::vector<std::string> ids;
    for (const auto& [id, empty] : gateway_.entries_under(code_, true)) {
      if (id.find('/') == std::string::npos) ids.push_back(id);
    }
    return ids;
  }

 private:
  void erase_code(const std::string& id) override {
    // '0' follows '/'.
    gateway_.ask("deleterange",
                 {{"key", key_of_code(id, 0)}, {"range_end", key_of_code(id + '0', 0)}});
  }

  [[nodiscard]] std::string key_of_code(const std::string& id, std::size_t offset) const {
    return offset == 0 ? to_base64(code_ + id) : key_of(code_ + id + '/', offset);
  }

  [[nodiscard]] std::string value_of(std::uint64_t number) const {
    return first_of(gateway_.ask("range", {{"key", key_of(prefix_, number)}}), "value");
  }

  [[nodiscard]] std::set<std::string> digests_in(std::uint64_t number) const {
    std::set<std::string> digests;
    for (const Piece& piece : pieces_of(value_of(number))) digests.insert(piece.digest);
    return digests;
  }

  /// One that is missing or changed shows when the signature is checked.
  [[nodiscard]] std::string with_pieces(std::string line,
                                        const std::function<std::string()>& known) const {
    const std::vector<Piece> pieces = pieces_of(line);
    if (pieces.empty()) return line;
    std::map<std::string, std::string> found;
    try {
      const std::string other = known ? known() : "";
      for (const Piece& piece : pieces_of(other)) found[piece.digest] = piece.bytes;
    } catch (const std::runtime_error&) {
      // There is no other, or it is damaged, so all are fetched.
    }
    std::vector<Piece> lacking = pieces;
    std::erase_if(lacking, [&](const Piece& piece) { return !found[piece.digest].empty(); });
    for (const std::vector<Piece>& batch : in_batches(lacking)) {
      Json gets = Json::array();
      for (const Piece& piece : batch)
        gets.push_back({{"request_range", {{"key", to_base64(pieces_ + piece.digest)}}}});
      const Json answer = gateway_.ask("txn", {{"success", gets}});
      for (std::size_t at = 0; at < batch.size(); ++at) {
        found[batch[at].digest] =
            first_of(answer.at("responses").at(at).at("response_range"), "value")
                .substr(0, batch[at].size);
      }
    }
    for (const Piece& piece : pieces) line.append(found[piece.digest], 0, piece.size);
    return line;
  }

  /// Returns what is left for the revision's own key. The pieces of the revision before it are
  /// there, and stay for as long as that is the newest.
  std::string store_pieces(std::uint64_t number, const std::string& text) {
    std::vector<Piece> pieces = pieces_of(text);
    if (pieces.empty()) return text;
    const std::set<std::string> there = digests_in(number - 1);
    std::erase_if(pieces, [&](const Piece& piece) { return there.contains(piece.digest); });
    for (const std::vector<Piece>& batch : in_batches(pieces)) {
      Json puts = Json::array();
      for (const Piece& piece : batch) {
        puts.push_back({{"request_put",
                         {{"key", to_base64(pieces_ + piece.digest)},
                          {"value", to_base64(std::string(piece.bytes))}}}});
      }
      gateway_.ask("txn", {{"success", puts}});
    }
    return text.substr(0, text.find('\n') + 1);
  }

  /// A piece that was stored after the newest revision may be that of a deploy which is under way.
  void erase_unused_pieces(std::uint64_t oldest_kept) {
    std::map<std::string, std::string> unused = gateway_.entries_under(pieces_, true);
    if (unused.empty()) return;
    const std::uint64_t last = newest();
    for (std::uint64_t number = oldest_kept; number <= last; ++number) {
      for (const std::string& digest : digests_in(number)) unused.erase(digest);
    }
    const Json newest_key =
        gateway_.ask("range", {{"key", key_of(prefix_, last)}, {"keys_only", true}})
            .at("kvs")
            .at(0);
    for (const auto& [digest, empty] : unused) {
      const std::string key = to_base64(pieces_ + digest);
      const Json is_older{{"key", key},
                          {"target", "MOD"},
                          {"result", "LESS"},
                          {"mod_revision", newest_key.at("create_revision")}};
      const Json erase{{"request_delete_range", {{"key", key}}}};
      gateway_.ask("txn",
                   {{"compare", Json::array({is_older})}, {"success", Json::array({erase})}});
    }
  }

  /// The newest number is at least `first`, and below `end`.
  struct Bounds {
    std::uint64_t first = 0;
    std::uint64_t end = UINT64_MAX;

    /// Numbers in between: evenly spread, or in doubling steps while there is no end.
    [[nodiscard]] std::vector<std::uint64_t> probes() const {
      const std::uint64_t room = end - first;
      std::vector<std::uint64_t> numbers{first + room / 2};
      for (std::uint64_t each = 0; each < kMostProbes; ++each) {
        const std::uint64_t step =
            end == UINT64_MAX ? std::uint64_t{1} << each : 1 + each * (room / kMostProbes + 1);
        if (step < room) numbers.push_back(first + step);
      }
      return numbers;
    }
  };

  /// Asks, for each probe, whether there is a revision with that number or a higher one.
  void narrow(Bounds& bounds, const std::vector<std::uint64_t>& probes) const {
    Json counts = Json::array();
    for (const std::uint64_t probe : probes) {
      Json range = range_of(prefix_, probe, UINT64_MAX);
      range["count_only"] = true;
      counts.push_back({{"request_range", range}});
    }
    const Json answer = gateway_.ask("txn", {{"success", counts}});
    for (std::size_t at = 0; at < probes.size(); ++at) {
      // The gateway writes 64-bit numbers as strings, and leaves out a zero.
      if (answer.at("responses").at(at).at("response_range").value("count", "0") != "0") {
        bounds.first = std::max(bounds.first, probes[at]);
      } else if (probes[at] > 0) {
        bounds.end = std::min(bounds.end, probes[at]);
      }
    }
  }

  [[nodiscard]] std::string signed_part(std::uint64_t number, const std::string& text) const {
    return name_of(prefix_, number) + '\n' + text;
  }

  [[nodiscard]] Json put_signature(std::uint64_t number, const std::string& text) const {
    return put_of(signatures_, number, plant::sign(keys_, signed_part(number, text), token_));
  }

  [[nodiscard]] std::string read(std::uint64_t number) const override {
    return read_news(number, {});
  }

  [[nodiscard]] std::string read_news(std::uint64_t number,
                                      const std::function<std::string()>& known) const override {
    const auto get = [&](const std::string& prefix) {
      return Json{{"request_range", {{"key", key_of(prefix, number)}}}};
    };
    const Json answer =
        gateway_.ask("txn", {{"success", Json::array({get(prefix_), get(signatures_)})}});
    const auto value = [&](std::size_t at) {
      return first_of(answer.at("responses").at(at).at("response_range"), "value");
    };
    std::string text = with_pieces(value(0), known);
    const std::string signature = value(1);
    if (text.empty())
      throw std::runtime_error(fmt::format("{} has no revision {}", place(), number));
    if (policy_ == Unsigned::accept) return text;
    if (plant::is_signed(keys_, signed_part(number, text), signature)) {
      if (is_void(keys_, signature))
        throw VoidRevision(fmt::format("revision {} in {} {}", number, place(), kWhyVoid));
      if (policy_ == Unsigned::refuse_as_field) require_accepted(keys_, *this, text, signature);
      return text;
    }
    const std::string cause =
        signature.empty()
            ? "is not signed. If an earlier release stored it, run `vplc deploy --sign`"
            : fmt::format(
                  "is not signed with a key that this machine knows. Either {} is missing or "
                  "old, or the revision was not stored by this plant's `vplc deploy`",
                  plant::signers_file(keys_).string());
    throw std::runtime_error(fmt::format("revision {} in {} {}", number, place(), cause));
  }

  bool create(std::uint64_t number, const std::string& text) override {
    // No later one either, since this number may have been deleted as an old one.
    const Json absent{{"key", key_of(prefix_, number)},
                      {"range_end", key_of(prefix_, UINT64_MAX)},
                      {"target", "CREATE"},
                      {"result", "EQUAL"},
                      {"create_revision", 0}};
    return store(number, text, Json::array({absent}));
  }

  bool store(std::uint64_t number, const std::string& text, const Json& conditions) {
    try {
      const Json puts = Json::array(
          {put_of(prefix_, number, store_pieces(number, text)), put_signature(number, text)});
      return gateway_.ask("txn", {{"compare", conditions}, {"success", puts}})
          .value("succeeded", false);
    } catch (const RequestTooLarge&) {
      throw std::runtime_error(fmt::format("revision {} was not recorded, since {}", number,
                                           too_large(std::min(text.size(), kMaxStoredBytes))));
    }
  }

  void erase_before(std::uint64_t number) override {
    const auto erase = [&](const std::string& prefix) {
      return Json{{"request_delete_range", range_of(prefix, 0, number)}};
    };
    gateway_.ask("txn", {{"success", Json::array({erase(prefix_), erase(signatures_)})}});
    erase_unused_pieces(number);
  }

  EtcdGateway gateway_;
  /// Only its keys folder and hosts are set.
  plant::Plant keys_;
  Unsigned policy_;
  std::string prefix_;
  std::string signatures_;
  std::string code_;
  std::string pieces_;
  std::string token_;
  /// Only a guess, since revisions can be deleted.
  mutable std::atomic<std::uint64_t> last_newest_ = 0;
};

}  // namespace

std::unique_ptr<Archive> etcd_archive(const plant::Plant& plant, Unsigned policy) {
  return std::make_unique<EtcdArchive>(plant, policy);
}

}  // namespace vplc::deploy
