#include "lab/sim/describe.hpp"

#include <fmt/core.h>

#include "wire/group_messages.hpp"
#include "wire/host_messages.hpp"
#include "wire/knock.hpp"
#include "wire/link_messages.hpp"
#include "wire/padding.hpp"

namespace vplc::sim {
namespace {

using wire::number;

const char* name(auto value, std::initializer_list<const char*> names) {
  return names.begin()[static_cast<std::size_t>(value)];
}

const char* flag(bool set, const char* text) {
  return set ? text : "";
}

std::string heir(wire::SeatIndex seat) {
  return seat == wire::kNoSeat ? "" : fmt::format(" heir={}", seat);
}

std::string text(const wire::Frame& m) {
  return fmt::format("frame epoch={} scan={} named={:x}{}{}{}", number(m.epoch), describe(m.scan),
                     m.named, heir(m.heir), flag(m.degraded, " degraded"),
                     flag(m.halted != wire::kNotHalted, " halted"));
}

std::string text(const wire::Answer& m) {
  return fmt::format("answer asked={} promised={} committed={} applied={} present={:x}", m.asked,
                     number(m.promised), number(m.committed), m.applied, m.present);
}

std::string text(const wire::Claim& m) {
  return fmt::format("{} epoch={} base={} held={}{}", name(m.step, {"promise", "commit"}),
                     number(m.epoch), number(m.base), describe(m.held), heir(m.heir));
}

std::string text(const wire::SharedFrame& m) {
  const auto first = m.alone_for(std::countr_zero(m.posts));
  return fmt::format("{} posts={:x}", text(first.value_or(m.frame)), m.posts);
}

std::string text(const wire::SharedClaim& m) {
  return fmt::format("{} posts={:x}", text(m.claim), m.posts);
}

std::string text(const wire::Hail& m) {
  return fmt::format("hail posts={:x} ticket={:x}", m.posts, m.ticket);
}

std::string text(const wire::Here& m) {
  return fmt::format("here ticket={:x}", m.ticket);
}

std::string text(const wire::Vote& m) {
  wire::Ballot first;
  wire::Reader(m.entries)(first);
  return fmt::format("vote present={:x}, first {} promised={} committed={} applied={}", m.present,
                     name(first.verdict, {"granted", "outbid", "turned away"}),
                     number(first.promised), number(first.committed), describe(first.applied));
}

std::string text(const wire::Sync& m) {
  return fmt::format(
      "sync epoch={} {} duty={} scan={} from={} part={}/{} life={:x}{}{}", number(m.epoch),
      name(m.standing, {"learner", "heir", "paired"}),
      name(m.duty, {"none", "release", "watch", "probe", "reserve"}), describe(m.scan),
      describe(m.from), m.fragment, m.fragments, m.life,
      m.handover == wire::Epoch::none ? "" : fmt::format(" handover={}", number(m.handover)),
      m.place.version == 0
          ? ""
          : fmt::format(" version={} sibling={}", m.place.version, m.place.sibling));
}

std::string text(const wire::Ack& m) {
  return fmt::format("ack epoch={} {} asked={} held={} unsaved={} life={:x}{}{}", number(m.epoch),
                     name(m.progress, {"holds", "partial", "behind", "probed"}), m.asked,
                     describe(m.held), m.unsaved, m.life, flag(m.paired, " paired"),
                     flag(m.leaving, " leaving"));
}

std::string text(const wire::Word& m) {
  if (m.needs != Duration()) {
    return fmt::format("word claim={} needs={}", number(m.claim), format_duration(m.needs));
  }
  return fmt::format("word group={} cycle={} claim={}{}{}", number(m.group), m.cycle,
                     number(m.claim), flag(m.pledge, " pledge"), flag(m.parted, " parted"));
}

std::string text(const wire::Dismiss& m) {
  return fmt::format("dismiss base={} epoch={} life={:x}", number(m.base), number(m.epoch), m.life);
}

std::string text(const wire::Dismissed& m) {
  return fmt::format("dismissed life={:x}", m.life);
}

std::string text(const wire::Survey& m) {
  return fmt::format("survey start={} known={}", number(m.start), number(m.known_start));
}

std::string text(const wire::Report& m) {
  return fmt::format("report started={} stored={}{}{}{}{}{}{}{}", number(m.started),
                     describe(m.stored), flag(m.stored_final, " final"), flag(m.live, " live"),
                     flag(m.starting, " starting"), flag(m.willing, " willing"),
                     flag(m.start_saved, " saved"), flag(m.disk.idle, " idle"),
                     name(m.disk.memory, {"", " partial", " damaged"}));
}

std::string text(const wire::Saved& m) {
  return fmt::format("saved cycle={} seats={:b}", m.receipt.cycle, m.receipt.seats);
}

std::string text(const wire::Kept& m) {
  return fmt::format("kept cycle={} seats={:b}", m.receipt.cycle, m.receipt.seats);
}

std::string text(const wire::Want& m) {
  return fmt::format("want receiver={} epoch={} stream={:x} version={}{}{}", m.receiver,
                     number(m.epoch), m.stream, m.version,
                     name(m.urgency, {"", " overdue", " unanswered"}),
                     flag(!m.missing.empty(), " partial"));
}

std::string text(const wire::Values& m) {
  return fmt::format("values sender={} scan={} halt={} stream={:x} versions={}..{} part={}/{}",
                     m.sender, describe(m.origin.scan), m.origin.halt, m.stream, m.from, m.version,
                     m.fragment, m.fragments);
}

std::string text(const wire::Whereabouts& m) {
  return fmt::format("whereabouts sender={}{}", m.sender, flag(m.is_answer, " answer"));
}

template <typename Message, typename... Others>
std::string text_of(const wire::Parcel& parcel) {
  if (parcel.kind == Message::kKind) {
    const auto message = wire::decode<Message>(parcel.body);
    return message ? text(*message) : "malformed";
  }
  if constexpr (sizeof...(Others) > 0) return text_of<Others...>(parcel);
  return "unknown";
}

bool says_at_work(const wire::Datagram& datagram) {
  const auto envelope = wire::read_envelope(datagram.bytes());
  return envelope && envelope->version == wire::kAtWork;
}

}  // namespace

std::vector<wire::Parcel> parcels_of(const wire::Datagram& datagram) {
  std::vector<wire::Parcel> parcels;
  if (says_at_work(datagram)) return parcels;
  for (wire::Reader reader(wire::payload_of(datagram.bytes())); reader.more();) {
    const wire::Parcel parcel = wire::read_parcel(reader);
    if (parcel.kind != wire::Padding::kKind) parcels.push_back(parcel);
  }
  return parcels;
}

std::string describe(wire::ScanId scan) {
  return fmt::format("{}:{}", number(scan.epoch), scan.cycle);
}

std::string describe(const wire::Datagram& datagram) {
  using namespace wire;
  if (says_at_work(datagram)) return "[at work]";
  std::string result;
  for (const Parcel& parcel : parcels_of(datagram)) {
    result += fmt::format(
        "[#{} {}]", parcel.controller,
        text_of<Saved, Kept, SharedFrame, SharedClaim, Hail, Here, Frame, Answer, Claim, Vote, Sync,
                Ack, Dismiss, Dismissed, Survey, Report, Word, Want, Values, Whereabouts>(parcel));
  }
  return result;
}

}  // namespace vplc::sim
