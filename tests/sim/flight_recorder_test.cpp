// Whatever befalls a plant, every host's recorder shows the same state for a cycle. One that showed
// a scan which was later undone, or that lost track of the state, would differ from another.
#include <gtest/gtest.h>

#include <set>

#include "capture/reel.hpp"
#include "lab/sim/history.hpp"
#include "lab/sim/setup.hpp"

namespace vplc::sim {
namespace {

class Recorders {
 public:
  void fit_into(Setup& setup) {
    setup.new_tape = [this] { return &lanes_.emplace_back().tape; };
    setup.falsify = [this](const replica::ScanInput& input) {
      made_.insert(input.scan);
      read_tapes();
    };
  }

  std::size_t agreements = 0;
  std::size_t conflicts = 0;
  std::size_t undone = 0;
  /// Those that took no whole state.
  std::size_t undone_alone = 0;
  /// States that no scan has made, such as the one that a run begins from.
  std::size_t unmade = 0;

 private:
  struct Copy {
    capture::Reel reel;
    wire::Cycle compared = 0;
  };
  struct Lane {
    replica::Tape tape{0};
    std::map<std::uint32_t, Copy> copies;
  };

  void read_tapes() {
    for (Lane& lane : lanes_) {
      lane.tape.read([&](const replica::TapedScan& scan, ByteView bytes) {
        if (!made_.contains(scan.scan)) ++unmade;
        Copy& copy = lane.copies[scan.controller];
        const capture::Frame frame{scan.scan.cycle, {}, scan.whole, bytes};
        if (frame.whole && copy.reel.make_way(scan, frame)) ++undone;
        if (scan.undoes) {
          EXPECT_TRUE(copy.reel.undo());
          ++undone_alone;
        }
        // Short strips let the reel be trimmed to what has not been compared.
        replica::TapedScan apart = scan;
        apart.edition = frame.cycle / 4;
        copy.reel.add(apart, frame,
                      std::make_shared<capture::Names>(std::shared_ptr<const st::Program>()));
        compare(scan.controller, copy);
      });
    }
  }

  void compare(std::uint32_t controller, Copy& copy) {
    if (copy.reel.released() == copy.compared) return;
    capture::Film film = copy.reel.cut({.first = copy.compared + 1, .last = UINT64_MAX});
    for (const auto& strip : film.strips) {
      strip->for_each([&](const capture::Frame& frame) {
        film.before.play(frame);
        if (frame.cycle < film.label.first || frame.cycle > film.label.last) return;
        const std::string_view state = capture::text_in(film.before.bytes());
        const std::size_t hash =
            std::hash<std::string_view>{}(state.substr(0, state.find_last_not_of('\0') + 1));
        const auto [known, is_new] =
            shown_.try_emplace({controller, film.label.birth.value, frame.cycle}, hash);
        if (!is_new) ++(known->second == hash ? agreements : conflicts);
      });
    }
    copy.compared = film.label.last;
    copy.reel.trim(0);
  }

  std::deque<Lane> lanes_;
  std::set<wire::ScanId> made_;
  std::map<std::tuple<std::uint32_t, std::uint64_t, wire::Cycle>, std::size_t> shown_;
};

TEST(FlightRecorders, AgreeOnEveryScanThatTheyShow) {
  std::size_t agreements = 0;
  std::size_t undone = 0;
  std::size_t undone_alone = 0;
  for (const char* family : {"single", "lossy", "overlap", "deploy", "storm"}) {
    // In the storms of the last four, a scan is undone although another has followed it.
    for (const std::uint64_t seed : {1, 2, 3, 4, 5, 6, 70, 81, 295, 394}) {
      Recorders recorders;
      const History history = run_history(family_named(family), seed, {}, 0,
                                          std::bind_front(&Recorders::fit_into, &recorders));
      EXPECT_EQ(recorders.conflicts, 0U) << family << ' ' << seed << ": " << history.story;
      EXPECT_EQ(recorders.unmade, 0U) << family << ' ' << seed;
      agreements += recorders.agreements;
      undone += recorders.undone;
      undone_alone += recorders.undone_alone;
    }
  }
  EXPECT_GT(agreements, 1000U);
  EXPECT_GT(undone, 0U);
  EXPECT_GT(undone_alone, 0U);
}

}  // namespace
}  // namespace vplc::sim
