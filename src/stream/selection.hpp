// Some tags of one program: what a lane is to copy for them, and what has changed in such a copy.
#pragma once

#include "plant/plant.hpp"
#include "replica/request.hpp"
#include "stream/samples.hpp"

namespace vplc::stream {

class Selection {
 public:
  /// A name that the program lacks becomes a `bad_tag`.
  Selection(plant::Loaded loaded, const IoMap& io, const std::vector<std::string>& names);

  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Makes it a read of these tags.
  void prepare(replica::Request& request) const;
  /// Takes such a read once it is done. The first sample of each epoch is whole, since the
  /// subscriber may have heard another host meanwhile.
  Sample compare(replica::Request& request);

 private:
  struct Chosen {
    st::Tag tag;
    /// If not empty, there is no tag.
    std::string problem;
    /// Where its bytes are in a copy.
    std::uint32_t at = 0;
    /// Those that its value comes from.
    CouplerSet couplers = 0;
    Quality quality = Quality::stale;
  };

  void lay_out();
  static Quality quality_of(const Chosen& chosen, const replica::Request& request);

  /// Keeps the tags' types alive.
  plant::Loaded loaded_;
  std::uint64_t edition_;
  std::vector<Chosen> chosen_;
  replica::Sampling sampling_;
  std::size_t bytes_ = 0;
  Bytes last_;
  wire::Epoch last_epoch_ = wire::Epoch::none;
};

}  // namespace vplc::stream
