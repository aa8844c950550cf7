// A compiled Structured Text program. All of its state is one flat image with no addresses in it,
// so a copy of the image continues on any host.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "st/dialect.hpp"
#include "st/input_events.hpp"

namespace vplc::st {

/// Images are a whole number of lines, and writes are marked by the line.
inline constexpr std::uint32_t kLineBytes = 64;
inline constexpr std::uint32_t kMaxImageBytes = 4U << 20;

/// The count of scans, which tasks go by.
inline constexpr Region kScanCount{0, 8};

enum class FaultKind : std::uint8_t {
  none,
  index_out_of_range,
  division_by_zero,
  step_budget,
  bad_reference,
  value_out_of_range,
};

/// Why a scan stopped. The same image and time give the same fault on every host.
struct Fault {
  FaultKind kind = FaultKind::none;
  std::uint32_t site = 0;  ///< Names a source position to `Program::describe`.

  explicit operator bool() const { return kind != FaultKind::none; }
  bool operator==(const Fault&) const = default;
};

class CarryPlan;
struct Links;
struct Type;
struct Variable;

/// Of that bit, or with none of the whole byte.
constexpr std::uint8_t bit_mask(std::optional<std::uint8_t> bit) {
  return bit ? static_cast<std::uint8_t>(1U << *bit) : UINT8_MAX;
}

/// A member that a VAR_CONFIG gives an address. Each scan copies its value between two places.
struct Twin {
  Region member;
  std::uint32_t address = 0;        ///< Within the image.
  std::optional<std::uint8_t> bit;  ///< Of the byte at `address`.
  bool is_input = false;
  /// Copied from its address before each scan, and back after it.
  bool both_ways = false;
  /// If the member is one bit of its byte, as a tag of Logix may be.
  std::optional<std::uint8_t> member_bit;
};

/// A variable, or a part of one, such as `Recipe[3].Volume`.
struct Tag {
  std::string name;
  std::string type_name;
  Region region;                    ///< Within the image.
  std::optional<std::uint8_t> bit;  ///< For a BOOL that is one bit of the byte at `region`.
  bool retained = false;
  bool writable = true;  ///< False for constants, inputs and references.
  const Type* type = nullptr;
  bool constant = false;
  /// Of a whole variable: where it is declared, which no other declaration changes. That is
  /// `Instance.Name` for a PROGRAM's, `List/Name` for a global, and `:Unit.Name` for a unit's own.
  std::string path;
  /// A located variable of a block or function, which all its instances share.
  bool of_block = false;
  /// All of the program's, which owns them.
  std::span<const Twin> twins;
  /// One bit of a subrange, which could take the number out of its range.
  bool of_subrange = false;
  /// The declaration of a whole located variable. The program owns it.
  const Variable* located = nullptr;
  /// It is a located variable, or a part of one.
  bool has_address = false;
  /// An online change gives it its initial value again.
  bool renewed = false;
  /// An output or VAR_IN_OUT of the FUNCTION_BLOCK that runs in place of a PROGRAM.
  bool is_result = false;
  /// Of a whole variable of a PROGRAM: its declaration and its instance's. The program owns them.
  const Variable* declaration = nullptr;
  const Variable* instance = nullptr;
  /// The program's. Text that is written to the tag, or shown from it, goes by this.
  Strings strings = Strings::unstated;
};

/// The place of a member's address, if a VAR_CONFIG gives it one, and otherwise the tag itself.
/// This is what couplers and forces act on.
Tag at_address(Tag tag);
/// Whether parts of the tag have addresses of their own, so that no one place holds it.
bool is_wired_in_parts(const Tag& tag);
/// Where a scan takes its value from. For a member that is only copied out, that is the member.
Tag before_scan(Tag tag);

/// Puts what `Program::parse` gave into an image.
void put_value(const Tag& tag, ByteView value, ByteSpan image);

/// A value that may leave out members and elements.
struct Parts {
  /// The tag's whole region, or 0 or 1 for a bit.
  Bytes bytes;
  /// Those of `bytes` that count, in order.
  std::vector<Region> given;
  /// By offset, the BIT members that the value leaves out of a byte of which it gives others. Such
  /// a byte is a region of its own.
  std::map<std::uint32_t, std::uint8_t> left_out;

  [[nodiscard]] std::uint8_t mask_at(std::uint32_t offset) const {
    const auto found = left_out.find(offset);
    return found == left_out.end() ? UINT8_MAX : static_cast<std::uint8_t>(~found->second);
  }
};

/// What to do if a value gives a CONSTANT member another value than the program does.
enum class OtherConstants : std::uint8_t { refuse, pass_over };

/// As `Program::parse`, which gives what is left out its type's initial value. Constants are never
/// among the parts. Throws InputError.
Parts parse_parts(const Tag& tag, std::string_view text,
                  OtherConstants constants = OtherConstants::refuse);
void put_parts(const Tag& tag, const Parts& parts, ByteSpan image);

/// Bytes for an image, of which the bits in `mask` count.
struct Piece {
  std::uint32_t offset = 0;
  std::uint8_t mask = 0xff;
  Bytes bytes;
};

/// What `put_parts` writes.
std::vector<Piece> pieces_of(const Tag& tag, const Parts& parts);
/// Gives the member what its address holds.
void refresh_member(const Twin& twin, ByteSpan image);
/// Adds what keeps both places of each twin equal.
void add_twins(std::vector<Piece>& pieces, std::span<const Twin> twins);

/// Gives `value`, a copy of the tag's region, what `piece` puts at the addresses of its members.
void show_in_members(const Piece& piece, const Tag& tag, ByteSpan value);

/// A program as the processor runs it.
struct MachineCode {
  /// A digest of all that decides its results, the processor's family included.
  std::string id;
  /// A shared library in the cache folder.
  std::filesystem::path library;
};

/// Gives the library with that id, if one was built elsewhere and can be trusted. Thread-safe.
using CodeSource = std::function<std::optional<std::string>(const std::string& id)>;

class Program {
 public:
  virtual ~Program() = default;

