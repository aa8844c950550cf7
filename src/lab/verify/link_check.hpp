#pragma once

#include "lab/verify/case.hpp"
#include "lab/verify/link_board.hpp"
#include "replica/exchange/feed_note.hpp"

namespace vplc::verify {

/// Checks that what links gave a controller is what their senders' reference runs had: whole, from
/// a scan of that history, in order, valid only while it was young enough, and otherwise held or
/// replaced.
class LinkCheck {
 public:
  explicit LinkCheck(Case& which) : case_(which) {}

  /// The next scan does not follow the last.
  void interrupt();
  /// `image` has the scan's patches, and its program has not run yet.
  void took(const record::Scanned& scan, ByteView image);
  /// `image` is the state after it.
  void scanned(const record::Scanned& scan, ByteView image);
  void finish(Instant end);

 private:
  /// What the last scan had from one sender.
  struct Last {
    replica::FeedNote note;
    /// The epoch in which the note last changed.
    Epoch noted_in{};
    Instant due;
    bool valid = false;
    std::vector<Interval> lapses;
  };

  /// What a variable had before the program of a scan ran.
  struct Given {
    Cycle cycle = 0;
    std::uint64_t digest = 0;
    bool ran = false;
  };

  void took(const record::Scanned& scan, ByteView image, const st::Feed& feed);
  /// A link that is not valid gives its stated value, or what it gave the scan before.
  void judge_held(const record::Scanned& scan, ByteView image, const st::Inlet& inlet);
  void judge_flags(ScanId scan, ByteView image, const st::Feed& feed, bool sender_ran);
  /// These three need the post's mutex.
  void match(LinkPost& post, LinkPost::Follower& follower);
  void judge(const LinkPost& post, const LinkPost::Follower& follower, const UsedScan& used);
  void count_lapses(LinkPost& post);

  Case& case_;
  std::map<std::uint32_t, Last> last_;
  /// By st::Inlet::own_key.
  std::map<std::uint64_t, Given> given_;
  /// As a sender.
  SentScan sent_;
  std::map<std::uint64_t, std::uint64_t> values_;
  bool follows_ = false;
  std::vector<Interval> pauses_;
};

}  // namespace vplc::verify
