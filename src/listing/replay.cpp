#include "listing/replay.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "st/check/folding.hpp"
#include "st/task_runs.hpp"

namespace vplc::listing {
namespace {

using st::Integer;
using Kind = Step::Kind;

constexpr Integer kNoValue = Integer{1} << 126U;

double real_of(Integer bits) {
  return std::bit_cast<double>(static_cast<std::int64_t>(bits));
}

/// Processors differ in the bits of a not-a-number.
Known bits_of_real(std::optional<double> real, const st::Type& type) {
  if (!real || std::isnan(*real)) return std::nullopt;
  return std::bit_cast<std::int64_t>(type.size == 4 ? static_cast<float>(*real) : *real);
}

Known read(const Place& place, ByteView bytes) {
  const st::Type& type = *place.type;
  if (place.bit || type.is(st::Kind::boolean)) return (bytes[0] & st::bit_mask(place.bit)) != 0;
  if (!type.is_scalar()) return std::nullopt;
  const st::Constant value = st::load(type, bytes);
  return type.is_real() ? bits_of_real(value.real, type) : value.integer;
}

void write(const Place& place, Integer value, ByteSpan bytes) {
  if (!place.bit) return st::store(*place.type, {value, real_of(value)}, bytes);
  const std::uint8_t mask = st::bit_mask(place.bit);
  bytes[0] = value != 0 ? bytes[0] | mask : bytes[0] & ~mask;
}

Known apply(std::string_view name, const st::Type& type, const st::Type& from, Integer left,
            Integer right) {
  if (from.is_real()) {
    if (!type.is_real()) return st::fold_comparison(name, real_of(left), real_of(right));
    return bits_of_real(st::fold_reals(name, real_of(left), real_of(right)), type);
  }
  if (type.is_real()) {
    if (name != "CAST") return std::nullopt;
    return bits_of_real(type.size == 4 ? static_cast<float>(left) : static_cast<double>(left),
                        type);
  }
  if (type.is(st::Kind::boolean))
    return name == "XOR" ? left ^ right : st::fold_comparison(name, left, right);
  if (name == "EXACT" || name == "LOGIX__INDEX") return left;
  if (name == "SHR" && right >= 0 && right < 8 * type.size) return st::wrap(left, type) >> right;
  if (name == "QUOTIENT" || name == "REMAINDER") name = name == "QUOTIENT" ? "DIV" : "MOD";
  const Known result = st::fold_integers(name, left, right, type);
  return result && !type.is_untyped() ? Known(st::wrap(*result, type)) : std::nullopt;
}

/// A flag for each bit of an image.
class Flags {
 public:
  Flags(std::size_t bytes, bool value) : bytes_(bytes, value ? UINT8_MAX : 0) {}

  void set(Bits bits, bool value) {
    // A program that writes large arrays at unknown places would otherwise take minutes.
    constexpr std::size_t kMostWork = 256U << 20;
    work_ += bits.region.size;
    is_full_ |= value && (work_ > kMostWork || bits.region.size == bytes_.size());
    if (is_full_) return;
    for (std::uint8_t& byte : ByteSpan(bytes_).subspan(bits.region.offset, bits.region.size))
      byte = value ? byte | bits.mask : byte & ~bits.mask;
  }
  [[nodiscard]] std::uint8_t at(std::size_t offset) const {
    return is_full_ ? UINT8_MAX : bytes_[offset];
  }
  [[nodiscard]] bool any(Bits bits) const {
    for (std::uint32_t offset = bits.region.offset; offset < bits.region.end(); ++offset) {
      if ((at(offset) & bits.mask) != 0) return true;
    }
    return false;
  }

