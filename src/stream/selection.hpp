// Some tags of one program: what a lane is to copy for them, and what has changed in such a copy.
#pragma once

#include "plant/plant.hpp"
#include "replica/calls/request.hpp"
#include "stream/room.hpp"
#include "stream/samples.hpp"

namespace vplc::stream {

class Selection {
 public:
  /// `names` must outlive it. One that the program lacks becomes a `bad_tag`.
  /// A large value that `share` has no room for is `no_room`.
  Selection(plant::Loaded loaded, const IoMap& io, std::span<const std::string> names,
            Share& share);
  Selection(const Selection&) = delete;
  ~Selection() { share_.resize(share_.size() - weight_); }

  /// Looks up names until that time. True once it has them all, and only then is it of use.
  bool look_up(Instant until);

  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  /// Two programs of one edition may differ in how their values are shown, as by `strings`.
  [[nodiscard]] bool is_of(const plant::Loaded& loaded) const {
    return loaded.program == loaded_.program;
  }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  /// Whether its couplers' inputs are still in these places. A rebuild may keep the edition.
  [[nodiscard]] bool fits(const IoMap& io) const { return inputs_of(io) == inputs_; }
  /// Whether a new one would have a value that this had no room for.
  [[nodiscard]] bool could_grow() const { return lacks_ && share_.could_grow_by(*lacks_); }

  /// Makes it a read of these tags.
  void prepare(replica::Request& request) const;
  /// Takes such a read once it is done. The first sample of each epoch is whole, since the
  /// subscriber may have heard another host meanwhile.
  Sample compare(replica::Request& request);

 private:
  struct Place {
    Region region;
    std::uint8_t mask = 0xff;
    /// It holds all of the tag.
    bool whole = true;
  };
  struct Chosen {
    st::Tag tag;
    /// If not empty, there is no tag.
    std::string problem;
    bool lacks_room = false;
    /// Where its bytes are in a copy.
    std::uint32_t at = 0;
    /// Where forces and couplers act on it: in place, and at the addresses of wired members.
    std::vector<Place> places;
    /// Those that its value comes from.
    CouplerSet couplers = 0;
    /// Its value stays right while the program waits for inputs.
    bool is_stored = false;
    Quality quality = Quality::stale;
  };

  /// By number, where each coupler that the program drives has its inputs in the image.
  using Inputs = std::vector<std::pair<std::size_t, Region>>;

  [[nodiscard]] Inputs inputs_of(const IoMap& io) const;
  void choose(const std::string& name);
  static std::vector<Place> places_of(const st::Tag& tag);
  void lay_out();
  static Quality quality_of(const Chosen& chosen, const replica::Request& request);

  /// Keeps the tags' types alive.
  plant::Loaded loaded_;
  std::uint64_t edition_;
  std::span<const std::string> names_;
  Inputs inputs_;
  Share& share_;
  std::size_t weight_ = 0;
  /// The least weight that found no room.
  std::optional<std::size_t> lacks_;
  std::size_t tag_bytes_ = 0;
  std::size_t problems_ = 0;
  std::vector<Chosen> chosen_;
  replica::Sampling sampling_;
  std::size_t bytes_ = 0;
  Bytes last_;
  wire::Epoch last_epoch_ = wire::Epoch::none;
};

}  // namespace vplc::stream
