// Events on disk. A recording is a folder with the plant's Names and any number of event files.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "record/block.hpp"
#include "record/mapping.hpp"
#include "record/names.hpp"

namespace vplc::record {

/// Leaves word in the folder that keeping ended before the run did, if the disk has room for that.
void mark_cut_short(const std::filesystem::path& folder, const std::string& reason);

/// Whether a recorder has kept events there.
bool holds_events(const std::filesystem::path& folder);

/// Reads recordings of one plant. A file may end in the middle of a block, as after a crash.
class Recording {
 public:
  /// The batch is valid during the call. The number counts the event files.
  using Visitor = std::function<void(const Batch&, std::uint32_t file)>;

  /// Throws InputError.
  explicit Recording(std::span<const std::filesystem::path> folders);

  /// Those that it began with.
  [[nodiscard]] const Names& names() const { return names_; }
  /// With what deploys added.
  [[nodiscard]] const Names& all_names() const { return all_names_; }
  /// The ids of the controllers that it has events of.
  [[nodiscard]] std::set<std::uint32_t> controllers() const;
  /// No file holds only windows.
  [[nodiscard]] bool whole() const { return whole_; }
  /// For people: a line for each folder in which keeping ended before the run did.
  [[nodiscard]] const std::string& cuts() const { return cuts_; }
  /// All files were written during one boot of one machine.
  [[nodiscard]] bool shared_clock() const { return shared_clock_; }
  [[nodiscard]] bool is_one_file() const { return calendar_offsets_.size() == 1; }
  /// Added to a time in that file, it gives the time since 1970 as its machine then had it.
  [[nodiscard]] Duration calendar_offset(std::uint32_t file) const {
    return calendar_offsets_[file];
  }
  /// When that file's recorder finished. Nothing if it did not, or is of a release that did not
  /// say.
  [[nodiscard]] std::optional<Instant> end_of(std::uint32_t file) const { return ends_[file]; }
  /// Its recorder was killed, ran out of room or still runs, or only a part of it was copied.
  [[nodiscard]] bool is_unfinished(std::uint32_t file) const { return unfinished_.contains(file); }

  /// Visits the batches about a controller, or with kNoController those about none. The field's
  /// come in their true order, each once, and after all that hosts had reported by their time.
  /// Thread-safe. Throws InputError.
  void read(std::uint32_t controller, const Visitor& visit) const;

 private:
  struct Place {
    std::uint32_t file = 0;
    /// Its `size` is 0 if the file's format has no packing.
    Block block;
  };

  void index_file(const std::filesystem::path& path);

  Names names_;
  Names all_names_;
  bool whole_ = true;
  std::string cuts_;
  bool shared_clock_ = true;
  std::deque<Mapping> files_;
  std::vector<Duration> calendar_offsets_;
  std::vector<std::optional<Instant>> ends_;
  std::set<std::uint32_t> unfinished_;
  std::vector<Bytes> boots_;
  std::map<std::uint32_t, std::vector<Place>> places_;
};

}  // namespace vplc::record
