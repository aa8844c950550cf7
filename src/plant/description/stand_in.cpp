#include "plant/description/stand_in.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "st/carry_plan.hpp"
#include "st/image/layout.hpp"
#include "st/no_compiler.hpp"

namespace vplc::plant {
namespace {

/// It is not compiled from an empty text, since a host may have no compiler.
class StandIn final : public st::Program {
 public:
  explicit StandIn(std::string refusal) : refusal_(std::move(refusal)) { plan_.warn(kRefused); }

  [[nodiscard]] const std::string& refusal() const { return refusal_; }

  st::Fault scan(std::uint8_t* /*image*/, Duration /*time*/,
                 std::uint8_t* /*marks*/) const noexcept override {
    return {.kind = st::FaultKind::bad_reference};
  }
  [[nodiscard]] std::string describe(st::Fault /*fault*/) const override { return refusal_; }
  [[nodiscard]] ByteView initial_image() const override { return image_; }
  [[nodiscard]] Region inputs() const override { return {st::kLineBytes, 0}; }
  [[nodiscard]] Region outputs() const override { return inputs(); }
  [[nodiscard]] bool marks_writes() const override { return true; }
  [[nodiscard]] std::uint64_t fingerprint() const override { return 1; }
  [[nodiscard]] const st::MachineCode& machine_code() const override { return code_; }
  [[nodiscard]] std::vector<std::string> warnings() const override { return {}; }
  [[nodiscard]] std::vector<std::string> changes() const override { return {}; }
  [[nodiscard]] std::vector<st::Tag> tags() const override { return {}; }
  [[nodiscard]] std::span<const st::Twin> twins() const override { return {}; }
  [[nodiscard]] st::Tag find_tag(std::string_view /*path*/) const override {
    throw InputError(kRefused);
  }
  [[nodiscard]] std::string format(const st::Tag& /*tag*/, ByteView /*value*/) const override {
    throw InputError(kRefused);
  }
  [[nodiscard]] Bytes parse(const st::Tag& /*tag*/, std::string_view /*text*/) const override {
    throw InputError(kRefused);
  }
  [[nodiscard]] const std::string& layout() const override { return layout_; }
  [[nodiscard]] const st::CarryPlan& warm_restart(const std::string& /*layout*/,
                                                  std::size_t /*image_bytes*/) const override {
    return plan_;
  }

 private:
  static constexpr const char* kRefused = "this release refuses the controller's program";

  std::string refusal_;
  Bytes image_ = Bytes(st::kLineBytes);
  st::MachineCode code_;
  std::string layout_ =
      fmt::format(R"({{"version":{},"types":[],"variables":[]}})", st::kLayoutVersion);
  st::CarryPlan plan_;
};

Loaded stand_in_for(std::string_view cause) {
  const auto program = std::make_shared<StandIn>(std::string(cause.substr(0, cause.find('\n'))));
  return {program, std::make_shared<Bytes>(program->initial_image().size())};
}

/// Counts the controllers that lack only their code in `unbuilt`.
std::vector<Loaded> load_apart(const Plant& plant, const std::vector<std::uint32_t>& controllers,
                               std::size_t& unbuilt) {
  try {
    return load_programs(plant, controllers);
  } catch (const InputError& error) {
    if (controllers.size() == 1) return {stand_in_for(error.what())};
  } catch (const st::NoCompiler& error) {
    if (controllers.size() == 1) {
      ++unbuilt;
      return {stand_in_for(error.what())};
    }
  }
  const auto middle = controllers.begin() + std::ssize(controllers) / 2;
  std::vector<Loaded> loaded = load_apart(plant, {controllers.begin(), middle}, unbuilt);
  for (Loaded& each : load_apart(plant, {middle, controllers.end()}, unbuilt))
    loaded.push_back(std::move(each));
  return loaded;
}

}  // namespace

std::vector<Loaded> load_with_stand_ins(const Plant& plant,
                                        const std::vector<std::uint32_t>& controllers) {
  std::size_t unbuilt = 0;
  std::vector<Loaded> loaded = load_apart(plant, controllers, unbuilt);
  // This throws the cause.
  if (unbuilt == controllers.size()) return load_programs(plant, controllers);
  return loaded;
}

std::vector<Loaded> load_for_start(const Plant& plant,
                                   const std::vector<std::uint32_t>& controllers) {
  std::size_t unbuilt = 0;
  return load_apart(plant, controllers, unbuilt);
}

std::optional<std::string> refusal_of(const Loaded& loaded) {
  const auto* stand_in = dynamic_cast<const StandIn*>(loaded.program.get());
  return stand_in != nullptr ? std::optional(stand_in->refusal()) : std::nullopt;
}

}  // namespace vplc::plant
