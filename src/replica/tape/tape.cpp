#include "replica/tape/tape.hpp"

#include <algorithm>

#include "base/footprint.hpp"

namespace vplc::replica {
namespace {

struct Head {
  TapedScan scan;
  /// kSkip: the next entry is at the ring's start.
  std::uint64_t size = 0;
};
constexpr std::uint64_t kSkip = UINT64_MAX;
/// Most entries are shorter. Nothing has touched these lines for a whole turn of the ring.
constexpr std::size_t kBytesFetchedAhead = 8 * kCacheLineBytes;
constexpr std::size_t kReadersLead = 2048;
/// A tape that has held so much was long enough. Its reader is short of CPU, and memory would not
/// mend that.
constexpr Duration kLongEnough = std::chrono::milliseconds(500);

constexpr std::size_t whole_heads(std::size_t bytes) {
  return (bytes + sizeof(Head) - 1) / sizeof(Head) * sizeof(Head);
}

}  // namespace

struct Tape::Ring {
  explicit Ring(std::size_t size) : bytes(whole_heads(std::clamp(size, kLeastBytes, kMostBytes))) {}

  Bytes bytes;
  std::size_t write_at = 0;
  std::size_t read_at = 0;
  /// These two count all bytes so far.
  std::atomic<std::size_t> written = 0;
  std::atomic<std::size_t> read = 0;
  std::atomic<bool> refused = false;
  /// The reader sets it, and the writer clears it once it has moved there.
  std::atomic<Ring*> next = nullptr;
};

Tape::Tape(std::size_t bytes) : read_(std::make_unique<Ring>(bytes)), written_(read_.get()) {}

Tape::~Tape() = default;

bool Tape::append(const TapedScan& scan, ByteView bytes) {
  if (written_->next.load(std::memory_order_relaxed) != nullptr) [[unlikely]] {
    written_ = written_->next.exchange(nullptr);
  }
  Ring& ring = *written_;
  const std::size_t size = sizeof(Head) + whole_heads(bytes.size());
  const std::size_t left = ring.bytes.size() - ring.write_at;
  const std::size_t skipped = size > left ? left : 0;
  const std::size_t end = ring.written.load(std::memory_order_relaxed) + skipped + size;
  if (end - ring.read.load(std::memory_order_acquire) > ring.bytes.size()) [[unlikely]] {
    ring.refused.store(true, std::memory_order_relaxed);
    return false;
  }
  if (skipped != 0) {
    const Head skip{.size = kSkip};
    std::memcpy(&ring.bytes[ring.write_at], &skip, sizeof skip);
    ring.write_at = 0;
  }
  const Head head{scan, bytes.size()};
  std::uint8_t* const entry = &ring.bytes[ring.write_at];
  std::memcpy(entry, &head, sizeof head);
  copy_bytes(bytes, entry + sizeof head);
  ring.write_at = ring.write_at + size < ring.bytes.size() ? ring.write_at + size : 0;
  ring.written.store(end, std::memory_order_release);
  prefetch(&ring.bytes[ring.write_at], kBytesFetchedAhead);
  return true;
}

bool Tape::is_filling() const {
  return longer_ || read_->refused || read_->written - read_->read > read_->bytes.size() / 4;
}

void Tape::read(const std::function<void(const TapedScan&, ByteView)>& take) {
  Ring& ring = *read_;
  const bool has_moved = longer_ && ring.next == nullptr;
  const std::size_t begin = ring.read;
  const std::size_t end = ring.written;
  Instant first = kNever;
  Instant last = Instant::min();
  for (std::size_t done = begin; done < end;) {
    Head head;
    const std::uint8_t* const entry = &ring.bytes[ring.read_at];
    std::memcpy(static_cast<void*>(&head), entry, sizeof head);
    const std::size_t left = ring.bytes.size() - ring.read_at;
    const std::size_t size = head.size == kSkip ? left : sizeof head + whole_heads(head.size);
    if (left > kReadersLead) prefetch(entry + kReadersLead, std::min(size, kReadersLead));
    if (head.size != kSkip) {
      take(head.scan, {entry + sizeof head, head.size});
      first = std::min(first, head.scan.at);
      last = std::max(last, head.scan.at);
    }
    ring.read_at = size < left ? ring.read_at + size : 0;
    ring.read.store(done += size, std::memory_order_release);
  }
  if (has_moved) {
    read_ = std::move(longer_);
    return read(take);
  }
  const std::size_t size = ring.bytes.size();
  const bool was_full = end - begin >= size / 4 * 3;
  if (longer_ || size >= kMostBytes || (!ring.refused && !was_full)) return;
  if (was_full && last - kLongEnough >= first) {
    ring.refused = false;
    return;
  }
  longer_ = std::make_unique<Ring>(size * (ring.refused ? 4 : 2));
  ring.next = longer_.get();
}

}  // namespace vplc::replica
