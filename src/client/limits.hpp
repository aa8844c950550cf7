// The API's stated limits. docs/api.md lists them.
#pragma once

#include "base/time.hpp"

namespace vplc::client {

/// A request's first line and headers together.
inline constexpr std::size_t kMaxHeadBytes = 16U << 10;
/// The text of one written value.
inline constexpr std::size_t kMaxValueBytes = 2U << 20;
/// The memory behind the tags of one read or write.
inline constexpr std::size_t kMaxTagBytes = 256U << 10;
inline constexpr std::size_t kMaxTagsPerRead = 64;
/// More than a Modbus request has coils.
inline constexpr std::size_t kMaxTagsPerWrite = 2048;

/// To send a request's head, and then again for its body and for taking the answer.
inline constexpr Duration kHeadTimeout = std::chrono::seconds(2);
inline constexpr Duration kBodyTimeout = std::chrono::seconds(10);
/// Between two requests of one connection, and for a stream's client to give no sign of life.
inline constexpr Duration kIdleTimeout = std::chrono::seconds(30);
/// How long a host looks for a controller's primary on a client's behalf, besides two periods.
inline constexpr Duration kRelayTimeout = std::chrono::seconds(5);
/// A change of program may take so many more, to get the answers of new couplers.
inline constexpr int kPeriodsToRewire = 4;
/// Of a replica::Ticket.
inline constexpr Duration kMostLeeway = std::chrono::minutes(1);
/// A host that gives no report for this long is given up. It is longer than for `vplc status`,
/// since a deploy then leaves the host out.
inline constexpr Duration kSilenceTimeout = std::chrono::seconds(3);

/// These three are for each of a host's shares, which api::Service lists.
inline constexpr std::uint32_t kRequestsPerSecond = 1000;
/// Calls that wait for other hosts, and calls that wait for this host's scans. They are counted
/// apart, so two hosts that relay to each other cannot deadlock.
inline constexpr std::ptrdiff_t kMaxRelayedCalls = 8;
inline constexpr std::ptrdiff_t kMaxLocalCalls = 16;
inline constexpr std::ptrdiff_t kShares = 6;
/// Small writes have a share of their own, and hold no thread. Those that wait for other hosts are
/// again counted apart. The bytes are of the patches that wait for this host's scans.
inline constexpr std::size_t kMaxSmallValueBytes = 4U << 10;
inline constexpr std::uint32_t kWritesPerSecond = 50'000;
inline constexpr std::ptrdiff_t kMaxWrites = 512;
inline constexpr std::size_t kMaxWriteBytes = 4U << 20;
/// For the status, and again for the overview. Any more are given the survey before.
inline constexpr std::ptrdiff_t kMaxAwaitingSurvey = 8;
/// Calls that read the history, and again other hosts' calls that wait for more of it.
inline constexpr std::ptrdiff_t kMaxHistoryCalls = 8;
/// Calls that gather a capture, and again those for this host's memory, its disk, and a program.
inline constexpr std::ptrdiff_t kMaxCaptureCalls = 4;
/// Calls with a named token that wait while their host compares its list with others.
inline constexpr std::ptrdiff_t kMaxAwaitingTokens = 16;
/// Streams of changes, and again of samples, whose list of tags is still arriving.
inline constexpr std::ptrdiff_t kMaxLongLists = 16;
/// Enough for every call that may wait, and some over for those that never do, such as reports.
inline constexpr std::size_t kMaxThreads =
    kShares * (kMaxRelayedCalls + kMaxLocalCalls) + 2 * kMaxAwaitingSurvey + 2 * kMaxHistoryCalls +
    4 * kMaxCaptureCalls + 2 * kMaxLongLists + kMaxAwaitingTokens + 8;
/// Requests that wait for one of those threads.
inline constexpr std::size_t kMaxQueuedRequests = 1024;

/// Connections that have yet to send a whole head, to take their answer or to close, and the
/// answers that they have yet to take. Past either limit the oldest is closed.
inline constexpr std::size_t kMaxWaitingConnections = 256;
inline constexpr std::size_t kMaxUnsentBytes = 32U << 20;
/// Connections that other hosts keep for the writes that they relay, besides those. Past this, an
/// answer says that its connection ends, since a write that meets a silent close is in doubt.
inline constexpr std::size_t kMaxKeptConnections = 768;
/// Answers that go on after their handler has returned, and how far a client may fall behind one.
inline constexpr std::size_t kMaxStreams = 512;
inline constexpr std::size_t kMaxStreamBacklog = 1U << 20;

}  // namespace vplc::client
