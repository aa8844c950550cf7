#include "deploy/agent/choice.hpp"

#include "deploy/revision/ancestry.hpp"

namespace vplc::deploy {
namespace {

bool follows(const Sight& sight) {
  const Revision& own = sight.own;
  const Revision* const other = sight.newest.number > own.number ? sight.namesake : &sight.newest;
  const bool is_same = other == nullptr || (identity_of(*other) == identity_of(own) &&
                                            other->description == own.description &&
                                            other->controllers == own.controllers);
  return is_same && !is_of_another_line(sight.newest, own);
}

Choice::Step step_for(const Sight& sight) {
  const bool goes_down = sight.newest.number < sight.own.number;
  if (goes_down ? !supersedes(sight.newest, sight.own) : follows(sight)) return Choice::Step::keep;
  const bool goes_back = sight.left.contains(identity_of_deploy(sight.newest)) ||
                         repeats_an_ancestor(sight.newest, sight.own);
  if (goes_back && (sight.runs || !sight.accepts_loss)) return Choice::Step::refuse;
  return goes_down && sight.runs && !sight.is_replaced ? Choice::Step::await_peers
                                                       : Choice::Step::leave;
}

}  // namespace

Choice choose(const Sight& sight) {
  Choice choice{step_for(sight)};
  const bool goes_down = sight.newest.number < sight.own.number;
  if (sight.newest.repeats != 0 && !follows(sight) &&
      (!goes_down || is_of_another_line(sight.own, sight.newest)))
    choice.stray_holds = holds_since(sight.newest.repeats, sight.newest);
  return choice;
}

}  // namespace vplc::deploy
