#include "replica/exchange/inlet_value.hpp"

#include <utility>

namespace vplc::replica {

InletValue::InletValue(const st::Inlet& inlet)
    : end_(inlet.end),
      difference_at_(inlet.difference_at),
      state_at_(inlet.state_at),
      value_(inlet.end.region.size),
      loaded_in_(most_lines_of(value_.size())) {
  overwritten_.reserve(most_lines_of(value_.size()));
}

void InletValue::recall(Image& image, bool follows) {
  state_ = static_cast<st::InletState>(image.program()[state_at_]);
  ++scans_;
  if (follows) {
    for (const Region piece : overwritten_) image.mark(piece);
    return;
  }
  read(image.program(), value_.data());
  std::ranges::fill(loaded_in_, scans_);
  image.mark(end_.region);
  tracks_bundle = false;
}

void InletValue::load(const Image& image, Region piece) {
  constexpr std::uint32_t kBlockBytes = sizeof(Line);
  const ByteView settled = image.settled_program();
  const std::uint32_t first = piece.offset - end_.region.offset;
  for (std::uint32_t block = first / kBlockBytes; block * kBlockBytes < first + piece.size;
       ++block) {
    if (std::exchange(loaded_in_[block], scans_) == scans_) continue;
    const std::uint32_t offset = block * kBlockBytes;
    mix(settled, {end_.region.offset + offset, std::min(kBlockBytes, end_.region.size - offset)},
        &settled[difference_at_ + offset], &value_[offset]);
  }
}

void InletValue::give(Image& image, std::uint32_t offset, ByteView bytes) {
  const Region piece{end_.region.offset + offset, static_cast<std::uint32_t>(bytes.size())};
  load(image, piece);
  if (std::memcmp(&value_[offset], bytes.data(), bytes.size()) == 0) return;
  copy_bytes(bytes, &value_[offset]);
  image.mark(piece);
}

void InletValue::write(Image& image, Patcher& patcher) {
  image.for_each_marked(end_.region, [&](Region piece) {
    load(image, piece);
    patcher.put(image, {piece, end_.mask},
                ByteView(value_).subspan(piece.offset - end_.region.offset, piece.size));
  });
}

void InletValue::note_difference(Image& image, Patcher& patcher) {
  overwritten_.clear();
  image.for_each_marked(end_.region, [&](Region piece) {
    const std::uint32_t offset = piece.offset - end_.region.offset;
    load(image, piece);
    Line difference{};
    mix(image.program(), piece, &value_[offset], difference.bytes.data());
    if (difference != Line{}) overwritten_.push_back(piece);
    patcher.put(image, {{difference_at_ + offset, piece.size}},
                ByteView(difference.bytes).first(piece.size));
  });
}

void InletValue::mix(ByteView image, Region piece, const std::uint8_t* other,
                     std::uint8_t* result) const {
  const ByteView variable = image.subspan(piece.offset, piece.size);
  if (end_.mask != 0xff) {
    *result = ((variable[0] & end_.mask) != 0) != (*other != 0) ? 1 : 0;
  } else {
    std::transform(variable.begin(), variable.end(), other, result, std::bit_xor());
  }
}

}  // namespace vplc::replica
