// A body in Ladder or FBD as it is drawn, whichever tool saved it.
#pragma once

#include "st/dialect.hpp"
#include "st/syntax/tree.hpp"

namespace vplc::st::diagram {

/// In the units of the tool, with y downwards. All are 0 if the tool lays the diagram out itself.
struct Point {
  double x = 0;
  double y = 0;
};

/// Leads to an input from an output of an element.
struct Wire {
  std::size_t element = 0;  ///< Index into the diagram's elements.
  std::size_t output = 0;
  std::vector<Point> route;
};

enum class Latch : std::uint8_t { none, set, reset };

struct Modifier {
  bool negated = false;
  syntax::Edge edge = syntax::Edge::none;
  Latch latch = Latch::none;

  bool operator==(const Modifier&) const = default;
};

struct Pin {
  std::string name;
  Modifier modifier;
  /// Of an input. Several are joined by OR.
  std::vector<Wire> wires;
  /// Of a block's output: a variable that is written beside the pin, and gets its value.
  std::string target;
  bool is_in_out = false;
  Point offset;  ///< From the corner of its element.
};

enum class Kind : std::uint8_t {
  rail,
  contact,
  coil,
  source,    ///< A variable or expression that is read.
  sink,      ///< A variable that is assigned, and may be read on its right.
  block,     ///< A call, or an instruction.
  junction,  ///< Passes on what it gets, as a connector or a branch does.
  /// The end of parallel branches, which are its inputs but for the first: that is their start.
  /// Those with a block run only if none of the others conducts.
  bypass,
  code,  ///< A box of Structured Text.
  jump,
  label,
  leave,  ///< A return.
};

/// What an instruction of Logix does to the power of its rung.
enum class Effect : std::uint8_t { none, passes, tests, replaces, leaves };

struct Element {
  Kind kind = Kind::junction;
  Position position;
  /// The variable, expression or label, or the type of a block.
  std::string text;
  std::string instance;
  Modifier modifier;
  std::vector<Pin> inputs;
  std::vector<Pin> outputs;
  Point corner;
  Point size;
  /// Index into the diagram's networks.
  std::size_t network = 0;
  /// Its turn, if the author has numbered it.
  std::optional<std::uint64_t> order;
  /// The file has a wire to it from an element or output that is not there.
  bool has_loose_wire = false;
  Effect effect = Effect::none;
  /// If it is the condition of a transition: which steps that leads from and to.
  std::string transition;
  /// The globals that a block may use by itself. Left empty with Order::by_position.
  std::vector<std::string> globals;
};

/// A comment that stands by itself.
struct Note {
  std::string text;
  double y = 0;
  /// The element that follows it in the file.
  std::size_t next = 0;
};

/// Whose order of evaluation a diagram has: see docs/ladder.md.
enum class Rules : std::uint8_t { beremiz, openplc4, codesys };

struct Diagram {
  /// Such as "Main" or "Main, action Fill".
  std::string name;
  bool is_ladder = false;
  /// The title or comment of each rung or network.
  std::vector<std::string> networks;
  std::vector<Element> elements;
  Rules rules = Rules::codesys;
  std::vector<Note> notes;
  Order sequence = Order::by_position;
  /// It is a CFC of CODESYS, in which just the elements that have an `order` take a turn.
  bool is_numbered = false;
};

}  // namespace vplc::st::diagram
