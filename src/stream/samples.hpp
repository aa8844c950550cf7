// What a subscriber asks of one host, and the lines of JSON that it gets. Readers ignore keys that
// they do not know, so a later release may add some.
#pragma once

#include <optional>
#include <vector>

#include "stream/reading.hpp"

namespace vplc::stream {

inline constexpr const char* kSamplesPath = "/v1/host/samples";
/// As the query `for`, it marks a stream that feeds a host's panels or MQTT.
inline constexpr const char* kForHost = "host";
/// A host sends a line at least this often.
inline constexpr Duration kHeartbeat = std::chrono::milliseconds(500);

struct Order {
  struct Item {
    std::string controller;
    std::vector<std::string> tags;
  };

  Duration interval{};
  std::vector<Item> items;

  /// Its tags. An item with none counts as one.
  [[nodiscard]] std::size_t count() const;
};

/// One secure scan of one controller.
struct Sample {
  struct Entry {
    /// Its place in the item.
    std::uint32_t tag = 0;
    Quality quality = Quality::good;
    Value value;
    /// These are only in a whole sample.
    std::string type;
    std::string elementary;
    std::string problem;
    bool is_latin1 = false;
  };

  /// The controller's place in the order.
  std::uint32_t item = 0;
  wire::ScanId scan;
  /// By the calendar.
  Duration time{};
  /// The scan began after this, on the Line's clock.
  Duration asked{};
  /// No later scan is due before this, on that clock too.
  Duration next{};
  /// The controller's, or the longer of two while a deploy changes it. Release 0.8.0 gives none.
  Duration period{};
  /// It has every tag, and not only those that differ from this host's last sample.
  bool whole = false;
  std::vector<Entry> entries;
};

/// The Modbus map that a host goes by.
struct MapEdition {
  std::uint64_t revision = 0;
  std::uint64_t digest = 0;
};

struct Line {
  /// The time since the order began to arrive.
  Duration clock{};
  std::vector<Sample> samples;
  /// Only for hosts, and only in a line with samples.
  std::optional<MapEdition> map;
};

std::string encode(const Order& order);
/// The same in two steps, for an item that goes to several hosts. `items` has commas between them.
std::string encode(const Order::Item& item);
std::string encode_order(Duration interval, std::string_view items);
/// With its line break.
std::string encode(const Line& line);
/// Each throws InputError.
Order decode_order(std::string_view text);
Line decode_line(std::string_view text);

}  // namespace vplc::stream
