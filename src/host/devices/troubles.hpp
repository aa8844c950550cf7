#pragma once

#include <map>
#include <string>
#include <vector>

namespace vplc::host {

/// Why some devices of one controller are out of service. Its end withdraws them.
class DeviceTroubles {
 public:
  /// What a device has said once.
  struct Report {
    std::string controller;
    std::string text;
  };

  DeviceTroubles() = default;
  ~DeviceTroubles();
  DeviceTroubles(const DeviceTroubles&) = delete;
  DeviceTroubles& operator=(const DeviceTroubles&) = delete;

  void set(std::size_t device, std::string text);
  void clear(std::size_t device) { has_news_ = own_.erase(device) > 0 || has_news_; }
  void clear_if(const auto& is_over) {
    const auto count = std::erase_if(own_, [&](const auto& each) { return is_over(each.first); });
    has_news_ = has_news_ || count > 0;
  }
  void add(Report report) { reports_.push_back(std::move(report)); }
  /// Passes changes on to the next two. It never waits, so it is to be called again and again.
  void publish();

  /// Those of the whole process, or nothing. Safe in any thread.
  static std::string alarm();
  static std::vector<Report> take_reports();

 private:
  std::map<std::size_t, std::string> own_;
  std::vector<Report> reports_;
  bool has_news_ = false;
};

}  // namespace vplc::host
