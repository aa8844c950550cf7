#pragma once

#include "lab/verify/case.hpp"
#include "lab/verify/link_board.hpp"
#include "replica/exchange/feed_note.hpp"

namespace vplc::verify {

/// Checks that what links gave a controller is what their senders' reference runs had: whole, from
/// a scan of that history, in order, and valid only while it was young enough.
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

  void took(const record::Scanned& scan, ByteView image, const st::Feed& feed);
  void judge_flags(ScanId scan, ByteView image, const st::Feed& feed, bool sender_ran);
  /// These three need the post's mutex.
  void match(LinkPost& post, LinkPost::Follower& follower);
  void judge(const LinkPost& post, const LinkPost::Follower& follower, const UsedScan& used);
  void count_lapses(LinkPost& post);

  Case& case_;
  std::map<std::uint32_t, Last> last_;
  /// What the present scan's patches touch.
  std::vector<Region> patched_;
  /// As a sender.
  SentScan sent_;
  std::map<std::uint64_t, std::uint64_t> values_;
  bool follows_ = false;
  std::vector<Interval> pauses_;
};

}  // namespace vplc::verify
