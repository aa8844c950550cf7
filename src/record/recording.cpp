#include "record/recording.hpp"

#include <fmt/core.h>

#include <fstream>

#include "base/error.hpp"
#include "record/event_file.hpp"
#include "record/events.hpp"
#include "record/same_bytes.hpp"

namespace vplc::record {
namespace {

constexpr std::string_view kCutFile = "cut-short.txt";

std::string describe_cut(const std::filesystem::path& folder) {
  std::ifstream file(folder / kCutFile);
  if (!file) return "";
  std::string reason;
  std::getline(file, reason);
  return fmt::format("The recording in {} ends before the run did: {}.\n", folder.string(),
                     reason.empty() ? "its disk was full" : reason);
}

/// A field's threads write a controller's batches a little out of order, and a recorder that was
/// killed and started again may have kept some twice.
class FieldOrder {
 public:
  explicit FieldOrder(const Recording::Visitor& visit) : visit_(visit) {}

  void add(const Batch& batch, std::uint32_t file) {
    const Place place{batch.source.life, FieldEvents(batch.bytes).sequence()};
    if (next_ == Place{} && place.second == 1) next_ = place;
    if (place == next_) {
      visit_(batch, file);
      ++next_.second;
    } else if (place > next_) {
      early_.try_emplace(place, Early{batch, file, Bytes(batch.bytes.begin(), batch.bytes.end())});
    }
    while (!early_.empty() && (early_.begin()->first == next_ || early_.size() > kMostEarly)) {
      visit_earliest();
    }
  }

  void finish() {
    while (!early_.empty()) visit_earliest();
  }

 private:
  /// With this many behind a missing one, it is not merely late.
  static constexpr std::size_t kMostEarly = 32'768;
  /// A life of the field, and a sequence number in it.
  using Place = std::pair<std::uint64_t, std::uint64_t>;
  struct Early {
    Batch batch;
    std::uint32_t file = 0;
    Bytes bytes;
  };

  void visit_earliest() {
    const auto earliest = early_.extract(early_.begin());
    Early& early = earliest.mapped();
    early.batch.bytes = early.bytes;
    visit_(early.batch, early.file);
    next_ = {earliest.key().first, earliest.key().second + 1};
  }

  const Recording::Visitor& visit_;
  Place next_;
  std::map<Place, Early> early_;
};

void for_each_batch(ByteView batches, auto&& use) {
  for (wire::Reader reader(batches); reader.more();) {
    Batch batch;
    reader(batch);
    if (reader.ok()) use(batch);
  }
}

}  // namespace

void mark_cut_short(const std::filesystem::path& folder, const std::string& reason) {
  std::ofstream(folder / kCutFile) << reason << '\n';
}

Recording::Recording(std::span<const std::filesystem::path> folders)
    : names_(first_names(folders)) {
  // A file's name begins with the time at which its recorder started, and FieldOrder drops what
  // comes long after its turn.
  std::set<std::pair<std::filesystem::path, std::filesystem::path>> files;
  for (const std::filesystem::path& folder : folders) {
    cuts_ += describe_cut(folder);
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      // A recorder that starts on a full disk leaves a file with not even a header.
      if (entry.path().extension() != kEventsExtension || entry.file_size() == 0) continue;
      const std::filesystem::path file = canonical(entry.path());
      files.emplace(file.filename(), file);
    }
  }
  all_names_ = with_later_names(names_, folders);
  for (const auto& [name, file] : files) index_file(file);
}

std::set<std::uint32_t> Recording::controllers() const {
  std::set<std::uint32_t> ids;
  for (const auto& [id, places] : places_) ids.insert(id);
  ids.erase(kNoController);
  return ids;
}

void Recording::index_file(const std::filesystem::path& path) {
  const auto file = static_cast<std::uint32_t>(files_.size());
  ByteView bytes = files_.emplace_back(path, Mapping::Access::read).bytes();
  wire::Reader reader(bytes);
  FileHeader header;
  reader(header);
  const bool packed = header.format == FileHeader::kFormat;
  if (!reader.ok() || (!packed && header.format != FileHeader::kUnpackedFormat)) {
    throw InputError(path.string() + " is not an event file of this version of vplc");
  }
  if (file == 0) first_boot_.assign(header.boot.begin(), header.boot.end());
  shared_clock_ = shared_clock_ && !header.boot.empty() && same_bytes(header.boot, first_boot_);
  whole_ = whole_ && header.whole;
  calendar_offsets_.push_back(header.calendar_offset);

  if (!packed) {
    bytes = bytes.subspan(reader.raw(0).data() - bytes.data());
    for (Run run = take_run(bytes); !run.batches.empty(); run = take_run(bytes)) {
      places_[run.controller].push_back({file, {run.controller, 0, run.batches}});
    }
    return;
  }
  // After a loss of power, a file may end in zeros.
  for (Block block; reader(block), reader.ok() && block.size > 0;) {
    places_[block.controller].push_back({file, block});
  }
}

void Recording::read(std::uint32_t controller, const Visitor& visit) const {
  const auto found = places_.find(controller);
  if (found == places_.end()) return;
  const std::vector<Place>& places = found->second;
  Unpacker unpacker;
  FieldOrder field(visit);
  const auto sweep = [&](std::initializer_list<Role> roles) {
    for (const Place& place : places) {
      const Block& block = place.block;
      const ByteView batches = block.size > 0 ? unpacker.unpack(block) : block.packed;
      for (const Role role : roles) {
        for_each_batch(batches, [&](const Batch& batch) {
          if (batch.source.role != role) return;
          const bool in_sequence = role == Role::field && controller != kNoController;
          in_sequence ? field.add(batch, place.file) : visit(batch, place.file);
        });
      }
    }
  };
  // One recorder's pass has all that hosts reported before its frames. Several have no common
  // order.
  if (places.front().file == places.back().file) {
    sweep({Role::host, Role::field});
  } else {
    sweep({Role::host});
    sweep({Role::field});
  }
  field.finish();
}

}  // namespace vplc::record
