#include "record/recording.hpp"

#include <fmt/core.h>

#include <algorithm>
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

/// A field's life is the calendar at its start, which may have been set back since the one before.
/// This renumbers such lives, so that they rise.
class Lives {
 public:
  /// `boot` names the clock of the batch's times.
  std::uint64_t of(const Batch& batch, ByteView boot) {
    const auto [known, is_new] = numbers_.try_emplace(batch.source.life, batch.source.life);
    if (!is_new) return known->second;
    FieldEvent event;
    const Instant began = FieldEvents(batch.bytes).next(event) ? time_of(event) : Instant::min();
    if (known->second <= newest_) {
      if (same_bytes(boot, boot_) && began <= began_) return known->second;
      known->second = newest_ + 1;
    }
    newest_ = known->second;
    began_ = began;
    boot_ = boot;
    return newest_;
  }

 private:
  std::map<std::uint64_t, std::uint64_t> numbers_;
  /// Of the latest life so far.
  std::uint64_t newest_ = 0;
  Instant began_;
  ByteView boot_;
};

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

bool holds_events(const std::filesystem::path& folder) {
  std::error_code absent;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(folder, absent),
      [](const auto& entry) { return entry.path().extension() == kEventsExtension; });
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
  const bool packed =
      header.format == FileHeader::kFormat || header.format == FileHeader::kEndlessFormat;
  if (!reader.ok() || (!packed && header.format != FileHeader::kUnpackedFormat)) {
    throw InputError(path.string() + " is not an event file of this version of vplc");
  }
  boots_.emplace_back(header.boot.begin(), header.boot.end());
  shared_clock_ = shared_clock_ && !header.boot.empty() && same_bytes(header.boot, boots_.front());
  whole_ = whole_ && header.whole;
  calendar_offsets_.push_back(header.calendar_offset);
  ends_.emplace_back();

  if (!packed) {
    bytes = bytes.subspan(reader.raw(0).data() - bytes.data());
    for (Run run = take_run(bytes); !run.batches.empty(); run = take_run(bytes)) {
      places_[run.controller].push_back({file, {run.controller, 0, run.batches}});
    }
    return;
  }
  // After a loss of power, a file may end in zeros.
  Block block;
  while (reader(block), reader.ok() && block.size > 0) {
    places_[block.controller].push_back({file, block});
  }
  if (header.format != FileHeader::kFormat) return;
  wire::Reader last(reader.ok() ? block.packed : ByteView());
  Instant end;
  last(end);
  if (last.complete()) {
    ends_.back() = end;
  } else {
    unfinished_.insert(file);
  }
}

void Recording::read(std::uint32_t controller, const Visitor& visit) const {
  const auto found = places_.find(controller);
  if (found == places_.end()) return;
  const std::vector<Place>& places = found->second;
  Unpacker unpacker;
  Lives lives;
  FieldOrder field(visit);
  const auto sweep = [&](std::initializer_list<Role> roles) {
    for (const Place& place : places) {
      const Block& block = place.block;
      const ByteView batches = block.size > 0 ? unpacker.unpack(block) : block.packed;
      for (const Role role : roles) {
        for_each_batch(batches, [&](Batch& batch) {
          if (batch.source.role != role) return;
          if (role != Role::field || controller == kNoController) return visit(batch, place.file);
          batch.source.life = lives.of(batch, boots_[place.file]);
          field.add(batch, place.file);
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
