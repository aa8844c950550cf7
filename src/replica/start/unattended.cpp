#include "replica/start/unattended.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kSurvivorsChance = 5s;
/// It then surveys anew, since a silent seat may be back, whose disk works.
constexpr Duration kLongestDiskTest = 3s;

struct OwnRequest : Request {
  void finish(Outcome /*outcome*/) noexcept override {}
};

}  // namespace

Request* Unattended::ask(const Census& census, bool heard_all_couplers, Instant now) {
  lost_since_ = std::min(lost_since_, now);
  // A copy that only waits for votes would lose nothing.
  if (census.where([](const wire::Report& each) { return each.may_claim; }) != 0) {
    if (!heard_all_couplers) lost_since_ = now;
    if (now - lost_since_ < kSurvivorsChance) return nullptr;
  }
  request_ = std::make_unique<OwnRequest>();
  request_->kind = Request::Kind::restart;
  request_->enter_by = now + kLongestDiskTest;
  request_->deadline = kNever;
  return request_.get();
}

}  // namespace vplc::replica
