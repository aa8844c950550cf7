#include "os/memory.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <future>
#include <thread>

#include "os/own_heap.hpp"

namespace vplc::os {
namespace {

const std::size_t kPage = getpagesize();

/// The resident bytes of the mappings whose line in `smaps` has this text.
std::size_t resident(std::string_view text) {
  std::size_t kib = 0;
  bool wanted = false;
  std::ifstream table("/proc/self/smaps");
  for (std::string line; std::getline(table, line);) {
    if (line.find('-') < line.find(' ')) wanted = line.find(text) != std::string::npos;
    if (wanted && line.starts_with("Rss:")) kib += std::stoul(line.substr(4));
  }
  return kib << 10;
}

long page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(FreedMemory, IsGivenBack) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  constexpr std::size_t kBytes = 32U << 20;
  keep_freed_memory();
  std::thread([] {
    std::vector<Bytes>(kBytes / 1024, Bytes(1024, 1)).clear();
    const std::size_t before = resident("");
    give_back_freed();
    EXPECT_LT(resident(""), before - kBytes / 2);
  }).join();
}

TEST(FreedMemory, IsGivenBackFromBetweenWhatStays) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  constexpr std::size_t kBytes = 32U << 20;
  keep_freed_memory();
  std::thread([] {
    std::vector<Bytes> blocks(kBytes / 2048, Bytes(2048, 1));
    for (std::size_t at = 0; at < blocks.size(); ++at) {
      if (at % 100 != 0) blocks[at] = Bytes();
    }
    const std::size_t before = resident("");
    give_back_freed();
    EXPECT_LT(resident(""), before - kBytes / 2);
    for (std::size_t at = 0; at < blocks.size(); at += 100) ASSERT_EQ(blocks[at], Bytes(2048, 1));
  }).join();
}

TEST(OwnHeap, GivesBackWhatMakingTookAndThenWhatWasMade) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  constexpr std::size_t kBytes = 32U << 20;
  using Blocks = const std::vector<Bytes>;
  keep_freed_memory();
  const std::size_t before = resident("");
  auto made = make_in_own_heap<Blocks>([] {
    Blocks scratch(2 * kBytes / 1024, Bytes(1024, 1));
    return std::make_shared<Blocks>(kBytes / 1024, Bytes(1024, 2));
  });
  EXPECT_LT(resident(""), before + kBytes * 3 / 2);
  EXPECT_EQ(made->back(), Bytes(1024, 2));
  const std::weak_ptr<Blocks> watcher = made;
  const std::size_t with_it = resident("");
  made.reset();
  for (int look = 0; look < 3000 && resident("") > with_it - kBytes / 2; ++look)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_LE(resident(""), with_it - kBytes / 2);
  EXPECT_TRUE(watcher.expired());
}

TEST(FreedMemory, GoesBackAtOnceIfItWasKeptSparsely) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  constexpr std::size_t kBytes = 8U << 20;
  keep_freed_memory();
  std::shared_ptr<const Bytes> kept = keep_sparsely(Bytes(kBytes, 1));
  EXPECT_EQ(*kept, Bytes(kBytes, 1));
  const std::size_t before = resident("");
  kept.reset();
  EXPECT_LT(resident(""), before - kBytes / 2);
}

TEST(OwnHeap, PassesOnWhatIsThrown) {
  keep_freed_memory();
  const auto fail = []() -> std::shared_ptr<const int> { throw std::out_of_range("no"); };
  EXPECT_THROW(make_in_own_heap<const int>(fail), std::out_of_range);
}

