// The bytes under a format that has no tags: values as they lie in memory, and 32-bit lengths.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace vplc {

/// What is copied as it lies in memory.
template <typename Value>
concept Flat = std::is_trivially_copyable_v<Value>;

class FlatWriter {
 public:
  std::string bytes;

 protected:
  void put_value(const Flat auto& value) {
    bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
  }

  void put_length(std::size_t length) { put_value(static_cast<std::uint32_t>(length)); }

  /// A string or a vector, after its length.
  template <typename Run>
  void put_run(const Run& run) {
    put_length(run.size());
    bytes.append(reinterpret_cast<const char*>(run.data()), run.size() * sizeof run[0]);
  }
};

/// Throws std::runtime_error where the bytes end too soon.
class FlatReader {
 public:
  explicit FlatReader(std::string_view bytes) : rest_(bytes) {}

 protected:
  void get_value(Flat auto& value) {
    take(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
  }

  std::uint32_t get_length() {
    std::uint32_t length = 0;
    get_value(length);
    return length;
  }

  /// Allocates only if there are bytes to fill it.
  template <typename Run = std::string>
  Run get_run() {
    const std::size_t length = get_length();
    const std::string_view bytes = take(length * sizeof(typename Run::value_type));
    Run run(length, typename Run::value_type());
    bytes.copy(reinterpret_cast<char*>(run.data()), bytes.size());
    return run;
  }

 private:
  std::string_view take(std::size_t count) {
    if (count > rest_.size()) throw std::runtime_error("it is damaged: it ends too soon");
    const std::string_view bytes = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return bytes;
  }

  std::string_view rest_;
};

}  // namespace vplc
