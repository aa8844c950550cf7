#include "lab/devices/profinet/alarms.hpp"

namespace vplc::devices::profinet {
namespace {

/// With the version.
enum Type : std::uint8_t { kData = 0x11, kRefusal = 0x12, kReceipt = 0x13, kError = 0x14 };
enum BlockType : std::uint16_t { kNotification = 0x0002, kAcknowledgement = 0x8002 };

constexpr std::uint8_t kWindowOfOne = 1;
constexpr std::uint8_t kWantsReceipt = 0x10;
/// The channel, the submodule and the connection have a diagnosis.
constexpr std::uint16_t kHasDiagnosis = 0xA800;

struct Head {
  Big16 to;
  Big16 from;
  std::uint8_t type;
  std::uint8_t flags;
  Big16 number;
  Big16 acknowledged;
  Big16 length;
};

struct Notification {
  Big16 kind;
  Place place;
  Big32 module;
  Big32 submodule;
  Big16 specifier;
};

struct Acknowledgement {
  Big16 kind;
  Place place;
  Big16 specifier;
  Status status;
};

bool acknowledges(ByteView content, ByteView alarm) {
  const std::optional<Block> answer = take_block(content);
  if (!answer || answer->type != kAcknowledgement) return false;
  ByteView fields = answer->content;
  alarm = alarm.subspan(sizeof(BlockHead));
  const auto given = take<Acknowledgement>(fields);
  const auto sent = take<Notification>(alarm);
  return given && sent && given->kind == sent->kind && given->place == sent->place &&
         given->specifier == sent->specifier;
}

}  // namespace

std::uint16_t Alarms::raise(Kind kind, const ProfinetSubmodule& source, const Bytes& diagnosis) {
  const std::uint16_t number = raised_++ & 0x7FF;
  const Notification notification{kind, place_of(source), source.module_id, source.submodule_id,
                                  number | (kind == kDiagnosis ? kHasDiagnosis : 0U)};
  waiting_.push_back(block(kNotification, notification, diagnosis));
  return number;
}

void Alarms::send(std::uint8_t type, std::uint16_t number, const Bytes& content) {
  const std::uint8_t flags = kWindowOfOne | (type == kData ? kWantsReceipt : 0);
  append(
      plug_.begin_frame(controller_, terms_.low_tag, kLow),
      Head{terms_.reference, own_reference_, type, flags, number, received_.last, content.size()},
      content);
}

bool Alarms::hear(std::uint16_t id, ByteView frame) {
  const auto head = take<Head>(frame);
  if (!head || head->to != own_reference_ || head->from != terms_.reference ||
      head->length > frame.size())
    return true;
  if (head->type == kError) return false;
  if (id != kLow || (head->type != kData && head->type != kReceipt)) return true;
  if (attempts_ > 0 && !has_arrived_ && head->acknowledged == sent_.next) {
    has_arrived_ = true;
    sent_.advance();
  }
  if (head->type != kData || (head->flags & kWantsReceipt) == 0) return true;
  if (head->number == received_.next) {
    received_.advance();
    if (has_arrived_ && acknowledges(frame.first(head->length), waiting_.front())) {
      waiting_.pop_front();
      attempts_ = 0;
      has_arrived_ = false;
    }
  }
  send(head->number == received_.last ? kReceipt : kRefusal, sent_.last, {});
  return true;
}

bool Alarms::poll(Instant now) {
  if (waiting_.empty() || has_arrived_ || (attempts_ > 0 && now < due_)) return true;
  if (attempts_++ > terms_.retries) return false;
  due_ = now + std::chrono::milliseconds(100 * terms_.timeout);
  send(kData, sent_.next, waiting_.front());
  return true;
}

void Alarms::announce(Ending ending) {
  send(kError, sent_.last, packed(Status{0xCF, 0x81, 0xFD, static_cast<std::uint8_t>(ending)}));
}

}  // namespace vplc::devices::profinet
