// A host's flight recorder: the last scans of all its copies, and the captures that it keeps.
#pragma once

#include <memory>

#include "capture/film.hpp"
#include "capture/hooks.hpp"
#include "capture/table.hpp"
#include "plant/plant.hpp"
#include "replica/spec.hpp"
#include "replica/tape/tape.hpp"

namespace vplc::capture {

/// The recorded changes of all controllers of a host, and of any one.
inline constexpr std::size_t kMostHostBytes = 48U << 20;
inline constexpr std::size_t kMostControllerBytes = 16U << 20;
/// Those changes give way to captures that wait for the disk, so that both fit in this.
inline constexpr std::size_t kMostWithWaitingBytes = 72U << 20;

inline std::filesystem::path folder_of(const plant::Host& host) {
  return host.data_folder / "captures";
}

/// This host cannot give or keep that capture. The message reads on from the host's name.
struct NotHere : std::runtime_error {
  using runtime_error::runtime_error;
};

/// Thread-safe, and no call can delay a lane.
class Recorder {
 public:
  Recorder(const plant::Host& host, Hooks hooks);
  /// Keeps what there is of unfinished captures. No lane may write to its tape any more.
  ~Recorder();

  /// For a lane with these seats. It lasts as long as the recorder.
  replica::Tape* add_tape(const std::vector<replica::Spec>& seats);
  /// Call `learn` next.
  void add_seat(const plant::Controller& controller);
  /// Call before a copy can hold a state of that edition.
  void learn(std::uint32_t controller, std::uint64_t edition,
             const std::shared_ptr<const st::Program>& program, bool as_newest = true);
  /// Takes in new conditions and what the lanes have taped, as its own thread soon would.
  void catch_up();

  /// `saved` is as in a Query. Throws NotHere and NotYet.
  Film film(const std::string& controller, Cycle saved = 0);
  /// An empty one, for a read to hold until its answer is sent.
  std::shared_ptr<Claim> claim();
  /// Throws InputError too.
  Table read(const std::string& controller, const Query& query, Claim* claim = nullptr);
  Listing list(const std::string& controller);
  /// For a host that is not one of the controller's. Throws NotHere if it has no capture of it.
  Listing list_left_behind(const std::string& controller);
  /// Saves the scans up to that one, and gives the id. Throws NotHere.
  std::string keep(const std::string& controller, Cycle last, const std::string& user);
  /// Throws InputError unless the controller's program allows that condition, and NotHere.
  void check_condition(const std::string& controller, std::string_view text);
  /// As Track::link.
  std::string link(const std::string& controller, Cause cause, Cycle since);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace vplc::capture
