#include "deploy/plan/dropped_values.hpp"

namespace vplc::deploy {

void note_dropped_values(const plant::Plant& before, const client::PlantStatus& status,
                         const ProgramPairs& programs, const std::optional<Revision>& goal,
                         Revision& next) {
  for (const std::uint32_t index : before.all_controllers()) {
    const std::string& name = before.controllers[index].name;
    std::map<std::string, std::uint64_t> last;
    if (next.moves.contains(name)) last.swap(next.moves[name].dropped_in);
    if (status.controllers[index].primary) continue;
    auto notes = last;
    if (goal)
      notes = goal->moves.contains(name) ? goal->moves.at(name).dropped_in : decltype(last)();
    if (const auto pair = programs.find(name); pair != programs.end()) {
      const auto& [from, to] = pair->second;
      for (const std::string& variable : st::warm_restart(*from, *to).dropped()) {
        // To undo a change of type drops only the newer variable. The older may still be stored.
        const bool is_undone = goal && last[variable] > goal->number;
        if (!is_undone) notes[variable] = next.number;
      }
    }
    if (!notes.empty()) next.moves[name].dropped_in = std::move(notes);
  }
}

}  // namespace vplc::deploy
