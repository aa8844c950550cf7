#include "st/carry_plan.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "st/input_differences.hpp"
#include "st/links.hpp"

namespace vplc::st {

void CarryPlan::copy(Region from, std::uint32_t to) {
  Step* const last = steps_.empty() ? nullptr : &steps_.back();
  if (last != nullptr && !last->conversion && last->from.end() == from.offset &&
      last->to.end() == to) {
    last->to.size = last->from.size += from.size;
  } else {
    steps_.push_back({from, {to, from.size}});
  }
}

void CarryPlan::convert(Region from, Region to, Conversion conversion, std::string loss) {
  steps_.push_back({from, to, std::move(conversion), std::move(loss)});
}

void CarryPlan::mirror(const Twin& twin) {
  const auto sets = [](const Step& step, Region place) {
    return step.to.offset < place.end() && place.offset < step.to.end();
  };
  if (std::ranges::none_of(steps_, [&](const Step& step) { return sets(step, twin.member); }))
    return;
  mirrors_.push_back(twin);
  for (std::size_t at = 0; at < steps_.size(); ++at) {
    if (sets(steps_[at], {twin.address, twin.member.size})) over_mirrors_.insert(at);
  }
}

void CarryPlan::lose(const std::string& loss) {
  if (warned_.contains(loss)) return;
  warn(loss);
  const auto never = [](ByteView, ByteSpan) { return false; };
  convert({}, {}, never, loss);
}

void CarryPlan::warn(const std::string& risk) {
  if (warned_.insert(risk).second) risks_.push_back(risk);
}

void CarryPlan::apply(ByteView old_image, ByteSpan new_image,
                      std::vector<std::string>* losses) const {
  const auto take = [&](const Step& step) {
    const ByteView from = old_image.subspan(step.from.offset, step.from.size);
    const ByteSpan to = new_image.subspan(step.to.offset, step.to.size);
    if (!step.conversion) {
      copy_bytes(from, to.data());
    } else if (!step.conversion(from, to) && losses != nullptr && !step.loss.empty() &&
               std::ranges::find(*losses, step.loss) == losses->end()) {
      losses->push_back(step.loss);
    }
  };
  std::ranges::for_each(steps_, take);
  for (const Twin& twin : mirrors_) {
    const ByteView member = new_image.subspan(twin.member.offset, twin.member.size);
    std::uint8_t& first = new_image[twin.address];
    if (twin.bit) {
      first = with_flag(first, static_cast<std::uint8_t>(1U << *twin.bit), member[0] != 0);
    } else {
      copy_bytes(member, &first);
    }
  }
  for (const std::size_t at : over_mirrors_) take(steps_[at]);
}

Bytes CarryPlan::bits_set(std::size_t image_bytes) const {
  Bytes bits(image_bytes);
  for (const Step& step : steps_) std::fill_n(bits.begin() + step.to.offset, step.to.size, 0xff);
  for (const Twin& twin : mirrors_) {
    if (twin.bit) {
      bits[twin.address] |= 1U << *twin.bit;
    } else {
      std::fill_n(bits.begin() + twin.address, twin.member.size, 0xff);
    }
  }
  return bits;
}

WarmRestarts::~WarmRestarts() {
  for (const Known* known = first_; known != nullptr;) delete std::exchange(known, known->next);
}

const CarryPlan& WarmRestarts::from(const std::string& layout, std::size_t image_bytes) {
  const std::uint64_t key = XXH3_64bits_withSeed(layout.data(), layout.size(), image_bytes);
  for (const Known* known = first_; known != nullptr; known = known->next) {
    if (known->key == key) return known->plan;
  }
  CarryPlan plan = CarryPlan::between(layout, image_bytes, program_.layout(),
                                      program_.initial_image().size(), Carry::retained_only);
  auto* const added = new Known{key, std::move(plan), first_};
  while (!first_.compare_exchange_weak(added->next, added)) {
  }
  return added->plan;
}

const CarryPlan& warm_restart(const Program& from, const Program& to) {
  return to.warm_restart(from.layout(), from.initial_image().size());
}

CarryPlan plan_online_change(const Program& from, const Program& to) {
  CarryPlan plan = CarryPlan::between(from.layout(), from.initial_image().size(), to.layout(),
                                      to.initial_image().size(), Carry::everything);
  plan.copy(kScanCount, kScanCount.offset);
  const Region inputs{to.inputs().offset, std::min(from.inputs().size, to.inputs().size)};
  plan.copy({from.inputs().offset, inputs.size}, inputs.offset);
  if (const Region differences = InputDifferences(from).region(); differences.size != 0) {
    plan.convert({differences.offset, inputs.size}, inputs, [](ByteView old, ByteSpan now) {
      mix_into(now, old);
      return true;
    });
  }
  if (from.links() == nullptr) return plan;
  end_links(*from.links(), to, plan);
  if (to.links() != nullptr) carry_links(*from.links(), *to.links(), plan);
  return plan;
}

std::vector<std::string> carry_over(const std::string& old_layout, ByteView old_image,
                                    const std::string& new_layout, ByteSpan new_image,
                                    Carry carry) {
  std::vector<std::string> losses;
  CarryPlan::between(old_layout, old_image.size(), new_layout, new_image.size(), carry)
      .apply(old_image, new_image, &losses);
  return losses;
}

}  // namespace vplc::st
