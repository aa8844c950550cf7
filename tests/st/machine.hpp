#pragma once

#include <gmock/gmock.h>

#include "st/program.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::listing {
struct Listing;
}

namespace vplc::st {

/// Runs a program as a controller that is taken over after every scan would: the image moves to
/// a new address, and to a separately compiled copy. Each scan is also run with marks, which
/// must cover every line that changed, and is replayed as the page would.
class Machine {
 public:
  explicit Machine(std::string_view source, CompileOptions options = {});

  /// Returns the description of the first fault, with the file's name left out, or nothing.
  std::string scan(int count = 1);
  void set(std::string_view tag, std::string_view text);
  [[nodiscard]] std::string get(std::string_view tag) const;
  /// The values of tags that are listed with spaces between, in the same form.
  [[nodiscard]] std::string get_all(const std::string& tags) const;
  /// Scans once for each value of `input`, and lists the values of `output`. Spaces separate both.
  std::string trace(std::string_view input, const std::string& values, std::string_view output);

  [[nodiscard]] const Program& program() const { return *marking_; }
  /// What `vplc check` lists as unconfirmed, in one text.
  [[nodiscard]] std::string unconfirmed() const;
  Bytes& image() { return image_; }
  [[nodiscard]] std::size_t marked_lines() const { return marked_lines_; }

 private:
  std::shared_ptr<const Program> marking_;
  std::shared_ptr<const Program> plain_;
  std::shared_ptr<const listing::Listing> listing_;
  Bytes image_;
  Duration period_;
  Duration time_{};
  std::size_t marked_lines_ = 0;
};

/// Compiles text as the file main.st.
std::shared_ptr<const Program> compile_text(std::string_view source,
                                            const CompileOptions& options = {});

/// A PROGRAM with one VAR section on line 1, and its body from line 2.
std::string program_of(std::string_view variables, std::string_view body);

struct Example {
  std::string_view type;
  std::string_view expression;
  std::string_view expected;
};

/// Assigns each expression to a variable of its type. `constants` are declared twice, so that
/// both the compiler's arithmetic and the program's are checked.
void expect_values(std::string_view constants, const std::vector<Example>& examples);

/// The diagnostics for a source, which is called main.st. Empty if it is accepted.
std::string errors_of(std::string_view source, const CompileOptions& options = {});

}  // namespace vplc::st
