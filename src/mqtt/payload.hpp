// Sparkplug B's payload, as far as an edge node with scalar metrics needs it, in Protocol Buffers.
#pragma once

#include <optional>
#include <vector>

#include "stream/reading.hpp"

namespace vplc::mqtt {

/// The numbers are the specification's.
enum class DataType : std::uint8_t {
  unknown,
  int8,
  int16,
  int32,
  int64,
  uint8,
  uint16,
  uint32,
  uint64,
  real32,
  real64,
  boolean,
  string,
};

/// For a Reading::elementary. Whatever Sparkplug has no scalar for is a string.
DataType data_type_of(std::string_view elementary);

/// Builds one message.
class PayloadWriter {
 public:
  /// Times are since 1970.
  explicit PayloadWriter(Duration time);

  /// One of the node's own metrics.
  void add(std::string_view name, DataType type, const stream::Value& value);
  /// A tag in a birth, with all that describes it.
  void declare(std::string_view name, DataType type, Duration time, const stream::Reading& reading,
               bool writable);
  void report(std::string_view name, DataType type, Duration time, const stream::Reading& reading,
              bool with_quality);
  /// A death of the node has no `seq`.
  std::string finish(std::optional<std::uint8_t> seq);

 private:
  Duration time_;
  std::string bytes_;
};

/// One metric of an NCMD or DCMD.
struct Command {
  std::string name;
  /// Its sender need not say.
  DataType type = DataType::unknown;
  /// Whole numbers are as they travel: a std::uint64_t with no sign.
  stream::Value value;
  /// It came in the field of 32 bits.
  bool narrow = false;

  /// The value for a metric that was born with that type. Throws InputError if it is of another
  /// kind. Whether it is in the variable's range is for the write to say.
  [[nodiscard]] stream::Value value_for(DataType born) const;
};

/// Throws InputError.
std::vector<Command> decode_commands(std::string_view payload);

}  // namespace vplc::mqtt
