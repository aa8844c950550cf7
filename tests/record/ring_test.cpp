#include "record/ring.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "plant/scratch.hpp"

namespace vplc::record {
namespace {

constexpr Source kSource{Role::field, 3, 77};

/// Its size and every byte follow from its number.
Bytes batch_number(std::uint64_t number) {
  Bytes bytes(1 + number * 37 % 700, static_cast<std::uint8_t>(number));
  return bytes;
}

bool write(Sink& sink, std::uint64_t number) {
  const Bytes bytes = batch_number(number);
  const ByteSpan room = sink.reserve(bytes.size() + 50);
  if (room.empty()) return false;
  std::ranges::copy(bytes, room.begin());
  sink.commit(static_cast<std::uint32_t>(number), bytes.size());
  return true;
}

bool holds(const RingReader& reader, std::uint64_t number) {
  return reader.controller_of(number) == number &&
         std::ranges::equal(reader.bytes_of(number), batch_number(number));
}

class Ring : public plant::Scratch {
 protected:
  std::filesystem::path file() { return std::filesystem::directory_iterator(folder_)->path(); }
};

TEST_F(Ring, CarriesEveryBatchWholeAcrossManyWraps) {
  constexpr std::uint64_t kBatches = 50'000;
  RingWriter writer(folder_, kSource, 64 << 10);
  RingReader reader(file());
  EXPECT_EQ(reader.source(), kSource);
  const std::jthread thread([&] {
    for (std::uint64_t number = 0; number < kBatches; ++number) {
      while (!write(writer, number)) std::this_thread::yield();
    }
  });
  std::uint64_t damaged = 0;
  for (std::uint64_t number = 0; number < kBatches; ++number) {
    while (reader.written() == number) std::this_thread::yield();
    damaged += holds(reader, number) ? 0 : 1;
    reader.free_until(number + 1);
  }
  EXPECT_EQ(damaged, 0);
}

TEST_F(Ring, CountsWhatDoesNotFitAndOverwritesNothing) {
  RingWriter writer(folder_, kSource, 4096);
  RingReader reader(file());
  std::uint64_t taken = 0;
  while (write(writer, taken)) ++taken;
  EXPECT_TRUE(writer.reserve(5000).empty());
  EXPECT_EQ(reader.dropped(), 2);
  ASSERT_EQ(reader.written(), taken);
  for (std::uint64_t number = 0; number < taken; ++number) EXPECT_TRUE(holds(reader, number));

  reader.free_until(taken);
  EXPECT_TRUE(write(writer, taken));
}

TEST_F(Ring, RunsOutOfIndexWithoutOverwritingIt) {
  RingWriter writer(folder_, kSource, 4096);
  const RingReader reader(file());
  for (std::uint32_t number = 0; !writer.reserve(1).empty(); ++number) writer.commit(number, 1);
  EXPECT_EQ(reader.written(), 32);
  EXPECT_EQ(reader.controller_of(0), 0);
}

TEST_F(Ring, OutlivesAWriterThatIsFrozenAndThenKilledInMidBatch) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    RingWriter writer(folder_, kSource, 4096);
    write(writer, 0);
    writer.reserve(100)[0] = 1;
    raise(SIGSTOP);
    _exit(1);
  }
  waitpid(child, nullptr, WUNTRACED);
  const RingReader reader(file());
  EXPECT_FALSE(reader.abandoned());
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(reader.abandoned());
  EXPECT_EQ(reader.written(), 1);
  EXPECT_TRUE(holds(reader, 0));
}

TEST_F(Ring, RefusesAnotherKindOfFile) {
  write_file(folder_ / "other.ring", std::string(9000, 'x'));
  EXPECT_THAT([&] { RingReader{file()}; }, plant::refuses("not an event ring"));
}

}  // namespace
}  // namespace vplc::record
