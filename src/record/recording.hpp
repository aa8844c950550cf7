// Events on disk. A recording is a folder with the plant's Names and any number of event files.
// Each of those is a header, then batches as wire/codec.hpp writes them.
#pragma once

#include <deque>
#include <fstream>
#include <map>

#include "record/mapping.hpp"
#include "record/names.hpp"
#include "record/sink.hpp"

namespace vplc::record {

/// Adds a batch to bytes that are meant for an EventFile.
void append_batch(Bytes& chunk, const Batch& batch);

/// Writes one new event file. Throws std::system_error.
class EventFile {
 public:
  /// `whole`: it will get every batch from the start of the run, and not just windows.
  EventFile(const std::filesystem::path& folder, bool whole);
  /// Returns once the kernel has the bytes, so that they outlive this process.
  void write(ByteView chunk);

 private:
  std::filesystem::path path_;
  std::ofstream stream_;
};

/// Reads recordings of one plant. A file may end in the middle of a batch, as after a crash.
class Recording {
 public:
  struct Entry {
    Batch batch;
    /// Counts the event files.
    std::uint32_t file = 0;
  };

  /// Throws InputError.
  explicit Recording(std::span<const std::filesystem::path> folders);

  [[nodiscard]] const Names& names() const { return names_; }
  /// No file holds only windows.
  [[nodiscard]] bool whole() const { return whole_; }
  /// All files were written during one boot of one machine.
  [[nodiscard]] bool shared_clock() const { return shared_clock_; }
  /// Added to a time in that file, it gives the time since 1970 as its machine then had it.
  [[nodiscard]] Duration calendar_offset(std::uint32_t file) const {
    return calendar_offsets_[file];
  }
  /// The hosts' batches about a controller, and then the field's in their true order, each once.
  /// With kNoController, the batches about none.
  [[nodiscard]] std::vector<Entry> entries_of(std::uint32_t controller) const;

 private:
  struct Place {
    std::uint32_t file = 0;
    std::size_t offset = 0;
  };

  void index_file(const std::filesystem::path& path);

  Names names_;
  bool whole_ = true;
  bool shared_clock_ = true;
  Bytes first_boot_;
  std::deque<Mapping> files_;
  std::vector<Duration> calendar_offsets_;
  std::map<std::uint32_t, std::vector<Place>> places_;
};

}  // namespace vplc::record
