#include "deploy/plan/dropped_values.hpp"

namespace vplc::deploy {

void note_dropped_values(const plant::Plant& before, const client::PlantStatus& status,
                         const ProgramPairs& programs, Revision& next) {
  for (const std::uint32_t index : before.all_controllers()) {
    const std::string& name = before.controllers[index].name;
    const auto pair = programs.find(name);
    if (next.rollback_goal != 0 || status.controllers[index].primary) {
      if (next.moves.contains(name)) next.moves[name].dropped_in.clear();
    } else if (pair != programs.end()) {
      const auto& [from, to] = pair->second;
      for (const std::string& variable : st::warm_restart(*from, *to).dropped())
        next.moves[name].dropped_in[variable] = next.number;
    }
  }
}

}  // namespace vplc::deploy
