#pragma once

#include <gmock/gmock.h>

#include <map>

#include "model/catalog.hpp"
#include "st/program.hpp"

namespace vplc::motion {

using namespace std::chrono_literals;

inline constexpr Duration kPeriod = 2ms;
inline constexpr double kSeconds = 0.002;

/// Of files that are named from the top of the sources. Tests share the compiled code.
std::shared_ptr<const st::Program> compile_files(const std::vector<std::string>& files,
                                                 st::CompileOptions options = {});
/// Of text, as the file main.st.
std::shared_ptr<const st::Program> compile_text(const std::string& text,
                                                st::CompileOptions options = {});
/// Empty if it is accepted.
std::string errors_of(const std::string& text, const st::CompileOptions& options = {});

/// A program in a closed loop with servo drives. It checks that each scan marks what it writes.
class Rig {
 public:
  /// That of rig.st, with power on all but W.
  Rig();
  explicit Rig(std::shared_ptr<const st::Program> program,
               const std::vector<std::uint32_t>& couplers = {});

  /// Takes a list such as "Move.Position=1 Move.Execute=1", each name with `prefix` before it.
  void set(const std::string& prefix, const std::string& values);
  void put(const std::string& tag, double value);
  /// The values of tags that are listed with spaces between. A BOOL is 0 or 1.
  [[nodiscard]] std::string get(const std::string& prefix, const std::string& tags);
  /// Of an LREAL, a DINT or a BOOL.
  [[nodiscard]] double operator[](const std::string& tag);

  void scan(int count = 1);
  /// Gives the number of scans that it took.
  int until(const std::string& flag, int most = 20'000);
  /// Lowers a block's Execute for a scan, and raises it for the next with these inputs.
  void execute(const std::string& block, const std::string& values = "");
  /// Time passes with no scan, as in a takeover. The drives keep their outputs.
  void miss(Duration time);
  /// The drives get their safe values, and the program does not know.
  void trip(int periods);
  /// The same, while the program and its time stand still.
  void halt(int periods);
  /// As in `vplc start` of a program from Logix.
  void prescan();
  /// As in a deploy, or with `warm` as in a start from disk.
  void change_to(std::shared_ptr<const st::Program> program, bool warm = false);
  /// Puts back the retained values of an earlier image of this program.
  void restore(ByteView earlier);
  /// The values that a deploy would name as lost.
  [[nodiscard]] std::vector<std::string> losses_in_change_to(const st::Program& program) const;

  [[nodiscard]] ByteView image() const { return image_; }
  [[nodiscard]] ByteView image_before_scan() const { return before_; }

  model::State drives;
  /// Inputs that the program gets in place of the drives'.
  std::optional<Bytes> inputs;

 private:
  const st::Tag& find(const std::string& name);
  void drive(Duration time);

  std::shared_ptr<const st::Program> program_;
  IoMap io_;
  std::unique_ptr<model::Model> model_;
  std::map<std::string, st::Tag> tags_;
  Bytes image_;
  Bytes before_;
  Bytes outputs_;
  Duration time_{};
};

}  // namespace vplc::motion
