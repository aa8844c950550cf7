#include "lab/devices/profinet/nameplate.hpp"

namespace vplc::devices::profinet {
namespace {

enum Service : std::uint8_t { kGet = 3, kSet = 4, kFind = 5 };
enum Option : std::uint16_t {
  kIpSuite = 0x0102,
  kTypeOfStation = 0x0201,
  kName = 0x0202,
  kIdentity = 0x0203,
  kRole = 0x0204,
  kOptions = 0x0205,
  kBegin = 0x0501,
  kEnd = 0x0502,
  kSignal = 0x0503,
  kResult = 0x0504,
  kAll = 0xFFFF
};
enum Error : std::uint8_t { kNoSuchSuboption = 2, kNotSet = 3, kInOperation = 6 };

constexpr std::uint16_t kFound = 0xFEFF;
constexpr std::string_view kType = "vplc simulated station";
constexpr std::size_t kLongestName = 240;
/// Of the options that one Get asks for, so that the answer fits a frame.
constexpr std::size_t kMostOptions = 5;

struct Head {
  std::uint8_t service;
  std::uint8_t is_answer;
  Big32 transaction;
  Big16 delay;
  Big16 length;
};

struct OptionHead {
  Big16 option;
  Big16 length;
};

std::optional<Block> take_option(ByteView& bytes) {
  const auto head = take<OptionHead>(bytes);
  if (!head || head->length > bytes.size()) return std::nullopt;
  const ByteView content = bytes.first(head->length);
  bytes = bytes.subspan(std::min(bytes.size(), content.size() + content.size() % 2));
  return Block{head->option, content};
}

void append_option(Bytes& blocks, std::uint16_t option, const Bytes& content) {
  append(blocks, OptionHead{option, content.size()}, content, Bytes(content.size() % 2));
}

void append_result(Bytes& blocks, std::uint16_t option, std::uint8_t error) {
  append_option(blocks, kResult, packed(Big16(option), error));
}

}  // namespace

/// It lets a station answer any host of its network, so none needs to set it.
constexpr std::uint32_t kWideMask = 0xFF00'0000;

Nameplate::Nameplate(const std::string& name, std::uint16_t vendor, std::uint16_t device,
                     std::uint32_t ip)
    : vendor_(vendor),
      device_(device),
      stored_{{name.begin(), name.end()}, {ip, ip != 0 ? kWideMask : 0, 0}},
      present_(stored_) {}

void Nameplate::answer(const FrameHead& head, ByteView request, bool is_busy, const Plug& plug) {
  const auto asked = take<Head>(request);
  if (!asked || asked->is_answer != 0 || asked->length > request.size()) return;
  request = request.first(asked->length);
  std::optional<Bytes> blocks;
  if (head.id == kIdentify && asked->service == kFind) blocks = identify(request);
  if (head.id == kGetOrSet && head.to == plug.mac) {
    if (asked->service == kGet) blocks = get(request);
    if (asked->service == kSet) blocks = set(request, is_busy);
  }
  if (!blocks) return;
  append(plug.begin_frame(head.from, 0, head.id == kIdentify ? kFound : kGetOrSet),
         Head{asked->service, 1, asked->transaction, 0, blocks->size()}, *blocks);
}

std::optional<Bytes> Nameplate::value_of(std::uint16_t option) const {
  switch (option) {
    case kIpSuite:
      return packed(present_.address);
    case kTypeOfStation:
      return Bytes(kType.begin(), kType.end());
    case kName:
      return present_.name;
    case kIdentity:
      return packed(Big16(vendor_), Big16(device_));
    case kRole:
      return Bytes{1, 0};
    case kOptions:
      return packed(Big16(kIpSuite), Big16(kName), Big16(kSignal));
    default:
      return std::nullopt;
  }
}

void Nameplate::append_value(Bytes& blocks, std::uint16_t option) const {
  const std::optional<Bytes> value = value_of(option);
  if (!value) return append_result(blocks, option, kNoSuchSuboption);
  append_option(blocks, option, packed(Big16(option == kIpSuite && ip() != 0 ? 1 : 0), *value));
}

std::optional<Bytes> Nameplate::identify(ByteView filters) const {
  do {
    const std::optional<Block> filter = take_option(filters);
    if (!filter) return std::nullopt;
    if (filter->type == kAll) continue;
    const std::optional<Bytes> own = value_of(filter->type);
    if (!own || !std::ranges::equal(*own, filter->content)) return std::nullopt;
  } while (!filters.empty());
  Bytes blocks;
  for (const Option option : {kOptions, kTypeOfStation, kName, kIdentity, kRole, kIpSuite})
    append_value(blocks, option);
  return blocks;
}

Bytes Nameplate::get(ByteView options) const {
  options = options.first(std::min(options.size(), kMostOptions * sizeof(Big16)));
  Bytes blocks;
  while (const auto option = take<Big16>(options)) append_value(blocks, *option);
  return blocks;
}

Bytes Nameplate::set(ByteView blocks, bool is_busy) {
  Bytes results;
  while (const std::optional<Block> each = take_option(blocks))
    append_result(results, each->type, set_one(each->type, each->content, is_busy));
  return results;
}

std::uint8_t Nameplate::set_one(std::uint16_t option, ByteView content, bool is_busy) {
  const auto qualifier = take<Big16>(content);
  if (!qualifier) return kNotSet;
  if (option == kBegin || option == kEnd || option == kSignal) return 0;
  if (option != kIpSuite && option != kName) return kNoSuchSuboption;
  if (is_busy && !std::ranges::equal(value_of(option).value_or(Bytes()), content))
    return kInOperation;
  // A setting that is not for good also clears the stored one.
  const bool is_for_good = (*qualifier & 1) != 0;
  if (option == kName) {
    if (content.size() > kLongestName) return kNotSet;
    present_.name.assign(content.begin(), content.end());
    stored_.name = is_for_good ? present_.name : Bytes();
    return 0;
  }
  const auto address = take<IpSuite>(content);
  if (!address || !content.empty()) return kNotSet;
  // A mask is ones and then zeros, and an address needs one.
  const std::uint32_t hosts = ~address->mask;
  if ((hosts & (hosts + 1)) != 0 || (address->ip != 0 && address->mask == 0)) return kNotSet;
  present_.address = *address;
  stored_.address = is_for_good ? *address : IpSuite();
  return 0;
}

}  // namespace vplc::devices::profinet