  /// Runs one scan. `image` is `initial_image().size()` bytes, aligned to 16. `time` is what the
  /// timers see. `marks` has a byte for each line: a program compiled with `mark_writes` makes
  /// it non-zero for every line that it may have changed. Never allocates, locks or throws, and
  /// may run on several images at once.
  virtual Fault scan(std::uint8_t* image, Duration time, std::uint8_t* marks) const noexcept = 0;

  [[nodiscard]] virtual ByteView initial_image() const = 0;
  /// Where %I and %Q lie in the image. Each ends after its last declared variable.
  [[nodiscard]] virtual Region inputs() const = 0;
  [[nodiscard]] virtual Region outputs() const = 0;
  /// Null unless it came from `with_links`.
  [[nodiscard]] virtual const Links* links() const { return nullptr; }
  [[nodiscard]] virtual bool has_slow_tasks() const { return false; }
  /// In scans, the intervals of those that may use the tag.
  [[nodiscard]] virtual std::vector<std::int64_t> slow_tasks_of(const Tag& /*tag*/) const {
    return {};
  }
  [[nodiscard]] virtual bool marks_writes() const = 0;
  /// Equal for two programs only if they have one layout and compute the same bits.
  [[nodiscard]] virtual std::uint64_t fingerprint() const = 0;
  [[nodiscard]] virtual const MachineCode& machine_code() const = 0;

  /// "file:line:column: cause".
  [[nodiscard]] virtual std::string describe(Fault fault) const = 0;

  /// "file:line:column: cause" for code that is valid, but probably a mistake.
  [[nodiscard]] virtual std::vector<std::string> warnings() const = 0;
  /// The same, for code to which release 0.5.0 gave another meaning.
  [[nodiscard]] virtual std::vector<std::string> changes() const = 0;
  /// The names of the inputs that have no address, and so keep their declared or saved values.
  [[nodiscard]] virtual std::span<const std::string> unwired_inputs() const { return {}; }

  /// The PROGRAM's variables and the globals, in order of declaration, and then the located
  /// variables of blocks and functions.
  [[nodiscard]] virtual std::vector<Tag> tags() const = 0;
  [[nodiscard]] virtual std::span<const Twin> twins() const = 0;
  /// Any letter case. Throws InputError, which suggests a near name.
  [[nodiscard]] virtual Tag find_tag(std::string_view path) const = 0;
  /// The same with no suggestion, for which every name must be looked at.
  [[nodiscard]] virtual Tag find_tag_quickly(std::string_view path) const { return find_tag(path); }
  /// `value` is the tag's region. Arrays and structures print as initial values do.
  [[nodiscard]] virtual std::string format(const Tag& tag, ByteView value) const = 0;
  /// The inverse of `format`: the tag's whole region, or 0 or 1 for a bit. Throws InputError.
  [[nodiscard]] virtual Bytes parse(const Tag& tag, std::string_view text) const = 0;

  /// Names, types and places of all variables, as versioned text that is stored beside an image.
  [[nodiscard]] virtual const std::string& layout() const = 0;
  /// Takes the retained values out of an image of that layout and size. See WarmRestarts.
  [[nodiscard]] virtual const CarryPlan& warm_restart(const std::string& layout,
                                                      std::size_t image_bytes) const = 0;
};

struct CompileOptions {
  /// Which PROGRAM to run. May be empty if there is one, or a CONFIGURATION.
  std::string program_name;
  /// The controller's period, which a CONFIGURATION's task intervals must be multiples of.
  Duration period = std::chrono::milliseconds(10);
  /// Loop rounds that one scan may take.
  std::uint32_t step_budget = 1'000'000;
  Dialect dialect;
  /// In order. They matter only to a program that `has_slow_tasks`.
  std::vector<InputEvents> input_events;
  bool mark_writes = true;
  /// A FUNCTION_BLOCK may run in place of a PROGRAM, for a test. On a controller that would only
  /// hide a missing file.
  bool runs_blocks = false;
  /// Where compiled code is kept between runs. Safe to share between processes.
  std::filesystem::path cache_folder;
  /// Asked before gcc is. May be empty.
  CodeSource code_source;
};

/// Thread-safe. Throws InputError with every diagnostic.
std::shared_ptr<const Program> compile(const std::vector<std::filesystem::path>& paths,
                                       const CompileOptions& options);

enum class Carry : std::uint8_t { retained_only, everything };

/// Copies variables by name and type from an image with another layout into `new_image`, which
/// holds initial values. Returns a sentence for each retained value that was dropped or narrowed.
std::vector<std::string> carry_over(const std::string& old_layout, ByteView old_image,
                                    const std::string& new_layout, ByteSpan new_image, Carry carry);

}  // namespace vplc::st
