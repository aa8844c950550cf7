#include "verify/client_check.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "record/same_bytes.hpp"

namespace vplc::verify {
namespace {

/// Half a minute of a 2 ms machine's count.
constexpr std::size_t kKeptChanges = 1024;

std::size_t hash_of(ByteView patches) {
  return std::hash<std::string_view>{}(
      {reinterpret_cast<const char*>(patches.data()), patches.size()});
}

}  // namespace

void ClientCheck::tell(const ClientRead& read) {
  see(read.scan);
  reads_.emplace(read.scan.cycle, read);
}

void ClientCheck::tell(const ClientWrite& write) {
  see(write.confirmed);
  if (write.patches.empty()) return;
  Write& known = writes_[hash_of(write.patches)];
  ++known.attempts;
  if (write.confirmed) known.confirmed.push_back(write.confirmed);
}

void ClientCheck::entered(ByteView patches, Cycle cycle) {
  writes_[hash_of(patches)].entered.push_back(cycle);
}

void ClientCheck::scanned(ScanId scan, ByteView image) {
  epochs_.try_emplace(scan.epoch, scan.cycle, scan.cycle).first->second.second = scan.cycle;
  for (std::size_t i = 0; i < values_.size(); ++i) {
    const Region place = case_.subject.watched[i];
    const ByteView value = image.subspan(place.offset, place.size);
    const auto& changes = values_[i].entries();
    if (!changes.empty() && record::same_bytes(changes.rbegin()->second, value)) continue;
    if (changes.size() == kKeptChanges) values_[i].remove(changes.begin());
    if (Bytes* kept = values_[i].add(scan.cycle)) kept->assign(value.begin(), value.end());
  }
  while (!reads_.empty() && reads_.begin()->first <= scan.cycle) {
    judge(reads_.extract(reads_.begin()).mapped());
  }
}

void ClientCheck::rolled_back() {
  for (auto& [hash, write] : writes_) write.maybe_undone = write.entered.size();
}

ScanId ClientCheck::newest_seen(Epoch epoch) const {
  auto seen = seen_.lower_bound(epoch);
  if (seen == seen_.begin()) return {};
  --seen;
  return {seen->first, seen->second};
}

bool ClientCheck::in_history(ScanId scan) const {
  const auto epoch = epochs_.find(scan.epoch);
  return epoch != epochs_.end() && epoch->second.first <= scan.cycle &&
         scan.cycle <= epoch->second.second;
}

void ClientCheck::judge(const ClientRead& read) {
  if (!in_history(read.scan)) {
    if (case_.may_lose_state()) {
      ++case_.counts.reads_unchecked;
    } else {
      case_.found(Violation::wrong_read, "a client read {}, which is not in the history",
                  describe(read.scan));
    }
    return;
  }
  for (std::size_t i = 0; i < values_.size(); ++i) {
    const Region place = case_.subject.watched[i];
    auto change = values_[i].entries().upper_bound(read.scan.cycle);
    if (read.offset < place.offset || read.offset + read.bytes.size() > place.end() ||
        change == values_[i].entries().begin()) {
      continue;
    }
    const ByteView value =
        ByteView((--change)->second).subspan(read.offset - place.offset, read.bytes.size());
    ++case_.counts.reads_checked;
    if (!record::same_bytes(value, read.bytes)) {
      case_.found(Violation::wrong_read,
                  "a client read {:02x} in {}, where the reference has {:02x}",
                  fmt::join(read.bytes, ""), describe(read.scan), fmt::join(value, ""));
    }
    return;
  }
  ++case_.counts.reads_unchecked;
}

void ClientCheck::judge(Write& write) {
  // Other clients than the drill's may write too.
  if (write.attempts == 0) return;
  case_.counts.writes_checked += write.attempts;
  if (write.entered.size() - write.maybe_undone > write.attempts) {
    case_.found(Violation::repeated_write, "a write took effect in cycle {} and again in cycle {}",
                write.entered.front(), write.entered.back());
  }
  std::ranges::sort(write.confirmed, {}, &ScanId::cycle);
  for (std::size_t i = 0; i < write.confirmed.size(); ++i) {
    if (i >= write.entered.size() || write.entered[i] > write.confirmed[i].cycle) {
      case_.found(Violation::lost_write, "a write confirmed in {} is not in the history by then",
                  describe(write.confirmed[i]));
    }
  }
}

void ClientCheck::finish(bool whole) {
  if (!whole) {
    case_.counts.reads_unchecked += reads_.size();
    return;
  }
  for (const auto& [cycle, read] : reads_) judge(read);
  for (auto& [hash, write] : writes_) judge(write);
}

}  // namespace vplc::verify
