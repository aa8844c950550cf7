// What hosts say to each other for healing, in JSON.
#pragma once

#include "deploy/heal/noticeboard.hpp"
#include "plant/placement/capacity.hpp"

namespace vplc::deploy {

/// A GET gives all Notices. A POST takes a Question, and gives a Response.
inline constexpr std::string_view kAmendmentsPath = "/v1/host/amendments";
/// Gives the parcel of machine code that the query names as `id`, or nothing.
inline constexpr std::string_view kCodePath = "/v1/host/code";

/// What a host says of itself to those that may give it seats.
struct Offer {
  /// It is in service, and follows the revisions and amendments.
  bool is_fit = false;
  /// As in client::HostReport::revision_id.
  std::string revision;
  std::int64_t up_ms = 0;
  std::size_t seats = 0;
  /// With the hosts that it hears.
  plant::HostLoad load;
};

/// Nothing is taken on its word. It only makes the host ask in return.
struct Question {
  std::string from;
  /// The Noticeboard::stamp of the host that asks, and the last that it has of the other.
  std::uint64_t stamp = 0;
  std::uint64_t since = 0;
  /// It is about to give this host seats. Its next question ends that.
  bool wants_turn = false;
};

struct Response {
  Notices notices;
  Offer offer;
  /// No other host gives it seats until the offer includes those of this one.
  bool has_turn = false;
};

std::string encode(const Notices& notices);
std::string encode(const Question& question);
std::string encode(const Response& response);
/// Each gives nothing for any other text.
std::optional<Notices> decode_notices(std::string_view text);
std::optional<Question> decode_question(std::string_view text);
std::optional<Response> decode_response(std::string_view text);

}  // namespace vplc::deploy
