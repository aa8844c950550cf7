// Keeping wired members in step with the other names of their addresses: see ImagePlan::shared.
#include "st/emit/emitter.hpp"

namespace vplc::st {

void Emitter::copy_wires(std::string_view function, const Place& place) {
  if (place.reach == Reach::own || place.type->is(Kind::open_array)) return;
  if (place.reach == Reach::anywhere && module_.pointed_at.empty()) return;
  const Region within =
      place.reach == Reach::address ? place.extent : Region{0, plan_.memory.end()};
  std::string entries;
  std::size_t count = 0;
  std::uint32_t begin = plan_.memory.end();
  std::uint32_t end = 0;
  for (const Twin& twin : plan_.shared) {
    if (twin.address >= within.end() || twin.address + twin.member.size <= within.offset) continue;
    begin = std::min(begin, twin.address);
    end = std::max(end, twin.address + twin.member.size);
    entries += fmt::format("{{{}, {}, {}, {}, {}}}, ", twin.member.offset, twin.address,
                           twin.member.size, twin.bit ? 1U << *twin.bit : 0U, end);
    ++count;
  }
  if (count == 0) return;
  const auto [list, is_new] = wire_lists_.try_emplace(entries, wire_lists_.size());
  if (is_new) {
    declarations_ += fmt::format("static const wire wires{}[] = {{{}}};\n", list->second, entries);
  }
  // While the program is set up, each place has only its own part of the initial value.
  const std::string unless_starting =
      starting_.contains(pou_) ? fmt::format("!m[{}] && ", kStartFlag) : "";
  const std::string first = fmt::format("OFFSET_OF({})", place.lvalue);
  const std::string after = fmt::format("{} + sizeof {}", first, place.lvalue);
  line("if ({0}{1} < {2} && {3} > {4}) {5}(m, {6}, wires{7}, {8}, {1}, {3});", unless_starting,
       first, end, after, begin, function, options_.mark_writes ? "k" : "0", list->second, count);
}

}  // namespace vplc::st