/// Threads share heaps once there are eight for each CPU.
TEST(FreedMemoryDeathTest, StaysWhereALaneHasSetItAside) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  const auto use_spare_memory = [] {
    constexpr std::size_t kBytes = 16U << 20;
    keep_freed_memory();
    prefault(2 * kBytes);
    const std::size_t before = resident("");
    give_back_freed();
    _exit(resident("") > before - kBytes / 4 ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(use_spare_memory(), testing::ExitedWithCode(0), "");
}

TEST(FreedMemoryDeathTest, IsGivenBackEvenIfNoMoreCanBeHad) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  const auto give_back_at_the_limit = [] {
    constexpr std::size_t kBytes = 32U << 20;
    keep_freed_memory();
    std::vector<Bytes>(kBytes / 1024, Bytes(1024, 1)).clear();
    const std::size_t before = resident("");
    const rlimit none{};
    setrlimit(RLIMIT_AS, &none);
    give_back_freed();
    _exit(resident("") < before - kBytes / 2 ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(give_back_at_the_limit(), testing::ExitedWithCode(0), "");
}

TEST(FreedMemoryDeathTest, TheSearchForItUsesUpNoLimit) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  const auto give_back_near_the_limit = [] {
    constexpr std::size_t kBytes = 64U << 20;
    keep_freed_memory();
    const rlimit limit{3 * kBytes, 3 * kBytes};
    setrlimit(RLIMIT_DATA, &limit);
    std::vector<Bytes>(kBytes / 1024, Bytes(1024, 1)).clear();
    give_back_freed();
    const void* room =
        mmap(nullptr, kBytes * 3 / 2, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    _exit(room != MAP_FAILED ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(give_back_near_the_limit(), testing::ExitedWithCode(0), "");
}

// journal/bugs/lane-shares-its-heap.md
TEST(KnownBugLaneHeapDeathTest, NoOtherThreadAllocatesFromIt) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer has a heap of its own";
#endif
  constexpr int kShared = 3;
  const auto start_threads = [] {
    // glibc aligns its heaps so, and makes no more than so many.
    constexpr std::size_t kHeapBytes = 64U << 20;
    const std::size_t most_heaps = 8 * static_cast<std::size_t>(sysconf(_SC_NPROCESSORS_CONF)) + 1;
    std::ignore = lock_memory();
    std::vector<std::uintptr_t> heaps;
    while (heaps.size() < 3 * most_heaps) {
      std::promise<std::uintptr_t> heap;
      std::future<std::uintptr_t> found = heap.get_future();
      std::thread([heap = std::move(heap), is_lane = heaps.empty()]() mutable {
        if (is_lane) prefault(1U << 20);
        const Bytes block(4096);
        heap.set_value(reinterpret_cast<std::uintptr_t>(block.data()) / kHeapBytes);
        pause();
      }).detach();
      heaps.push_back(found.get());
      if (heaps.size() > 1 && heaps.back() == heaps.front()) _exit(kShared);
    }
    _exit(0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // It is to exit with 0 once the bug is gone.
  EXPECT_EXIT(start_threads(), testing::ExitedWithCode(kShared), "");
}

TEST(SharedZeroPages, KeepEveryByteWhereverTheOthersLie) {
  for (const std::size_t skipped : {std::size_t{0}, std::size_t{1}, kPage - 1}) {
    for (std::size_t at = 0; at < 5 * kPage; at += kPage / 2 - 1) {
      Bytes bytes(8 * kPage, 0xEE);
      const ByteSpan part = ByteSpan(bytes).subspan(skipped, 5 * kPage);
      std::ranges::fill(part, 0);
      part[at] = 1;
      const Bytes before = bytes;
      share_zero_pages(part);
      ASSERT_TRUE(bytes == before) << skipped << ' ' << at;
    }
  }
}

TEST(SharedZeroPages, TakeNoMemoryAndNoFaultsToRead) {
  constexpr std::size_t kBytes = 16 << 20;
  Bytes bytes(kBytes, 1);
  std::ranges::fill(ByteSpan(bytes).subspan(1), 0);
  const auto zeros = [&] { return static_cast<std::size_t>(std::ranges::count(bytes, 0)); };
  ASSERT_EQ(zeros(), kBytes - 1);
  const std::size_t before = resident("");
  share_zero_pages(bytes);
  EXPECT_LT(resident(""), before - kBytes / 2);
  const long faults = page_faults();
  EXPECT_EQ(zeros(), kBytes - 1);
  EXPECT_LT(page_faults() - faults, kBytes / kPage / 100);
}

TEST(IdleLibraries, AreReleasedAndStillWorkWhileThoseOfLanesStay) {
  void* const library = dlopen("libcrypto.so.3", RTLD_NOW);
  ASSERT_NE(library, nullptr);
  const auto major = reinterpret_cast<unsigned (*)()>(dlsym(library, "OPENSSL_version_major"));
  ASSERT_NE(major, nullptr);
  ASSERT_EQ(major(), 3);
  const std::size_t idle = resident("/libcrypto.");
  const std::size_t used = resident("/libc.");
  release_idle_libraries();
  EXPECT_LT(resident("/libcrypto."), idle);
  EXPECT_GE(resident("/libc."), used);
  EXPECT_EQ(major(), 3);
  dlclose(library);
}

TEST(MappedBlocks, LeaveALaneThatStartsMeanwhileItsHeap) {
  if (dlsym(RTLD_DEFAULT, "__sanitizer_get_heap_size") != nullptr) {
    GTEST_SKIP() << "the sanitizer has a heap of its own";
  }
  keep_freed_memory();
  const MappedBlocks large_body;
  const std::jthread lane([] {
    const auto faults = [] {
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      return usage.ru_minflt;
    };
    prefault(8U << 20);
    const long before = faults();
    std::vector<std::uint8_t> copy(4U << 20);
    explicit_bzero(copy.data(), copy.size());
    EXPECT_LT(faults() - before, 20);
  });
}

}  // namespace
}  // namespace vplc::os
