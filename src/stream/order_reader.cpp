// Reads an order of samples as it is parsed, so that no text makes a host build more than an order.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "plant/description/tag_names.hpp"
#include "stream/samples.hpp"
#include "stream/subscription.hpp"

namespace vplc::stream {
namespace {

using Json = nlohmann::json;

/// A later release may add keys, whose values are skipped up to this depth.
constexpr std::size_t kDeepest = 16;
constexpr std::size_t kLongestKey = 64;

[[noreturn]] void refuse(std::string_view cause) {
  throw InputError(fmt::format("this is no order of samples: {:.200}", cause));
}

class OrderReader final : public nlohmann::json_sax<Json> {
 public:
  Order order;

  bool null() override { return skip(); }
  bool boolean(bool /*value*/) override { return skip(); }
  bool number_integer(number_integer_t /*value*/) override { return skip(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return skip(); }
  bool binary(binary_t& /*value*/) override { return skip(); }

  bool number_unsigned(number_unsigned_t value) override {
    if (path_ != kInterval) return skip();
    order.interval = Duration(std::min<number_unsigned_t>(value, INT64_MAX));
    return true;
  }

  bool string(string_t& text) override {
    if (path_ != kTag && path_ != kController) return skip();
    if (text.size() > plant::kMaxTagNameBytes) refuse("a name is too long");
    Order::Item& item = order.items.back();
    if (path_ == kController) {
      item.controller = text;
      return true;
    }
    if (!item.tags.empty()) count_one();
    item.tags.push_back(text);
    return true;
  }

  bool start_object(std::size_t /*size*/) override {
    if (path_ != kItem) return skip() && open('{');
    count_one();
    order.items.emplace_back();
    return open('{');
  }
  bool start_array(std::size_t /*size*/) override {
    return (path_ == kItems || path_ == kTags || skip()) && open('[');
  }
  bool end_object() override { return close(); }
  bool end_array() override { return close(); }

  bool key(string_t& name) override {
    path_.resize(opened_.back() + 1);
    const bool is_plain = name.size() <= kLongestKey && name.find_first_of("{[") == string_t::npos;
    path_ += is_plain ? name : "?";
    return true;
  }

  bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    refuse(error.what());
  }

 private:
  static constexpr std::string_view kInterval = "{interval";
  static constexpr std::string_view kItems = "{items";
  static constexpr std::string_view kItem = "{items[";
  static constexpr std::string_view kController = "{items[{controller";
  static constexpr std::string_view kTags = "{items[{tags";
  static constexpr std::string_view kTag = "{items[{tags[";

  /// For a value that the order has no use for. Only an unknown key may have one.
  [[nodiscard]] bool skip() const {
    for (const std::string_view known : {kInterval, kItems, kItem, kController, kTags, kTag}) {
      if (path_ == known) refuse("a value is of the wrong kind");
    }
    return true;
  }

  bool open(char bracket) {
    if (opened_.size() == kDeepest) refuse("it is nested too deeply");
    opened_.push_back(path_.size());
    path_ += bracket;
    return true;
  }

  bool close() {
    path_.resize(opened_.back());
    opened_.pop_back();
    return true;
  }

  void count_one() { check_terms(++count_, kDefaultInterval); }

  /// The brackets that are open, each brace with its present key.
  std::string path_;
  std::vector<std::size_t> opened_;
  std::size_t count_ = 0;
};

}  // namespace

std::size_t Order::count() const {
  std::size_t tags = 0;
  for (const Item& item : items) tags += std::max<std::size_t>(item.tags.size(), 1);
  return tags;
}

Order decode_order(std::string_view text) {
  OrderReader reader;
  Json::sax_parse(text, &reader);
  check_terms(reader.order.count(), reader.order.interval);
  return std::move(reader.order);
}

}  // namespace vplc::stream
