#include "capture/film.hpp"

#include "capture/replay.hpp"

namespace vplc::capture {

void State::play(const Frame& frame, const std::function<void(std::size_t)>& changed) {
  replica::with_codec([&](auto codec) {
    play_with(codec, frame, 0, [&](std::size_t line) {
      if (changed) changed(line);
    });
  });
}

std::span<replica::Line> State::grow_to(std::size_t lines) {
  // Left to itself, a vector would double for a deploy that adds one variable.
  constexpr std::size_t kLinesPerSpare = 16;
  if (lines > lines_.capacity()) lines_.reserve(lines + lines / kLinesPerSpare);
  lines_.resize(lines);
  return lines_;
}

void State::play(const Strip& strip) {
  strip.for_each([&](const Frame& frame) { play(frame); });
}

void State::load(ByteView bytes) {
  require(bytes.size() % st::kLineBytes == 0 && bytes.size() / st::kLineBytes <= kMostLines);
  grow_to(bytes.size() / st::kLineBytes);
  copy_bytes(bytes, reinterpret_cast<std::uint8_t*>(lines_.data()));
}

ByteView State::read(std::size_t offset, std::size_t size) {
  if (offset + size > bytes().size()) grow_to((offset + size) / st::kLineBytes + 1);
  return bytes().subspan(offset, size);
}

std::size_t Film::bytes() const {
  std::size_t sum = before.bytes().size();
  for (const auto& strip : strips) sum += strip->frames.capacity();
  return sum;
}

}  // namespace vplc::capture