 private:
  Bytes bytes_;
  std::size_t work_ = 0;
  /// All are set, and stay so.
  bool is_full_ = false;
};

}  // namespace

Replay::Replay(const Trace& trace, const st::ImagePlan& plan, const Scan& scan)
    : trace_(trace), plan_(plan), scan_(scan) {
  // While a scan runs, a shared address is not where the trace has it.
  is_sound_ = scan.ran && trace.is_whole && plan.shared.empty() &&
              !st::has_run_flag(scan.after, st::kRanSlice) && attempt();
  if (!is_sound_) values_.assign(trace.steps.size(), kNoValue);
  values_[kFalse] = 0;
}

Known Replay::operator[](Term term) const {
  return values_[term] == kNoValue ? std::nullopt : Known(values_[term]);
}

void Replay::learn(Term term, Known value) {
  if (!value || term == kUnknown) return;
  if (values_[term] != kNoValue && values_[term] != *value) is_sound_ = false;
  values_[term] = *value;
}

/// Each pass may show that more stores were skipped, and so lets the next learn more.
bool Replay::attempt() {
  ByteView before = scan_.before;
  if (trace_.prescanned_at && !before.empty() && before[*trace_.prescanned_at] == 0) before = {};
  is_sound_ = true;
  values_.assign(trace_.steps.size(), kNoValue);
  for (int pass = 0; pass < 2; ++pass) {
    go_back();
    if (!go_forward(before)) return false;
  }
  return is_sound_;
}

Bits Replay::bits_of(const Place& place, bool& is_exact) const {
  const Known shift = place.shift == kFalse ? 0 : (*this)[place.shift];
  const bool is_pointer = place.in == Place::In::pointer;
  is_exact = false;
  if (!shift || !place.allows(*shift, plan_))
    return is_pointer ? Bits{{0, static_cast<std::uint32_t>(scan_.after.size())}} : place.reach();
  is_exact = true;
  return {{place.offset + static_cast<std::uint32_t>(*shift), place.type->size},
          st::bit_mask(place.bit)};
}

void Replay::go_back() {
  Flags changes_later(scan_.after.size(), false);
  for (const Bits& force : scan_.forced) changes_later.set(force, true);
  for (Term term = trace_.steps.size(); term-- > 0;) {
    const Step& step = trace_.steps[term];
    const bool stores = step.kind == Kind::store && values_[step.third] != 0;
    if (step.kind != Kind::load && !stores) continue;
    const Place& place = trace_.places[step.first];
    bool is_exact = false;
    const Bits bits = bits_of(place, is_exact);
    if (is_exact && place.type->is_scalar() && !changes_later.any(bits) &&
        (!stores || (values_[step.third] == 1 && trace_.steps[step.second].type == place.type)))
      learn(stores ? step.second : term, read(place, scan_.after.subspan(bits.region.offset)));
    if (stores) changes_later.set(bits, true);
  }
}

bool Replay::go_forward(ByteView before) {
  const ByteView after = scan_.after;
  Bytes image(before.begin(), before.end());
  image.resize(after.size());
  Flags unknown(after.size(), before.empty());
  for (const Region region :
       {Region{0, st::kLineBytes}, plan_.inputs,
        Region{plan_.scratch, static_cast<std::uint32_t>(after.size()) - plan_.scratch}})
    unknown.set({region}, true);
  for (const Bits& bits : scan_.given) unknown.set(bits, true);
  for (const auto& [region, mask] : scan_.forced) {
    unknown.set({region, mask}, false);
    for (std::uint32_t at = region.offset; at < region.end(); ++at)
      image[at] = (image[at] & ~mask) | (after[at] & mask);
  }
  for (Term term = 0; term < trace_.steps.size(); ++term) {
    const Step& step = trace_.steps[term];
    if (step.kind != Kind::load && step.kind != Kind::store) {
      learn(term, work_out(step));
      continue;
    }
    const Place& place = trace_.places[step.first];
    bool is_exact = false;
    const Bits bits = bits_of(place, is_exact);
    const ByteSpan bytes = ByteSpan(image).subspan(bits.region.offset);
    const Known held = is_exact && place.type->is_scalar() && !unknown.any(bits)
                           ? read(place, bytes)
                           : std::nullopt;
    if (step.kind == Kind::load) {
      learn(term, held);
      continue;
    }
    const Known stored = (*this)[step.second];
    if (is_exact && stored && values_[step.third] == 1) {
      write(place, *stored, bytes);
      unknown.set(bits, false);
    } else if (values_[step.third] != 0 && (!held || held != stored)) {
      unknown.set(bits, true);
    }
  }
  for (const Bits& force : scan_.forced) unknown.set(force, true);
  std::uint8_t differences = 0;
  for (std::size_t at = 0; at < after.size(); ++at)
    differences |= (image[at] ^ after[at]) & ~unknown.at(at);
  return differences == 0;
}

Known Replay::work_out(const Step& step) const {
  if (step.kind == Kind::constant) return trace_.constants[step.first];
  const Known first = (*this)[step.first];
  const Known second = (*this)[step.second];
  switch (step.kind) {
    case Kind::both:
    case Kind::either: {
      const Integer decisive = step.kind == Kind::either ? 1 : 0;
      if (first == decisive || second == decisive) return decisive;
      return second ? first : std::nullopt;
    }
    case Kind::negation:
      return first ? Known(*first == 0) : std::nullopt;
    case Kind::choice:
      if (!first) return second == (*this)[step.third] ? second : std::nullopt;
      return *first != 0 ? second : (*this)[step.third];
    case Kind::macro: {
      const st::Type& from = *trace_.steps[step.first].type;
      if (!first || !second || from.is_real() != trace_.steps[step.second].type->is_real())
        return std::nullopt;
      return apply(trace_.macros[step.third], *step.type, from, *first, *second);
    }
    case Kind::scan_count:
      return st::load(*step.type, scan_.after.subspan(st::kScanCount.offset)).integer - 1;
    case Kind::now:
      return scan_.time.count();
    default:
      return std::nullopt;
  }
}

}  // namespace vplc::listing
