#include "st/front/diagram/sequence.hpp"

#include <algorithm>
#include <cctype>

#include "st/front/diagram/order.hpp"

namespace vplc::st::diagram {
namespace {

using Names = std::set<std::string>;

/// A member or an element counts as its whole variable.
void add_variables(std::string_view text, Names& names) {
  std::string word;
  for (const char letter : upper(text) + ' ') {
    if (std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_' || letter == '.') {
      word += letter;
    } else if (!word.empty()) {
      names.insert(word.substr(0, word.find('.')));
      word.clear();
    }
  }
}

/// Which write each element sees of each variable that it uses. Orders that agree in that give the
/// same values.
class Flow {
 public:
  Flow(const Diagram& diagram, const std::vector<std::size_t>& turns)
      : elements_(diagram.elements), has_run_(elements_.size()), seen_(elements_.size()) {
    for (const std::size_t turn : turns) run(turn, 0);
  }

  [[nodiscard]] bool agrees_at(std::size_t index, const Flow& other) const {
    return is_whole_ && other.is_whole_ && seen_[index] == other.seen_[index];
  }

 private:
  static constexpr int kMaxDepth = 200;
  static constexpr std::size_t kMaxSteps = 1'000'000;

  void run(std::size_t index, int depth) {
    if (has_run_[index]) return;
    has_run_[index] = true;
    is_whole_ &= depth < kMaxDepth && steps_ < kMaxSteps;
    if (!is_whole_) return;
    Names used = evaluate_inputs(index, depth);
    const Names written = written_by(elements_[index]);
    used.insert(written.begin(), written.end());
    for (const std::string& name : used) {
      if (const auto writer = writers_.find(name); writer != writers_.end())
        seen_[index].insert(*writer);
    }
    for (const std::string& name : written) writers_[name] = index;
  }

  /// Runs the blocks that it needs, and gives the variables that it reads itself.
  Names evaluate_inputs(std::size_t index, int depth) {
    Names read;
    std::set<std::size_t> reached;
    for (std::vector rest{index}; !rest.empty();) {
      const Element& next = elements_[rest.back()];
      rest.pop_back();
      for (const Pin& input : next.inputs) {
        for (const Wire& wire : input.wires) {
          ++steps_;
          if (!reached.insert(wire.element).second) continue;
          const Element& from = elements_[wire.element];
          if (from.kind == Kind::contact || from.kind == Kind::source || from.kind == Kind::sink)
            add_variables(from.text, read);
          if (from.kind == Kind::block) {
            if (!elements_[index].order) run(wire.element, depth + 1);
          } else if (from.kind != Kind::sink) {
            rest.push_back(wire.element);
          }
        }
      }
    }
    // In a loop, it matters which block runs first.
    for (const std::size_t from : reached) {
      if (finished_.contains(from)) seen_[index].emplace(std::to_string(from), from);
    }
    if (elements_[index].kind == Kind::block) finished_.insert(index);
    return read;
  }

  [[nodiscard]] Names written_by(const Element& element) const {
    Names written(element.globals.begin(), element.globals.end());
    const std::string_view target = element.kind == Kind::block ? element.instance : element.text;
    add_variables(target.substr(0, target.find('[')), written);
    for (const Pin& input : element.inputs) {
      if (!input.is_in_out) continue;
      for (const Wire& wire : input.wires) add_variables(elements_[wire.element].text, written);
    }
    return written;
  }

  const std::vector<Element>& elements_;
  std::vector<bool> has_run_;
  std::set<std::size_t> finished_;
  std::map<std::string, std::size_t> writers_;
  std::vector<std::map<std::string, std::size_t>> seen_;
  std::size_t steps_ = 0;
  bool is_whole_ = true;
};

}  // namespace

std::vector<std::size_t> settled_turns(const Diagram& diagram, const Wiring& wiring,
                                       Diagnostics& diagnostics) {
  std::vector<std::size_t> drawn = turns_of(diagram, wiring, Order::by_position);
  if (diagram.sequence == Order::by_position) return drawn;
  const std::vector<std::size_t> saved = turns_of(diagram, wiring, Order::by_file);
  if (drawn == saved) return drawn;
  const Flow one(diagram, drawn);
  const Flow other(diagram, saved);
  const auto differing =
      std::ranges::find_if(drawn, [&](std::size_t index) { return !one.agrees_at(index, other); });
  if (differing != drawn.end()) {
    const Position position = diagram.elements[*differing].position;
    if (diagram.sequence == Order::by_file) {
      diagnostics.note_new_change(position, "this now runs in the order of the file");
    } else {
      diagnostics.refuse(
          position,
          "the order of the rungs matters here, and the editors that save such a file disagree on "
          "it; set order = \"file\" for the controller if it comes from OpenPLC Editor 3, or "
          "\"position\" to run from the top down as Beremiz does, or give `vplc run` --order. A "
          "comment {order 'file'} or {order 'position'} in any diagram does the same");
    }
  }
  return diagram.sequence == Order::by_file ? saved : drawn;
}

}  // namespace vplc::st::diagram
