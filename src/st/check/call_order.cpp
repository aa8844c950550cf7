// Puts callees before callers, and refuses recursion so that a scan's stack is bounded.
//
// A call through an interface may seem to come back to its caller, as when a machine and its parts
// implement the same one. Such POUs make a cycle, whose depth is checked as it runs.
#include <algorithm>

#include "st/check/checker.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

void check_height(int height, Position call) {
  if (height > kMaxNesting)
    fail(call, "calls nest deeper than the limit of {} levels", kMaxNesting);
}

class RecursionCheck {
 public:
  /// Returns how deep the calls from `pou` go.
  int visit(const Pou& pou, Position call) {
    if (const auto known = heights_.find(&pou); known != heights_.end()) {
      if (known->second == kOpen)
        fail(call, "this call of {} is recursive, which is not allowed", pou.name);
      return known->second;
    }
    const NestingGuard guard(depth_, kMaxNesting, call);
    heights_[&pou] = kOpen;
    int height = 0;
    for (const auto& [name, callee] : pou.calls)
      height = std::max(height, 1 + visit(*callee.first, callee.second));
    check_height(height, call);
    return heights_[&pou] = height;
  }

 private:
  static constexpr int kOpen = -1;
  std::map<const Pou*, int> heights_;
  int depth_ = 0;
};

/// Finds the strongly connected components, by Tarjan's method.
class CallOrder {
 public:
  void visit(const Pou& pou, Position call) {
    constexpr int kLongestSearch = 2000;
    const NestingGuard guard(depth_, kLongestSearch, call);
    const std::size_t own = open_.size();
    Visit& state = visits_[&pou] = {own};
    open_.push_back(&pou);
    bool comes_back = false;
    for (const auto& [callee, position] : pou.callees()) {
      if (!visits_.contains(callee)) visit(*callee, position);
      const Visit& other = visits_.at(callee);
      comes_back |= !other.is_done;
      if (other.is_done) {
        state.height = std::max(state.height, other.height + 1);
      } else {
        state.lowest = std::min(state.lowest, other.lowest);
      }
    }
    if (state.lowest < own) return;
    const auto members = std::span(open_).subspan(own);
    for (const Pou* member : members)
      state.height = std::max(state.height, visits_.at(member).height);
    check_height(state.height, call);
    cycles_ += comes_back ? 1 : 0;
    for (const Pou* member : members) {
      visits_.at(member) = {own, state.height, true};
      if (comes_back) member->cycle = cycles_;
      order.push_back(member);
    }
    open_.resize(own);
  }

  std::vector<const Pou*> order;

 private:
  struct Visit {
    std::size_t lowest = 0;  ///< The first of `open_` that it can reach.
    int height = 0;
    bool is_done = false;
  };

  std::map<const Pou*, Visit> visits_;
  std::vector<const Pou*> open_;
  std::size_t cycles_ = 0;
  int depth_ = 0;
};

}  // namespace

void Checker::order_calls() {
  RecursionCheck recursion;
  recursion.visit(module_.scan, module_.scan.position);
  for (const Pou& pou : module_.pous) recursion.visit(pou, pou.position);
  CallOrder calls;
  calls.visit(module_.scan, module_.scan.position);
  module_.call_order = std::move(calls.order);
}

}  // namespace vplc::st
