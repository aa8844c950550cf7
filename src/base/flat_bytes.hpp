// Turns values into bytes that have no tags, and back. A number is as it lies in memory. A string,
// a list or a map follows its length, which has 32 bits. A `Format` says what any other type is
// made of: its static `visit(part, io)` calls `io` with the members, for writing and reading alike.
#pragma once

#include <cstdint>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace vplc {

/// What is copied as it lies in memory.
template <typename Value>
concept Flat = std::is_trivially_copyable_v<Value>;

template <typename Part>
concept FlatRun =
    std::ranges::contiguous_range<Part> && std::is_arithmetic_v<typename Part::value_type>;

template <typename Part>
concept FlatPair = requires {
  typename Part::second_type;
};

template <typename Format>
class FlatWriter {
 public:
  void operator()(const auto&... parts) { (put(parts), ...); }

  std::string bytes;

 private:
  template <typename Part>
  void put(const Part& part) {
    if constexpr (Flat<Part>) {
      bytes.append(reinterpret_cast<const char*>(&part), sizeof part);
    } else if constexpr (std::is_same_v<Part, std::filesystem::path>) {
      put(part.native());
    } else if constexpr (FlatRun<Part>) {
      put(static_cast<std::uint32_t>(part.size()));
      bytes.append(reinterpret_cast<const char*>(part.data()), part.size() * sizeof part[0]);
    } else if constexpr (std::ranges::range<Part>) {
      put(static_cast<std::uint32_t>(part.size()));
      for (const auto& element : part) put(element);
    } else if constexpr (FlatPair<Part>) {
      (*this)(part.first, part.second);
    } else {
      Format::visit(part, *this);
    }
  }
};

/// Throws std::runtime_error where the bytes end too soon. A length makes it allocate only as far
/// as there are bytes to fill that.
template <typename Format>
class FlatReader {
 public:
  explicit FlatReader(std::string_view bytes) : rest_(bytes) {}

  void operator()(auto&... parts) { (get(parts), ...); }
  [[nodiscard]] std::string_view rest() const { return rest_; }

 private:
  template <typename Part>
  void get(Part& part) {
    if constexpr (Flat<Part>) {
      take(sizeof part).copy(reinterpret_cast<char*>(&part), sizeof part);
    } else if constexpr (std::is_same_v<Part, std::filesystem::path>) {
      part = next<std::string>();
    } else if constexpr (FlatRun<Part>) {
      const std::size_t length = next<std::uint32_t>();
      const std::string_view bytes = take(length * sizeof part[0]);
      part.resize(length);
      bytes.copy(reinterpret_cast<char*>(part.data()), bytes.size());
    } else if constexpr (std::ranges::range<Part>) {
      part.clear();
      for (auto left = next<std::uint32_t>(); left > 0; --left) get_element(part);
    } else if constexpr (FlatPair<Part>) {
      (*this)(part.first, part.second);
    } else {
      Format::visit(part, *this);
    }
  }

  template <typename Range>
  void get_element(Range& range) {
    if constexpr (requires { typename Range::mapped_type; }) {
      get(range.try_emplace(range.end(), next<typename Range::key_type>())->second);
    } else {
      get(range.emplace_back());
    }
  }

  template <typename Part>
  Part next() {
    Part part{};
    get(part);
    return part;
  }

  std::string_view take(std::size_t count) {
    if (count > rest_.size()) throw std::runtime_error("it is damaged: it ends too soon");
    const std::string_view bytes = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return bytes;
  }

  std::string_view rest_;
};

}  // namespace vplc
